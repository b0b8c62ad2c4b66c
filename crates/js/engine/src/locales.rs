//! What needs the data of locales and time zones: order, case, digits and offsets.

use std::cmp::Ordering;

use fixed_decimal::{Decimal, SignedRoundingMode, UnsignedRoundingMode};
use icu_casemap::CaseMapper;
use icu_collator::options::{AlternateHandling, CaseLevel, CollatorOptions, Strength};
use icu_collator::preferences::{CollationCaseFirst, CollationNumericOrdering};
use icu_collator::{Collator, CollatorPreferences};
use icu_decimal::DecimalFormatter;
use icu_decimal::options::GroupingStrategy;
use icu_locale_core::Locale;

use crate::values::{Closure, Result, closure, export};

export!(
    change_case(locale, text, to_upper),
    collator(locale, sensitivity, is_numeric, case_first, ignores_punctuation),
    format_decimal(locale, digits, shift, whole_min, fraction_min, fraction_max, groups),
    normal_locale(locale),
    zone_offset(zone, unix_ms),
);

fn normal_locale(locale: String) -> Result<Option<String>> {
    Ok(Locale::normalize(&locale).ok().map(String::from))
}

fn change_case(locale: String, text: String, to_upper: bool) -> Result<String> {
    let (mapper, language) = (CaseMapper::new(), locale.parse::<Locale>()?.id);
    Ok(match to_upper {
        true => mapper.uppercase_to_string(&text, &language).into(),
        false => mapper.lowercase_to_string(&text, &language).into(),
    })
}

fn collator(
    locale: String,
    sensitivity: String,
    is_numeric: Option<bool>,
    case_first: Option<String>,
    ignores_punctuation: Option<bool>,
) -> Result<Closure> {
    let mut wishes = CollatorPreferences::from(locale.parse::<Locale>()?);
    let ordering =
        |it| if it { CollationNumericOrdering::True } else { CollationNumericOrdering::False };
    wishes.numeric_ordering = is_numeric.map(ordering).or(wishes.numeric_ordering);
    wishes.case_first = match case_first.as_deref() {
        Some("upper") => Some(CollationCaseFirst::Upper),
        Some("lower") => Some(CollationCaseFirst::Lower),
        Some(_) => Some(CollationCaseFirst::False),
        None => wishes.case_first,
    };
    let mut options = CollatorOptions::default();
    options.strength = Some(match &*sensitivity {
        "base" | "case" => Strength::Primary,
        "accent" => Strength::Secondary,
        _ => Strength::Tertiary,
    });
    options.case_level = (sensitivity == "case").then_some(CaseLevel::On);
    options.alternate_handling = ignores_punctuation
        .map(|it| if it { AlternateHandling::Shifted } else { AlternateHandling::NonIgnorable });
    let collator = Collator::try_new(wishes, options)?;
    let compare = move |one: String, other: String| -> Ordering { collator.compare(&one, &other) };
    Ok(closure!(move |one, other| compare(one, other) as i32))
}

/// Formats `digits` times ten to the power of `shift`.
fn format_decimal(
    locale: String,
    digits: String,
    shift: i16,
    whole_min: i16,
    fraction_min: i16,
    fraction_max: i16,
    groups: Option<bool>,
) -> Result<String> {
    let mut number = digits.parse::<Decimal>()?;
    number.multiply_pow10(shift);
    number.round_with_mode(
        -fraction_max,
        SignedRoundingMode::Unsigned(UnsignedRoundingMode::HalfExpand),
    );
    number.trim_start();
    number.trim_end();
    number.pad_start(whole_min);
    number.pad_end(-fraction_min);
    let grouping = match groups {
        Some(true) => GroupingStrategy::Always,
        Some(false) => GroupingStrategy::Never,
        None => GroupingStrategy::Auto,
    };
    let formatter = DecimalFormatter::try_new(locale.parse::<Locale>()?.into(), grouping.into())?;
    Ok(formatter.format(&number).to_string())
}

/// In seconds. None for an unknown zone.
fn zone_offset(zone: String, unix_ms: f64) -> Result<Option<i32>> {
    let at = jiff::Timestamp::from_millisecond(unix_ms as i64)?;
    Ok(jiff::tz::TimeZone::get(&zone).ok().map(|zone| zone.to_offset(at).seconds()))
}
