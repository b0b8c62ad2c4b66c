//! No manifest and no JSON of a change panics its parser or its checks.

#![no_main]

#[path = "../../crates/cli/src/manifest.rs"]
#[allow(dead_code)]
mod manifest;

/// In place of the binary's own modules. Here the file is the fuzzer's input.
mod package {
    thread_local!(pub static FILE: std::cell::Cell<Vec<u8>> = const { std::cell::Cell::new(Vec::new()) });

    pub fn read_at_most(_: &std::path::Path, _: usize, _: &str) -> anyhow::Result<Vec<u8>> {
        Ok(FILE.take())
    }
}

mod exit {
    pub enum Exit {
        Usage,
    }

    impl Exit {
        pub fn because(self, cause: impl std::fmt::Display) -> anyhow::Error {
            anyhow::anyhow!("{cause}")
        }
    }
}

use torpor_model::api::{Change, ChangeBody};
use torpor_model::{Digest, Revision, Route};

use self::manifest::Manifest;

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    if let Ok(body) = serde_json::from_slice::<ChangeBody>(bytes)
        && let Ok(change) = Change::try_from(body)
    {
        assert_eq!(postcard::from_bytes(&postcard::to_stdvec(&change).unwrap()), Ok(change));
    }
    package::FILE.set(bytes.into());
    if let Ok(Manifest { routes, limits, variables, capabilities, schedules, .. }) =
        Manifest::read("torpor.toml".as_ref())
    {
        let component = Digest::of(b"");
        let routes = routes.into_iter().map(|(prefix, _)| Route { prefix, component }).collect();
        _ = Revision {
            routes,
            limits,
            variables,
            capabilities,
            schedules,
            ..Revision::of(component)
        }
        .validate();
    }
});
