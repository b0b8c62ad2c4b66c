//! The tags that name locales.

use icu_locale::{Locale, LocaleCanonicalizer, LocaleDirectionality, LocaleExpander};

use crate::values::{Result, export};

export!(canonical_locale(tag), is_right_to_left(tag), likely_locale(tag, is_longest));

/// None if it is not well formed.
fn canonical_locale(tag: String) -> Result<Option<String>> {
    Ok(tag.parse::<Locale>().ok().map(|mut locale| {
        LocaleCanonicalizer::new_extended().canonicalize(&mut locale);
        locale.to_string()
    }))
}

/// Adds the likely script and region, or removes them.
fn likely_locale(tag: String, is_longest: bool) -> Result<String> {
    let (expander, mut locale) = (LocaleExpander::new_extended(), tag.parse::<Locale>()?);
    match is_longest {
        true => expander.maximize(&mut locale.id),
        false => expander.minimize(&mut locale.id),
    };
    Ok(locale.to_string())
}

fn is_right_to_left(tag: String) -> Result<bool> {
    Ok(LocaleDirectionality::new_extended().is_right_to_left(&tag.parse::<Locale>()?.id))
}
