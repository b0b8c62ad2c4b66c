//! What `web/intl` takes from ICU4X, from the time zone database and from CLDR.

mod calendars;
mod cldr;
mod numbers;
mod tags;
mod text;

pub fn export(native: &rquickjs::Object) -> rquickjs::Result<()> {
    [calendars::export, cldr::export, numbers::export, tags::export, text::export]
        .iter()
        .try_for_each(|export| export(native))
}
