//! A time on the command line: so long ago, or a date in UTC.

use std::str::FromStr;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Moment {
    Ago(Duration),
    At(SystemTime),
}

impl FromStr for Moment {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Moment, &'static str> {
        let upper = text.to_uppercase();
        let dates = ["", ":00", " 00:00:00"].map(|rest| format!("{upper}{rest}"));
        let date = dates.iter().find_map(|it| humantime::parse_rfc3339_weak(it).ok());
        (date.map(Moment::At))
            .or_else(|| humantime::parse_duration(text).ok().map(Moment::Ago))
            .ok_or("give how long ago, such as 90m, or a time in UTC, such as 2027-01-05T16:20:07Z")
    }
}

impl Moment {
    pub fn unix_ms(self) -> u128 {
        match self {
            Moment::Ago(span) => UNIX_EPOCH.elapsed().unwrap_or_default().saturating_sub(span),
            Moment::At(time) => time.duration_since(UNIX_EPOCH).unwrap_or_default(),
        }
        .as_millis()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_is_a_span_or_as_much_of_a_date_as_people_write() {
        assert_eq!("90m".parse(), Ok(Moment::Ago(Duration::from_secs(5400))));
        for date in ["1970-01-02", "1970-01-02 00:00", "1970-01-02t00:00:00z"] {
            assert_eq!(date.parse().map(Moment::unix_ms), Ok(86_400_000), "{date}");
        }
        for bad in ["", "yesterday", "5", "1970-01-02T00:00:00+02:00"] {
            assert!(bad.parse::<Moment>().is_err(), "{bad}");
        }
    }
}
