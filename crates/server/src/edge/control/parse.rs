//! The bodies, headers and queries of control requests. A body is JSON whatever its content type.

use http::header::{IF_MATCH, IF_NONE_MATCH};
use http::request::Parts;
pub(super) use torpor_http::parse::{
    PAGE_ITEMS_DEFAULT, object, page_among, settings, with_few_values,
};
use torpor_model::activity::Window;
use torpor_model::api::{Change, ChangeBody};
use torpor_model::secret::Sealed;
use torpor_model::{Generation, Invalid, Name, Problem, ServiceId};

use crate::edge::{headers, invalid};

pub(super) fn change(
    body: &[u8],
    seal: impl Fn(&str, &str) -> Result<Sealed, Invalid>,
) -> Result<Change, Problem> {
    Change::sealing(object::<ChangeBody>(body)?, seal).map_err(invalid)
}

/// Browsers cannot call a host that is no part of a valid URL, and JavaScript traps on its requests.
pub(super) fn check_host(service: &ServiceId, change: &Change) -> Result<(), Problem> {
    let is_broken = |name: &&Name| {
        name.as_str().starts_with("xn--") && url::Host::parse(name.as_str()).is_err()
    };
    match [&service.service, &service.tenant].into_iter().find(is_broken) {
        Some(name) if matches!(change, Change::Deploy { .. }) => Err(invalid(format!(
            "no URL can have the name \"{name}\", since what follows \"xn--\" must be Punycode"
        ))),
        _ => Ok(()),
    }
}

/// A parameter that is not understood is an error, or a misspelt purge would keep the data.
pub(super) fn delete(head: &Parts) -> Result<Change, Problem> {
    match head.uri.query().unwrap_or("") {
        "" | "purge=false" => Ok(Change::Delete),
        "purge" | "purge=true" => Ok(Change::Purge),
        _ => Err(invalid("a delete takes only the parameter \"purge=true\"")),
    }
}

/// The body of a request that has no settings.
pub(super) fn nothing(body: &[u8]) -> Result<(), Problem> {
    match settings::<serde_json::Map<_, _>>(body) {
        Ok(fields) if fields.is_empty() => Ok(()),
        _ => Err(invalid("this request takes no body")),
    }
}

pub(super) fn generation(text: &str) -> Option<Generation> {
    headers::whole_number(text).map(Generation)
}

/// The generation that a change must find. No condition is ignored, because the change would be made.
pub(super) fn if_match(head: &Parts) -> Result<Option<Generation>, Problem> {
    let header = |name| headers::single(&head.headers, name);
    let tag = match (header(IF_MATCH)?, header(IF_NONE_MATCH)?) {
        (None, None) => return Ok(None),
        (Some(tag), None) => tag,
        (None, Some("*")) => "0",
        (_, Some(_)) => {
            return Err(invalid("If-None-Match must be *, and cannot go with If-Match"));
        }
    };
    let unquoted = tag.strip_prefix('"').and_then(|rest| rest.strip_suffix('"'));
    let generation = generation(unquoted.unwrap_or(tag));
    generation.map(Some).ok_or_else(|| invalid("If-Match must be one generation, such as \"3\""))
}

/// `after` and `limit`. A larger limit than a page can have gives the largest page.
pub(super) fn page<T>(
    head: &Parts,
    cursor: impl Fn(&str) -> Option<T>,
) -> Result<(Option<T>, usize), Problem> {
    page_among(form_urlencoded::parse(head.uri.query().unwrap_or("").as_bytes()), cursor)
}

/// `step_seconds` and `points`. By default, the last five minutes.
pub(super) fn window(head: &Parts) -> Result<Window, Problem> {
    let mut window = Window::new(5, 60);
    for (name, value) in form_urlencoded::parse(head.uri.query().unwrap_or("").as_bytes()) {
        match (&*name, headers::whole_number(&value).unwrap_or(0)) {
            ("step_seconds", number) => window.step_seconds = number,
            ("points", number) => window.points = number,
            ("failing_seconds", number) => window.failing_seconds = number,
            _ => return Err(invalid("this takes only step_seconds, points and failing_seconds")),
        }
    }
    let rule = "give 1 to 120 \"points\" that span an hour at most, with \"step_seconds\" \
                a multiple of 5 up to 120, and \"failing_seconds\" from 1 to 3600";
    window.is_valid().then_some(window).ok_or_else(|| invalid(rule))
}

#[cfg(test)]
mod tests {
    use torpor_model::limits::PAGE_ITEMS_MAX;

    use super::*;

    fn head(uri: &str, if_match: &str) -> Parts {
        http::Request::get(uri).header("if-match", if_match).body(()).unwrap().into_parts().0
    }

    #[test]
    fn json_may_have_a_bom_and_must_be_an_object() {
        let change = |body| change(body, |_, _| Ok(Sealed::default()));
        assert_eq!(
            change("\u{feff}{\"rollout\":5}\r\n".as_bytes()),
            Ok(Change::Rollout { percent: 5 })
        );
        for (body, cause) in [("", "JSON object"), ("[]", "JSON object"), ("{\"x\":1}", "`x`")] {
            assert!(change(body.as_bytes()).unwrap_err().detail.contains(cause), "{body}");
        }
        let quotas = settings::<torpor_model::tenant::QuotaChanges>;
        assert!(quotas(b"").unwrap().is_empty() && quotas(b" { } ").unwrap().is_empty());
        assert!(quotas(b"{\"cells\":1}").unwrap_err().detail.contains("`concurrent_calls`"));
    }

    #[test]
    fn a_condition_is_one_generation() {
        assert_eq!(if_match(&head("/", "\"3\"")), Ok(Some(Generation(3))));
        for bad in ["*", "W/\"3\"", "\"3\", \"4\"", "\"3", ""] {
            assert!(if_match(&head("/", bad)).is_err(), "{bad}");
        }
    }

    #[test]
    fn a_change_may_ask_that_there_is_no_service_yet() {
        let unless = |tag, mut head: Parts| {
            head.headers.insert(IF_NONE_MATCH, http::HeaderValue::from_static(tag));
            if_match(&head)
        };
        let plain = || http::Request::new(()).into_parts().0;
        assert_eq!(unless("*", plain()), Ok(Some(Generation(0))));
        assert!(unless("\"3\"", plain()).is_err() && unless("*", head("/", "\"3\"")).is_err());
    }

    #[test]
    fn a_page_has_a_cursor_and_a_capped_limit() {
        let page = |uri| page(&head(uri, ""), generation);
        assert_eq!(page("/"), Ok((None, PAGE_ITEMS_DEFAULT)));
        assert_eq!(page("/?after=7&limit=99999"), Ok((Some(Generation(7)), PAGE_ITEMS_MAX)));
        for bad in ["/?limit=0", "/?after=x", "/?page=2"] {
            assert!(page(bad).is_err(), "{bad}");
        }
    }
}
