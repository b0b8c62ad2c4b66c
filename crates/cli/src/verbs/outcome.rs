//! `torpor outcome`. Exit 0 says that an outcome is recorded, whichever it is.

use std::fmt;

use base64::prelude::{BASE64_STANDARD, Engine};
use torpor_model::api::RecordedOutcome;
use torpor_model::call::REPEAT_ADVICE;
use torpor_model::{CallKey, Code, Name};

use crate::client::{escape, service_path};
use crate::exit::{self, Exit, Stop};
use crate::output;
use crate::settings::{Naming, Settings};

#[derive(clap::Args)]
#[command(allow_missing_positional = true)]
pub struct Arguments {
    /// The service [default: the manifest's name]
    service: Option<Name>,
    /// The call's Idempotency-Key
    #[arg(value_parser = CallKey::from_header)]
    key: CallKey,
    #[command(flatten)]
    naming: Naming,
}

pub async fn run(arguments: Arguments, settings: &Settings) -> anyhow::Result<()> {
    let id = arguments.naming.service(arguments.service, settings)?;
    let path = format!("{}/calls/{}", service_path(&id), escape(arguments.key.as_str()));
    let is_refusal =
        |it: &anyhow::Error| it.downcast_ref().is_some_and(|it: &Stop| it.exit == Exit::Refused);
    let read = async { settings.client()?.get(path).await };
    let recorded: RecordedOutcome = match read.await {
        // Exit 3 would read as "the call did not happen".
        Err(error) if exit::is(&error, Code::NotFound) || is_refusal(&error) => {
            anyhow::bail!(Exit::Unknown.because(format_args!(
                "{error}\nThis is not final. To settle the call, {REPEAT_ADVICE}."
            )))
        }
        recorded => recorded?,
    };
    let body = BASE64_STANDARD.decode(recorded.body_base64.as_deref().unwrap_or_default())?;
    output::result(settings.json, &recorded, fmt::from_fn(|f| describe(f, &recorded, &body)))
}

fn describe(f: &mut fmt::Formatter, recorded: &RecordedOutcome, body: &[u8]) -> fmt::Result {
    write!(f, "{}, status {}", recorded.outcome.as_str(), recorded.status)?;
    if let Some(generation) = recorded.generation {
        write!(f, ", generation {generation}")?;
    }
    if let (Some(code), Some(detail)) = (recorded.code, &recorded.detail) {
        write!(f, "\n{detail} ({code})")?;
    }
    for (name, value) in &recorded.headers {
        write!(f, "\n{name}: {value}")?;
    }
    write!(f, "\n\n{}", String::from_utf8_lossy(body))
}
