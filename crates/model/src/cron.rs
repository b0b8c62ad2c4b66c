//! Cron expressions, and the ticks that they name, in Unix seconds of UTC.
//!
//! An expression is parsed once, where it enters, and is stored as sets of numbers. So what replicas
//! compute from it does not depend on the parser, and ticks are counted without visiting each.

use std::ops::Range;
use std::{fmt, str::FromStr};

use ::time::{Date, UtcDateTime};
use croner::CronComponent;
use croner::parser::{CronParser, Year};
use serde::{Deserialize, Serialize};

use crate::text::{Invalid, quote, serde_as_text};

const TEXT_BYTES_MAX: usize = 256;
const DAY_SECONDS: u64 = 24 * 3600;
/// From one 29 February to the next, across a century.
const GAP_MONTHS_MAX: usize = 8 * 12 + 1;

/// The start of the year 9000. No later time may be asked about, as the calendar ends in 9999.
pub const UNIX_SECONDS_MAX: u64 = 221_845_392_000;

/// Five fields, or six with seconds first. It has a tick after any given time.
#[derive(Clone, PartialEq, Eq)]
pub struct Cron(Fields);
serde_as_text!(Cron);

#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
struct Fields {
    text: String,
    seconds: Set,
    minutes: Set,
    hours: Set,
    /// A day has ticks if it is in `days` or in `weekdays`, where Sunday is 0.
    days: Set,
    weekdays: Set,
    months: Set,
}

/// Numbers below 64.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
struct Set(u64);

impl Set {
    fn of(field: &CronComponent) -> Set {
        Set(field.values().iter().fold(0, |set, value| set | 1 << value))
    }

    fn has(self, value: u64) -> bool {
        self.0 >> value & 1 == 1
    }

    fn len(self) -> u64 {
        self.0.count_ones().into()
    }

    fn count_below(self, value: u64) -> u64 {
        Set(self.0 & ((1 << value) - 1)).len()
    }

    fn nth(self, index: u64) -> u64 {
        (0..index).fold(self.0, |rest, _| rest & (rest - 1)).trailing_zeros().into()
    }
}

/// The ticks of one calendar month, numbered from zero.
struct Month {
    span: Range<u64>,
    /// Seconds, minutes, hours and days from zero, each with its length in seconds.
    units: [(Set, u64); 4],
}

impl Month {
    fn count_before(&self, time: u64) -> u64 {
        let offset = time.clamp(self.span.start, self.span.end) - self.span.start;
        let (mut count, mut ticks_per_value) = (0, 1);
        for (index, (set, length)) in self.units.iter().enumerate() {
            let within = self.units.get(index + 1).map_or(offset, |(_, larger)| offset % larger);
            let value = within / length;
            count = set.count_below(value) * ticks_per_value + count * u64::from(set.has(value));
            ticks_per_value *= set.len();
        }
        count
    }

    fn nth(&self, mut index: u64) -> u64 {
        let mut time = self.span.start;
        for (set, length) in self.units {
            time += set.nth(index % set.len()) * length;
            index /= set.len();
        }
        time
    }
}

impl Cron {
    pub fn as_str(&self) -> &str {
        &self.0.text
    }

    /// The first tick at or after `time`.
    pub fn first_from(&self, time: u64) -> u64 {
        self.find(time).expect("an expression without ticks is refused")
    }

    /// How many ticks lie in `range`, and the last of them. It takes one step per month.
    pub fn count(&self, range: Range<u64>) -> (u64, Option<u64>) {
        let (mut count, mut last) = (0, None);
        for month in self.months(range.start).take_while(|month| month.span.start < range.end) {
            let (from, to) = (month.count_before(range.start), month.count_before(range.end));
            if from < to {
                (count, last) = (count + to - from, Some(month.nth(to - 1)));
            }
        }
        (count, last)
    }

    /// Why other programs would give it other ticks, and how to write either meaning.
    pub fn ambiguity(&self) -> Option<String> {
        self.open_step_to_sunday().or_else(|| self.star_beside_days())
    }

