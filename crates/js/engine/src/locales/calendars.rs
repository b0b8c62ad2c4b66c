//! The offsets of time zones, and the dates and names of calendars other than the Gregorian.

use icu_calendar::types::RataDie;
use icu_calendar::{AnyCalendar, AnyCalendarKind as Kind, Date};
use icu_datetime::fieldsets::enums::DateFieldSet;
use icu_datetime::pattern::{DateTimePattern, FixedCalendarDateTimeNames};
use icu_locale::Locale;
use jiff::Timestamp;
use jiff::tz::TimeZone;
use rquickjs::convert::List;
use writeable::TryWriteable;

use crate::values::{Closure, Result, closure, export};

const UNIX_EPOCH_DAY: i64 = 719_163;
/// The calendar repeats after 400 years, and so do a zone's last rules.
const CYCLE_SECONDS: i64 = 146_097 * 86_400;

export!(
    calendar_date(calendar, unix_day),
    calendar_field(calendar, unix_day, locale, field),
    zone_rules(name),
);

/// Its function takes a time in ms. It gives the offset in seconds, and whether that is daylight time.
fn zone_rules(name: String) -> Result<Closure> {
    let zone = TimeZone::get(&name)?;
    Ok(closure!(move |unix_ms: f64| {
        let second = ((unix_ms / 1000.0).floor() as i64).max(-CYCLE_SECONDS);
        let cycles = (second / CYCLE_SECONDS - 1).max(0);
        let at = Timestamp::from_second(second - cycles * CYCLE_SECONDS).expect("it is in range");
        let info = zone.to_offset_info(at);
        List((info.offset().seconds(), info.dst().is_dst()))
    }))
}

fn calendar_of(name: &str) -> Result<AnyCalendar> {
    Ok(AnyCalendar::new(match name {
        "buddhist" => Kind::Buddhist,
        "coptic" => Kind::Coptic,
        "ethioaa" => Kind::EthiopianAmeteAlem,
        "ethiopic" => Kind::Ethiopian,
        "indian" => Kind::Indian,
        "islamic-civil" => Kind::HijriTabularTypeIIFriday,
        "islamic-tbla" => Kind::HijriTabularTypeIIThursday,
        "islamic-umalqura" => Kind::HijriUmmAlQura,
        "persian" => Kind::Persian,
        "roc" => Kind::Roc,
        _ => Err("no such calendar")?,
    }))
}

/// The year of the era, the month, and the day.
fn calendar_date(calendar: String, unix_day: i32) -> Result<List<(i32, u8, u8)>> {
    let day = RataDie::new(UNIX_EPOCH_DAY + i64::from(unix_day));
    let date = Date::from_rata_die(day, calendar_of(&calendar)?);
    Ok(List((date.year().era_year_or_related_iso(), date.month().ordinal, date.day_of_month().0)))
}

/// The name of an era or a month. `field` is a pattern, such as `MMMM`.
fn calendar_field(
    calendar: String,
    unix_day: i32,
    locale: String,
    field: String,
) -> Result<String> {
    let day = RataDie::new(UNIX_EPOCH_DAY + i64::from(unix_day));
    let (locale, pattern) = (locale.parse::<Locale>()?.into(), field.parse::<DateTimePattern>()?);
    macro_rules! format_in {
        ($($name:ident),*) => {
            match calendar_of(&calendar)? {
                $(AnyCalendar::$name(calendar) => {
                    let mut names = FixedCalendarDateTimeNames::<_, DateFieldSet>::try_new(locale)?;
                    let date = Date::from_rata_die(day, calendar);
                    let text = names.include_for_pattern(&pattern)?.format(&date);
                    Ok(text.try_write_to_string().map_err(|(error, _)| error)?.into())
                })*
                _ => Err("no such calendar")?,
            }
        };
    }
    format_in!(Buddhist, Coptic, Ethiopian, HijriTabular, HijriUmmAlQura, Indian, Persian, Roc)
}
