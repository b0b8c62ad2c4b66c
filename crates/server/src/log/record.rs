//! One event, and its line. Every text is cut and escaped here, so none can start another line.

use std::fmt::{Debug, Write};
use std::time::SystemTime;

use serde_json::{Map, Value};
use tracing::Level;
use tracing::field::{Field, Visit};

const TEXT_BYTES_MAX: usize = 8 << 10;
/// What every line has, and no field may pose as.
const STABLE_FIELDS: [&str; 5] = ["time", "level", "node", "event", "message"];

#[derive(Clone, Copy)]
pub(super) enum Format {
    Text,
    Json,
}

pub(super) struct Record {
    pub level: Level,
    pub event: String,
    message: String,
    fields: Vec<(String, Value)>,
}

impl From<&tracing::Event<'_>> for Record {
    fn from(event: &tracing::Event) -> Record {
        let mut record = Record::new(*event.metadata().level(), "Other", "");
        event.record(&mut record);
        record
    }
}

impl Record {
    pub fn new(level: Level, event: &str, message: &str) -> Record {
        Record { level, event: event.into(), message: message.into(), fields: Vec::new() }
    }

    pub fn with(mut self, name: &str, value: impl Into<Value>) -> Record {
        self.set(name, value.into());
        self
    }

    fn set(&mut self, name: &str, mut value: Value) {
        if let Value::String(text) = &mut value {
            text.truncate(text.floor_char_boundary(TEXT_BYTES_MAX));
        }
        let is_taken = STABLE_FIELDS.contains(&name) || self.fields.iter().any(|it| it.0 == name);
        match (name, value) {
            ("event", Value::String(event)) => self.event = event,
            ("message", Value::String(message)) => self.message = message,
            _ if is_taken || !is_word(name) => {}
            (name, value) => self.fields.push((name.into(), value)),
        }
    }

    /// The event that a child logged, if this is a line of one. A tenant may have broken into that
    /// child, so it keeps the fields that say where it came from.
    pub fn unwrap_child(mut self) -> Record {
        let said = || {
            let (name, text) = self.fields.last().filter(|_| self.event == "ChildOutput")?;
            let text = text.as_str().filter(|_| name == "text")?;
            let fields: Map<String, Value> = serde_json::from_str(text).ok()?;
            Some((fields.get("level")?.as_str()?.parse().ok()?, fields))
        };
        if let Some((level, fields)) = said() {
            self.level = level;
            self.fields.pop();
            fields.into_iter().for_each(|(name, value)| self.set(&name, value));
        }
        self
    }

    pub fn for_node(&self) -> String {
        self.line(Format::Json, "")
    }

    pub fn line(&self, format: Format, node: &str) -> String {
        let time = humantime::format_rfc3339_micros(SystemTime::now()).to_string();
        let Record { level, event, message, fields } = self;
        match format {
            Format::Json => {
                let values = [&*time, &level.as_str().to_lowercase(), node, event, message];
                let stable = STABLE_FIELDS.into_iter().zip(values.map(Value::from));
                let others = fields.iter().map(|(name, value)| (name.as_str(), value.clone()));
                let pairs = stable.chain(others).map(|(name, value)| format!("{name:?}:{value}"));
                format!("{{{}}}\n", pairs.collect::<Vec<_>>().join(","))
            }
            Format::Text => {
                let (event, message) = (unbroken(event), unbroken(message));
                let mut line = format!("{time} {level:>5} {node} {event}: {message}");
                for (name, value) in fields {
                    match value.as_str() {
                        Some(word) if is_word(word) => write!(line, " {name}={word}"),
                        Some(text) => write!(line, " {name}={text:?}"),
                        None => write!(line, " {name}={}", unbroken(&value.to_string())),
                    }
                    .expect("a string grows");
                }
                line + "\n"
            }
        }
    }
}

fn is_word(text: &str) -> bool {
    !text.is_empty() && text.bytes().all(|it| it.is_ascii_alphanumeric() || b"_-.:/".contains(&it))
}

fn unbroken(text: &str) -> String {
    text.escape_debug().to_string().replace("\\'", "'")
}

impl Visit for Record {
    fn record_debug(&mut self, field: &Field, value: &dyn Debug) {
        self.set(field.name(), format!("{value:?}").into());
    }

    fn record_str(&mut self, field: &Field, value: &str) {
        self.set(field.name(), value.into());
    }

    fn record_u64(&mut self, field: &Field, value: u64) {
        self.set(field.name(), value.into());
    }

    fn record_i64(&mut self, field: &Field, value: i64) {
        self.set(field.name(), value.into());
    }

    fn record_bool(&mut self, field: &Field, value: bool) {
        self.set(field.name(), value.into());
    }
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    const FORGERY: &str = "x\"}\r\n{\"event\":\"Elected\"}\u{1b}[2J\u{2028} peer=n1";

    fn from_child(text: &str) -> Record {
        let output = Record::new(Level::WARN, "ChildOutput", "a child printed");
        output.with("child", "compiler").with("text", text).unwrap_child()
    }

    fn parsed(record: &Record) -> Value {
        serde_json::from_str(&record.line(Format::Json, "n1")).unwrap()
    }

    #[test]
    fn no_text_starts_a_line_or_a_field() {
        let record =
            Record::new(Level::INFO, FORGERY, FORGERY).with("cause", FORGERY).with(FORGERY, 1);
        for format in [Format::Text, Format::Json] {
            let line = record.line(format, "n1");
            assert_eq!(line.matches(char::is_control).collect::<String>(), "\n");
        }
        let line = parsed(&record);
        assert_eq!((line.as_object().unwrap().len(), &line["cause"]), (6, &json!(FORGERY)));
        let long = parsed(&record.with("long", "é".repeat(TEXT_BYTES_MAX)));
        assert_eq!(long["long"].as_str().unwrap().len(), TEXT_BYTES_MAX);
    }

    #[test]
    fn a_child_speaks_only_as_itself() {
        let said = Record::new(Level::ERROR, "Broke", "it broke").with("bytes", 3).for_node();
        let forged = r#"{"level":"info","node":"n2","time":"never","child":"none"}"#;
        let [said, forged, raw] = [&said, forged, FORGERY].map(|text| parsed(&from_child(text)));
        let fields = ["level", "event", "message", "bytes"].map(|name| &said[name]);
        assert_eq!(json!(fields), json!(["error", "Broke", "it broke", 3]));
        assert_eq!(json!([raw["event"], raw["text"]]), json!(["ChildOutput", FORGERY]));
        for line in [said, forged, raw] {
            assert_eq!(json!([line["node"], line["child"]]), json!(["n1", "compiler"]));
            assert_ne!(line["time"], "never");
        }
    }
}
