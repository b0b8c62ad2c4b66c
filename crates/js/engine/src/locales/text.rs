//! The case, order and boundaries of text.

use icu_casemap::CaseMapper;
use icu_collator::Collator;
use icu_collator::options::{AlternateHandling, CaseLevel, CollatorOptions, Strength};
use icu_collator::preferences::CollationCaseFirst;
use icu_collator::provider::{Baked, CollationMetadataV1};
use icu_locale::Locale;
use icu_provider::prelude::*;
use icu_segmenter::options::SentenceBreakOptions;
use icu_segmenter::{GraphemeClusterSegmenter, SentenceSegmenter, WordSegmenter};
use rquickjs::convert::List;

use crate::values::{Closure, Result, closure, export};

export!(
    boundaries(locale, granularity, text),
    change_case(locale, text, to_upper),
    collator(locale, sensitivity, ignores_punctuation),
    has_collation(locale, name),
);

fn change_case(locale: String, text: String, to_upper: bool) -> Result<String> {
    let (mapper, language) = (CaseMapper::new(), locale.parse::<Locale>()?.id);
    Ok(match to_upper {
        true => mapper.uppercase_to_string(&text, &language).into(),
        false => mapper.lowercase_to_string(&text, &language).into(),
    })
}

fn has_collation(locale: String, name: String) -> Result<bool> {
    let locale = DataLocale::from(locale.parse::<Locale>()?);
    let Ok(name) = DataMarkerAttributes::try_from_str(&name) else { return Ok(false) };
    let id = DataIdentifierBorrowed::for_marker_attributes_and_locale(name, &locale);
    let request = DataRequest { id, ..DataRequest::default() };
    Ok(DataProvider::<CollationMetadataV1>::load(&Baked, request).is_ok())
}

/// The other options are keywords of `locale`. It also tells which case comes first, and whether
/// punctuation is ignored, since a locale has its own defaults for those.
fn collator(
    locale: String,
    sensitivity: String,
    ignores_punctuation: Option<bool>,
) -> Result<List<(Closure, &'static str, bool)>> {
    let mut options = CollatorOptions::default();
    options.strength = Some(match &*sensitivity {
        "base" | "case" => Strength::Primary,
        "accent" => Strength::Secondary,
        _ => Strength::Tertiary,
    });
    options.case_level = (sensitivity == "case").then_some(CaseLevel::On);
    options.alternate_handling = ignores_punctuation
        .map(|it| if it { AlternateHandling::Shifted } else { AlternateHandling::NonIgnorable });
    let collator = Collator::try_new(locale.parse::<Locale>()?.into(), options)?;
    let resolved = collator.resolved_options();
    let case_first = match resolved.case_first {
        CollationCaseFirst::Upper => "upper",
        CollationCaseFirst::Lower => "lower",
        _ => "false",
    };
    let compare = closure!(move |one: String, other: String| collator.compare(&one, &other) as i32);
    Ok(List((compare, case_first, resolved.alternate_handling == AlternateHandling::Shifted)))
}

/// Where each segment ends, in UTF-16.
fn boundaries(locale: String, granularity: String, text: String) -> Result<Vec<usize>> {
    let text = Vec::from_iter(text.encode_utf16());
    Ok(match &*granularity {
        "grapheme" => GraphemeClusterSegmenter::new().segment_utf16(&text).skip(1).collect(),
        "word" => {
            let segmenter = WordSegmenter::new_for_non_complex_scripts(Default::default());
            segmenter.segment_utf16(&text).skip(1).collect()
        }
        _ => {
            let (language, mut options) = (locale.parse()?, SentenceBreakOptions::default());
            options.content_locale = Some(&language);
            let segmenter = SentenceSegmenter::try_new(options)?;
            segmenter.as_borrowed().segment_utf16(&text).skip(1).collect()
        }
    })
}
