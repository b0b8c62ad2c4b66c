//! One fault, with what the nodes noted and how calls ended from then on. Faults overlap, so this
//! shows what followed, and not what the fault caused.

use std::time::Duration;

use anyhow::bail;

use super::Timeline;
use super::line::{Line, Lines, after, words};

/// How long after a fault's end its timeline goes on: enough for an election and a new lease.
const AFTERMATH: Duration = Duration::from_secs(2);

pub fn overview(lines: Lines) -> anyhow::Result<Timeline> {
    let (mut timeline, mut faults) = (Timeline::default(), 0);
    for line in lines {
        let line = line?;
        if let Some((fault, _)) = line.fault() {
            faults += 1;
            timeline.add(line.at, format!("fault {faults}: {fault}"));
        } else if line.text == "faults heal" || line.text.starts_with("FAILURE ") {
            timeline.add(line.at, line.text);
        } else {
            count_ending(&mut timeline, &line);
        }
    }
    Ok(timeline)
}

pub fn follow(lines: Lines, number: usize) -> anyhow::Result<Timeline> {
    let (mut timeline, mut faults) = (Timeline::default(), 0);
    let until = loop {
        let Some(line) = lines.next().transpose()? else {
            bail!("there is no fault {number}: the trace has {faults}");
        };
        let Some((fault, span)) = line.fault() else { continue };
        faults += 1;
        if faults == number {
            timeline.add(line.at, format!("fault {number}: {fault}"));
            break line.at + span + AFTERMATH;
        }
    };
    for line in lines {
        let line = line?;
        if line.at > until {
            break;
        }
        if let Some(mishap) = line.mishap() {
            timeline.add(line.at, mishap);
        } else if let Some(effect) = effect(&line) {
            timeline.count(line.at, effect, None);
        } else {
            count_ending(&mut timeline, &line);
        }
    }
    Ok(timeline)
}

fn effect(line: &Line) -> Option<String> {
    let (actor, event) = line.actor();
    if event.starts_with("loses an envelope") {
        return Some("network loses an envelope".into());
    }
    let note = after(event.strip_prefix("> Note ")?, "note: ", &[',', '(', ' '])?;
    Some(format!("{actor} notes: {}", words(note, ' ')))
}

fn count_ending(timeline: &mut Timeline, line: &Line) {
    if let Some((call, how)) = line.ending() {
        timeline.count(line.at, format!("a call ends: {how}"), Some(call));
    }
}