    /// A step of weekdays with no end, such as `1/2`, ends at 6 here, and at 7 in some programs.
    fn open_step_to_sunday(&self) -> Option<String> {
        let (others, weekdays) = self.0.text.rsplit_once(' ')?;
        let ended_at = |last: u8| {
            let end = |part: &str| match part.split_once('/') {
                Some((first, step)) if !first.is_empty() && !first.contains(['*', '?', '-']) => {
                    format!("{first}-{last}/{step}")
                }
                _ => part.into(),
            };
            format!("{others} {}", Vec::from_iter(weekdays.split(',').map(end)).join(","))
        };
        let (with, without) = (ended_at(7), ended_at(6));
        let has_sunday = |cron: &Cron| cron.0.weekdays.has(0);
        (has_sunday(&with.parse().ok()?) && !has_sunday(self)).then(|| {
            format!(
                "cron programs differ on whether a step of weekdays with no end reaches Sunday. With \
                 Sunday, write \"{with}\". Without it, write \"{without}\""
            )
        })
    }

    /// In a crontab, a day or a weekday that begins with `*` makes both count together, also with a step. Here
    /// only a bare `*` does, and stored expressions keep that meaning.
    fn star_beside_days(&self) -> Option<String> {
        let Fields { text, days, weekdays, .. } = &self.0;
        let fields: Vec<_> = text.split(' ').collect();
        let [time @ .., day, month, weekday] = &fields[..] else { return None };
        let after_star = |field: &str| field.strip_prefix(['*', '?']).map(String::from);
        let (any_day, any_weekday) = (days.len() == 31, weekdays.len() == 7);
        let is_either = days.len() > 0 && weekdays.len() > 0;
        if !is_either
            || (any_day && any_weekday)
            || after_star(day).or(after_star(weekday)).is_none()
        {
            return None;
        }
        let with =
            |day: &str, weekday: &str| format!("\"{} {day} {month} {weekday}\"", time.join(" "));
        let ranged = |field: &str, all: &str| {
            after_star(field).map_or(field.into(), |it| [all, &it].concat())
        };
        let (both, either) = match (any_day, any_weekday) {
            (true, _) => (with("*", weekday), with("*", "*")),
            (_, true) => (with(day, "*"), with("*", "*")),
            _ => (
                with("*", weekday) + " and have the service skip the other days",
                with(&ranged(day, "1-31"), &ranged(weekday, "0-6")),
            ),
        };
        Some(format!(
            "in a crontab, a date must match both its day and its weekday, but in Torpor either is \
             enough. For both, write {both}. For either, write {either}"
        ))
    }

    fn find(&self, time: u64) -> Option<u64> {
        self.months(time).take(GAP_MONTHS_MAX).find_map(|month| {
            let passed = month.count_before(time);
            (passed < month.count_before(month.span.end)).then(|| month.nth(passed))
        })
    }

    fn months(&self, from: u64) -> impl Iterator<Item = Month> {
        let mut time = from;
        std::iter::repeat_with(move || {
            let month = self.month_of(time);
            time = month.span.end;
            month
        })
    }

    fn month_of(&self, time: u64) -> Month {
        const WEEKS: u64 = 1 | 1 << 7 | 1 << 14 | 1 << 21 | 1 << 28 | 1 << 35;
        let Fields { seconds, minutes, hours, days, weekdays, months, .. } = self.0;
        let (date, start) = first_of_month(time);
        let length = u64::from(date.month().length(date.year()));
        let weekdays = (weekdays.0 * WEEKS) >> date.weekday().number_days_from_sunday();
        let days = (days.0 >> 1 | weekdays) & ((1 << length) - 1);
        let days = Set(if months.has(date.month() as u64) { days } else { 0 });
        Month {
            span: start..start + length * DAY_SECONDS,
            units: [(seconds, 1), (minutes, 60), (hours, 3600), (days, DAY_SECONDS)],
        }
    }
}

fn first_of_month(time: u64) -> (Date, u64) {
    let date = UtcDateTime::from_unix_timestamp(time as i64).expect("it is in the calendar").date();
    let start = (time / DAY_SECONDS - u64::from(date.day() - 1)) * DAY_SECONDS;
    (date.replace_day(1).expect("a month has a first day"), start)
}

impl FromStr for Cron {
    type Err = Invalid;

