//! Runs the binary as a user would, with none of the settings of whoever runs the tests.

use std::path::Path;
use std::process::{Command, Stdio};

use serde_json::Value;

#[derive(Debug)]
pub struct Ran {
    pub code: Option<i32>,
    pub stdout: String,
    pub stderr: String,
}

pub fn torpor(dir: &Path, arguments: &[&str]) -> Command {
    let mut command = Command::new(env!("CARGO_BIN_EXE_torpor"));
    command.args(arguments).current_dir(dir).stdin(Stdio::null());
    for setting in [
        "TORPOR_SERVER",
        "TORPOR_CLUSTER",
        "TORPOR_TENANT",
        "TORPOR_TOKEN",
        "TORPOR_CA",
        "TORPOR_CONTEXT",
        "TORPOR_REGISTRY_LOGIN",
    ] {
        command.env_remove(setting);
    }
    for (name, _) in std::env::vars_os().filter(|it| it.0.as_encoded_bytes().starts_with(b"AWS_")) {
        command.env_remove(name);
    }
    command
}

pub fn run(command: &mut Command) -> Ran {
    let output = command.output().unwrap();
    let text = |bytes: &[u8]| String::from_utf8_lossy(bytes).into_owned();
    Ran { code: output.status.code(), stdout: text(&output.stdout), stderr: text(&output.stderr) }
}

/// Repeats a `torpor call` that was refused for now, as its user would.
pub fn admitted(mut call: impl FnMut() -> Ran) -> Ran {
    let for_now = |ran: &Ran| {
        ran.code == Some(3)
            && ["overloaded", "route_unavailable"].iter().any(|it| ran.stderr.contains(it))
    };
    super::refusals::until_admitted(|| match call() {
        ran if for_now(&ran) => Err(ran.stderr),
        ran => Ok(ran),
    })
}

impl Ran {
    /// The result of a command that must have succeeded.
    #[track_caller]
    pub fn ok(self) -> String {
        assert_eq!(self.code, Some(0), "{self:?}");
        self.stdout
    }

    #[track_caller]
    pub fn json(self) -> Value {
        serde_json::from_str(&self.ok()).unwrap()
    }

    #[track_caller]
    pub fn fails(self, code: i32, cause: &str) {
        assert_eq!((self.code, self.stdout.as_str()), (Some(code), ""), "{self:?}");
        assert!(self.stderr.contains(cause), "no {cause:?} in {self:?}");
    }
}
