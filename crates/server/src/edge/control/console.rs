//! The files of the web console. They hold no data, so they need no token.

use http::header::{
    CACHE_CONTROL, CONTENT_SECURITY_POLICY, LOCATION, REFERRER_POLICY, X_CONTENT_TYPE_OPTIONS,
};
use http::{HeaderValue, StatusCode};

use crate::edge::{Answer, answer_of};

/// Only these files run, they talk only to this node, and no string can become markup.
const POLICY: &str = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; \
    connect-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'; \
    require-trusted-types-for 'script'; trusted-types 'none'";

macro_rules! files {
    ($($media_type:literal: $($name:literal)*;)*) => {
        &[$($(($name, $media_type, include_str!(concat!("../../../console/src/", $name))),)*)*]
    };
}

const FILES: &[(&str, &str, &str)] = files! {
    "text/html; charset=utf-8": "index.html";
    "text/css; charset=utf-8": "theme.css" "layout.css" "widgets.css";
    "image/svg+xml": "icon.svg";
    "text/javascript; charset=utf-8": "main.js" "api.js" "dom.js" "format.js" "live.js"
        "widgets.js" "chart.js" "activity.js" "jump.js" "sign-in.js" "overview.js" "cluster.js"
        "tenants.js" "service.js" "release.js" "logs.js" "requests.js" "rollback.js" "domains.js"
        "jobs.js" "top.js";
};

#[derive(Debug, PartialEq, Eq)]
pub(super) enum ConsoleRoute {
    Entrance,
    /// By its place in `FILES`.
    File(usize),
}

impl ConsoleRoute {
    pub fn find(segments: &[&str]) -> Option<ConsoleRoute> {
        let name = match segments {
            [""] | ["console"] => return Some(ConsoleRoute::Entrance),
            ["console", ""] => "index.html",
            ["console", name] => name,
            _ => return None,
        };
        FILES.iter().position(|file| file.0 == name).map(ConsoleRoute::File)
    }

    pub fn answer(self) -> Answer {
        let ConsoleRoute::File(place) = self else {
            let mut answer = answer_of(StatusCode::FOUND, "text/plain", "See console/\n");
            // Relative, so that it also works under a proxy's prefix.
            answer.headers_mut().insert(LOCATION, HeaderValue::from_static("console/"));
            return answer;
        };
        let (_, media_type, text) = FILES[place];
        let mut answer = answer_of(StatusCode::OK, media_type, text);
        let headers = [
            (CONTENT_SECURITY_POLICY, POLICY),
            (X_CONTENT_TYPE_OPTIONS, "nosniff"),
            (REFERRER_POLICY, "no-referrer"),
            (CACHE_CONTROL, "no-cache"),
        ];
        answer.headers_mut().extend(headers.map(|(name, it)| (name, HeaderValue::from_static(it))));
        answer
    }
}