    fn from_str(written: &str) -> Result<Cron, Invalid> {
        let invalid = |why: &str| Invalid(format!("the cron expression {} {why}", quote(written)));
        let fields: Vec<_> = written.split_ascii_whitespace().collect();
        let text = fields.join(" ");
        if text.len() > TEXT_BYTES_MAX {
            return Err(invalid(&format!("is longer than {TEXT_BYTES_MAX} bytes")));
        }
        if !fields.concat().bytes().all(|byte| byte.is_ascii_graphic()) {
            return Err(invalid("may hold only printable ASCII"));
        }
        if !matches!(fields[..], [name] if name.starts_with('@')) && !matches!(fields.len(), 5 | 6)
        {
            return Err(invalid(
                "needs five fields (minute, hour, day, month, weekday), or six with seconds first",
            ));
        }
        let parser = CronParser::builder().year(Year::Disallowed).sloppy_ranges(true).build();
        let parsed = parser.parse(&text).map_err(|error| invalid(&format!("is wrong: {error}")))?;
        let it = parsed.pattern;
        if it.days.has_modifiers() || it.days_of_week.has_modifiers() || it.matches_dom_and_dow() {
            return Err(invalid("uses L, W, # or +, which Torpor does not support"));
        }
        let only_weekdays = it.is_dom_wildcard() && !it.is_dow_wildcard();
        let cron = Cron(Fields {
            text,
            seconds: Set::of(&it.seconds),
            minutes: Set::of(&it.minutes),
            hours: Set::of(&it.hours),
            days: if only_weekdays { Set(0) } else { Set::of(&it.days) },
            weekdays: if it.is_dow_wildcard() { Set(0) } else { Set::of(&it.days_of_week) },
            months: Set::of(&it.months),
        });
        cron.find(0).ok_or_else(|| invalid("names no time that exists"))?;
        Ok(cron)
    }
}

impl fmt::Display for Cron {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(self.as_str())
    }
}

impl fmt::Debug for Cron {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.as_str().fmt(f)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use chrono::DateTime;

    use super::*;

    #[test]
    fn ticks_and_counts_agree_with_the_parsers_own_search() {
        for text in [
            "* * * * * *",
            "*/7 58-59 * * * *",
            "0 * * * *",
            "15,45 9-17 * * MON-fri",
            "0 0 29 2 *",
            "30 4 1,31 * 7",
            "0 12 */2 jan,DEC 3",
            "@weekly",
        ] {
            let (cron, oracle): (Cron, croner::Cron) =
                (text.parse().unwrap(), text.parse().unwrap());
            for start in [0, 1_798_761_590, 4_107_542_390] {
                let from = DateTime::from_timestamp(start as i64, 0).unwrap();
                let mut after = start + 1;
                for (index, tick) in (1..300).zip(oracle.iter_after(from)) {
                    let tick = tick.timestamp() as u64;
                    assert_eq!(cron.first_from(after), tick, "{text}");
                    assert_eq!(cron.count(after..tick), (0, None), "{text}");
                    assert_eq!(cron.count(start + 1..tick + 1), (index, Some(tick)), "{text}");
                    after = tick + 1;
                }
            }
        }
    }

    /// The ticks of 28 years, in which each date meets each weekday.
    fn ticks(text: &str) -> BTreeSet<u64> {
        let cron: Cron = text.parse().unwrap();
        let all =
            std::iter::successors(Some(cron.first_from(0)), |it| Some(cron.first_from(it + 1)));
        all.take_while(|tick| *tick < 28 * 365 * DAY_SECONDS).collect()
    }

