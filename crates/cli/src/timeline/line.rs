//! One line of a trace, whose events are in Rust's debug notation.

use std::time::Duration;

pub struct Line {
    pub at: Duration,
    pub text: String,
}

pub type Lines<'a> = &'a mut dyn Iterator<Item = anyhow::Result<Line>>;

/// What follows the first `start`, up to the next of `ends`.
pub fn after<'a>(text: &'a str, start: &str, ends: &[char]) -> Option<&'a str> {
    text.split_once(start)?.1.split(ends).next()
}

/// `LeaseLapsed` becomes `lease lapsed`, with a space as `joint`.
pub fn words(name: &str, joint: char) -> String {
    let spell = |(index, letter): (usize, char)| {
        let joint = (index > 0 && letter.is_ascii_uppercase()).then_some(joint);
        joint.into_iter().chain([letter.to_ascii_lowercase()])
    };
    name.char_indices().flat_map(spell).collect()
}

impl Line {
    pub fn parse(line: String) -> Option<Line> {
        let (time, text) = line.trim().split_once(' ')?;
        let (seconds, nanos) = time.split_once('.').filter(|(_, nanos)| nanos.len() == 9)?;
        let at = Duration::new(seconds.parse::<u32>().ok()?.into(), nanos.parse().ok()?);
        Some(Line { at, text: text.into() })
    }

    /// The first word, such as `n2` or `client`, and the rest.
    pub fn actor(&self) -> (&str, &str) {
        self.text.split_once(' ').unwrap_or_default()
    }

    /// If a fault strikes: its words, and for how long.
    pub fn fault(&self) -> Option<(String, Duration)> {
        let (name, rest) = self.text.strip_prefix("fault ")?.split_once(" strikes ")?;
        let (node, span) = rest.split_once(" for ")?;
        let span = humantime::parse_duration(&span.replace('µ', "u")).ok()?;
        Some((format!("{} strikes {node} for {span:.1?}", words(name, ' ')), span))
    }

    /// If it is something that the world does to a machine or to the network, or a broken rule.
    pub fn mishap(&self) -> Option<String> {
        let (actor, rest) = self.actor();
        let routine = ["<", ">", "starts a guest", "collects", "loses an envelope"];
        if matches!(actor, "client" | "sim") || routine.iter().any(|it| rest.starts_with(it)) {
            return None;
        }
        Some(match (self.fault(), rest.strip_prefix("starts as ")) {
            (Some((fault, _)), _) => format!("fault: {fault}"),
            (_, Some(start)) => format!("{actor} starts: {}", start.split_once(": ")?.1),
            _ => self.text.replace("NodeId(", "n").replace("HostId(", "host ").replace(')', ""),
        })
    }

    /// If a call ends for its client: which, and how.
    pub fn ending(&self) -> Option<(u64, String)> {
        let (id, how) = self.text.strip_prefix("client ends call ")?.split_once(": ")?;
        let how = match (after(how, "outcome: ", &[',']), after(how, "code: Some(", &[')'])) {
            (Some(outcome), Some(code)) => format!("{}, {}", words(outcome, ' '), words(code, '_')),
            (Some(_), None) if how.contains("replayed: true") => "success, replayed".into(),
            (Some(outcome), None) => words(outcome, ' '),
            (None, _) => words(how, ' '),
        };
        Some((id.parse().ok()?, how))
    }
}
