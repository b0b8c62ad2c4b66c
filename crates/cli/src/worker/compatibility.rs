//! A Worker's `compatibility_date` and `compatibility_flags`.
//!
//! Most of them choose between a fault of an older workerd and what the web's standards say. The engine has only the
//! latter, so a flag is accepted if it asks for that, or concerns what is not here at all.

use serde::Deserialize;

/// They are honoured, or name what the engine does anyway.
const ACCEPTED: &str = "allow_custom_ports allow_eval_during_startup allow_importable_env \
    assets_navigation_has_no_effect assets_navigation_prefers_asset_serving blob_standard_mime_type \
    brotli_content_encoding cache_no_cache_enabled cache_option_enabled cache_reload_enabled \
    capture_async_api_throws disable_ctx_exports disable_request_signal dont_substitute_null_on_type_error \
    enable_navigator_language enable_weak_ref export_commonjs_default expose_global_message_channel \
    fetch_iterable_type_support fetch_refuses_unknown_protocols fetch_standard_url \
    formdata_parser_supports_files global_fetch_private_origin global_fetch_strictly_public global_navigator \
    handle_cross_request_promise_resolution http_headers_getsetcookie legacy_module_registry \
    minimal_subrequests new_module_registry no_global_importscripts no_handle_cross_request_promise_resolution \
    no_nodejs_als no_nodejs_compat no_nodejs_compat_v2 no_queues_json_messages no_request_signal_passthrough nodejs_als nodejs_compat \
    nodejs_compat_populate_process_env nodejs_compat_v2 nodejs_zlib pedantic_wpt \
    queue_consumer_wait_for_wait_until queues_json_messages response_redirect_url_standard \
    set_event_target_this set_tostring_tag streams_byob_reader_detaches_buffer streams_enable_constructors \
    strict_compression_checks strict_crypto_checks strip_authorization_on_cross_origin_redirect \
    tcp_sockets_support throw_on_not_implemented_tls_options transformstream_enable_standard_constructor \
    url_standard urlpattern_standard urlsearchparams_delete_has_value_arg \
    workers_api_getters_setters_on_prototype";
/// Each of Node's modules can be imported, and throws for what it lacks.
const ACCEPTED_STARTS: [&str; 2] = ["enable_nodejs_", "disable_nodejs_"];

/// The flags that turn a behaviour on and off, and the date from which it is on without either.
type Switch = (&'static str, &'static str, &'static str);

const NODE: Switch = ("nodejs_compat", "no_nodejs_compat", "2026-08-04");
const NAVIGATION: Switch =
    ("assets_navigation_prefers_asset_serving", "assets_navigation_has_no_effect", "2025-04-01");
const JSON_MESSAGES: Switch = ("queues_json_messages", "no_queues_json_messages", "2024-03-18");
const FORM_FILES: Switch =
    ("formdata_parser_supports_files", "formdata_parser_converts_files_to_strings", "2021-11-03");

#[derive(Default, Deserialize)]
#[serde(default)]
pub struct Compatibility {
    compatibility_date: Option<String>,
    compatibility_flags: Vec<String>,
}

impl Compatibility {
    pub fn has_node(&self) -> bool {
        self.has("nodejs_compat_v2") || self.is_on(NODE) == Some(true)
    }

    /// Whether a browser's navigation gets the files' fallback page, and not the Worker.
    pub fn prefers_files(&self) -> bool {
        self.is_on(NAVIGATION) != Some(false)
    }

    /// Whether a message is a structured clone, and not JSON, unless its sender says which.
    pub fn sends_clones(&self) -> bool {
        self.is_on(JSON_MESSAGES) == Some(false)
    }

    pub fn lacking(&self) -> impl Iterator<Item = String> {
        let is_accepted = |flag: &str| {
            ACCEPTED.split_whitespace().any(|it| it == flag)
                || ACCEPTED_STARTS.iter().any(|it| flag.starts_with(it))
        };
        let flags = self.compatibility_flags.iter().filter(move |it| !is_accepted(it));
        // Such a Worker takes a form's files for strings, and would get no error.
        let (on, off, date) = FORM_FILES;
        let old = (!self.has(off) && self.is_on(FORM_FILES) == Some(false))
            .then(|| format!("a compatibility_date before {date} (or add the flag {on})"));
        flags.map(|it| format!("the flag {}", it.escape_debug())).chain(old)
    }

    /// None with neither a flag nor a date.
    fn is_on(&self, (on, off, since): Switch) -> Option<bool> {
        match (self.has(on), self.has(off)) {
            (false, false) => self.compatibility_date.as_deref().map(|it| it >= since),
            (is_on, _) => Some(is_on),
        }
    }

    fn has(&self, flag: &str) -> bool {
        self.compatibility_flags.iter().any(|it| it == flag)
    }
}