    #[test]
    fn exactly_what_a_crontab_reads_otherwise_is_ambiguous_and_the_advice_is_right() {
        let days = ["*", "*/1", "*/2", "*/10,15", "*,5", "1", "1-31", "1-31/2", "5,*/2"];
        let weekdays = ["*", "*/1", "*/2", "*/7", "*/3,1", "MON", "0-6", "1-7", "1-5/2", "1,*/3"];
        for (day, weekday) in days.iter().flat_map(|day| weekdays.map(|it| (day, it))) {
            let text = format!("0 9 {day} * {weekday}");
            let alone = [format!("0 9 {day} * *"), format!("0 9 * * {weekday}")];
            let [by_day, by_weekday] = alone.map(|it| ticks(&it));
            let (both, either) = (&by_day & &by_weekday, &by_day | &by_weekday);
            let has_star = day.starts_with('*') || weekday.starts_with('*');
            let differs = ticks(&text) != *if has_star { &both } else { &either };
            let advice = text.parse::<Cron>().unwrap().ambiguity();
            assert_eq!(advice.is_some(), differs, "{text}");

            let Some(advice) = advice else { continue };
            let [_, for_both, between, for_either, _] = advice.split('"').collect::<Vec<_>>()[..]
            else {
                panic!("{advice}")
            };
            assert_eq!(ticks(for_either), either, "{text}: {advice}");
            let skips = between.contains("skip");
            let got = if skips { &ticks(for_both) & &by_day } else { ticks(for_both) };
            assert_eq!(got, both, "{text}: {advice}");
            for advised in [for_both, for_either] {
                assert_eq!(advised.parse::<Cron>().unwrap().ambiguity(), None, "{advised}");
            }
        }
    }

    #[test]
    fn an_open_step_of_weekdays_is_ambiguous_exactly_if_it_would_reach_sunday() {
        let names = ["SUN", "mon", "TUE", "WED", "THU", "FRI", "SAT", "7"];
        for (first, step) in (0..8).flat_map(|first| (1..8).map(move |step| (first, step))) {
            let days = |last| Vec::from_iter((first..=last).step_by(step).map(|it| it.to_string()));
            let listed = |last| ticks(&format!("0 9 * * {}", days(last).join(",")));
            for start in [&first.to_string(), names[first]] {
                let text = format!("0 9 * * {start}/{step}");
                let Ok(cron) = text.parse::<Cron>() else { continue };
                assert_eq!(cron.ambiguity().is_some(), ticks(&text) != listed(7), "{text}");
                let Some(advice) = cron.ambiguity() else { continue };
                let quoted: Vec<_> = advice.split('"').skip(1).step_by(2).collect();
                let advised = Vec::from_iter(quoted.iter().map(|it| ticks(it)));
                assert_eq!(advised, [listed(7), ticks(&text)], "{text}: {advice}");
                assert!(quoted.iter().all(|it| it.parse::<Cron>().unwrap().ambiguity().is_none()));
            }
        }
        let advice = |text: &str| text.parse::<Cron>().unwrap().ambiguity();
        assert!(advice("5/10 0 9 * * 2,1/2").unwrap().contains("\"5/10 0 9 * * 2,1-7/2\""));
        assert_eq!([advice("0 9 * * 0,1/2"), advice("0 9 * * 1-5/2")], [None, None]);
    }

    #[test]
    fn a_stored_open_step_of_weekdays_ends_on_saturday() {
        assert_eq!(ticks("0 9 * * 1/2"), ticks("0 9 * * 1,3,5"));
    }

    #[test]
    fn advice_keeps_the_seconds_and_a_shorthand_needs_none() {
        let advice = |text: &str| text.parse::<Cron>().unwrap().ambiguity();
        let with_seconds = advice("30 0  9 */1 jan MON").unwrap();
        assert!(with_seconds.contains("both, write \"30 0 9 * jan MON\""), "{with_seconds}");
        assert_eq!([advice("@weekly"), advice("0 9 ? * MON")], [None, None]);
    }

    #[test]
    fn the_whole_calendar_can_be_counted() {
        let cron: Cron = "* * * * * *".parse().unwrap();
        assert_eq!(cron.count(0..UNIX_SECONDS_MAX), (UNIX_SECONDS_MAX, Some(UNIX_SECONDS_MAX - 1)));
    }

    #[test]
    fn a_bad_expression_is_refused_with_its_cause() {
        for (text, cause) in [
            ("", "needs five fields"),
            ("* * * * * * 2030", "needs five fields"),
            ("61 * * * *", "is wrong"),
            ("*/0 * * * *", "is wrong"),
            ("@reboot", "is wrong"),
            ("0 0 30 2 *", "names no time"),
            ("0 0 L * *", "does not support"),
            ("0 0 * * 5#2", "does not support"),
            ("0 0 * * \u{1b}", "printable ASCII"),
        ] {
            let error = text.parse::<Cron>().unwrap_err().0;
            assert!(error.contains(cause), "{error}");
        }
    }
}
