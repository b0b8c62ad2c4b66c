//! The first pass over a trace: checks all of it before anything starts, and keeps everything but
//! the calls, which the second pass streams.

use std::fs::File;
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use indexmap::IndexMap;
use torpor_model::limits::{BODY_BYTES_MAX, COMPONENT_BYTES_MAX};
use torpor_model::{Name, ServiceId};

use crate::trace::{self, CallLine, ChangeLine, FaultAction, Kind, Line};

const DEPLOY_SIZE_KB: u32 = 100;
/// Leaves room for a component to come out a little larger than asked.
const SIZE_KB_MAX: u32 = (COMPONENT_BYTES_MAX / 1024) as u32 / 16 * 15;
/// A call's body may be over Torpor's limit, to see it refused.
pub const CALL_BODY_BYTES_MAX: u32 = 2 * BODY_BYTES_MAX as u32;
const AT_US_MAX: u64 = 7 * 24 * 3600 * 1_000_000;

#[derive(Debug, Default)]
pub struct Plan {
    pub services: IndexMap<ServiceId, Service>,
    /// By node, in order of time.
    pub faults: Vec<Vec<(Duration, FaultAction)>>,
    pub calls: u64,
    /// The time of the last line.
    pub duration: Duration,
    last_call_us: u64,
    timed: bool,
}

#[derive(Debug)]
pub struct Service {
    pub kind: Kind,
    pub size_kb: u32,
    /// Whether a `service` line, rather than a `deploy`, makes it.
    pub initial: bool,
    /// In the trace's order.
    pub changes: Vec<(Duration, Step)>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    NewVersion { size_kb: u32 },
    Rollback,
    Delete,
}

impl Plan {
    pub fn faultless(nodes: usize) -> Plan {
        Plan { faults: vec![Vec::new(); nodes], ..Plan::default() }
    }

    pub fn read(trace: &File, nodes: usize) -> Result<Plan> {
        let mut plan = Plan::faultless(nodes);
        trace::read(trace, |line| plan.add(line))?;
        ensure!(plan.timed || !plan.services.is_empty(), "it is empty");
        plan.faults.iter_mut().for_each(|faults| faults.sort_by_key(|(at, _)| *at));
        Ok(plan)
    }

    pub fn has_fault(&self, node: usize, wanted: FaultAction) -> bool {
        self.faults[node].iter().any(|(_, action)| *action == wanted)
    }

    pub fn has_cut(&self) -> bool {
        (0..self.faults.len()).any(|node| self.has_fault(node, FaultAction::Cut))
    }

    fn add(&mut self, line: Line) -> Result<()> {
        match line {
            Line::Service { tenant, service, kind, size_kb } => {
                ensure!(!self.timed, "\"service\" lines come first; \"deploy\" adds one later");
                self.declare(&tenant, &service, kind, size_kb)
            }
            Line::Call(call) => self.add_call(&call),
            Line::Deploy(line) => {
                self.time(line.at_us)?;
                self.declare(&line.tenant, &line.service, Kind::Echo, DEPLOY_SIZE_KB)?;
                self.add_change(line, |size_kb| Step::NewVersion { size_kb })
            }
            Line::Rollout(line) => self.add_change(line, |size_kb| Step::NewVersion { size_kb }),
            Line::Rollback(line) => self.add_change(line, |_| Step::Rollback),
            Line::Delete(line) => self.add_change(line, |_| Step::Delete),
            Line::Fault { at_us, action, nodes } => self.add_fault(at_us, action, nodes),
        }
    }

    fn time(&mut self, at_us: u64) -> Result<Duration> {
        ensure!(
            at_us <= AT_US_MAX,
            "at_us counts from the trace's start, and {at_us} is over a week"
        );
        let at = Duration::from_micros(at_us);
        (self.timed, self.duration) = (true, self.duration.max(at));
        Ok(at)
    }

    fn declare(&mut self, tenant: &Name, name: &Name, kind: Kind, size_kb: u32) -> Result<()> {
        let id = ServiceId { tenant: tenant.clone(), service: name.clone() };
        ensure!(!self.services.contains_key(&id), "the service {id} is already declared");
        let (size_kb, initial) = (checked_size(size_kb)?, !self.timed);
        self.services.insert(id, Service { kind, size_kb, initial, changes: Vec::new() });
        Ok(())
    }

    fn add_call(&mut self, call: &CallLine) -> Result<()> {
        let (at_us, last) = (call.at_us, self.last_call_us);
        ensure!(at_us >= last, "calls go in order of time, but at_us {at_us} follows {last}");
        ensure!(call.deadline_ms > 0, "deadline_ms must be positive");
        ensure!(call.body_bytes <= CALL_BODY_BYTES_MAX, "body_bytes is over {CALL_BODY_BYTES_MAX}");
        self.time(at_us)?;
        self.last_call_us = at_us;
        self.calls += 1;
        Ok(())
    }

    fn add_change(&mut self, line: ChangeLine, step: fn(u32) -> Step) -> Result<()> {
        let at = self.time(line.at_us)?;
        let id = ServiceId { tenant: line.tenant, service: line.service };
        let Some(service) = self.services.get_mut(&id) else {
            bail!("no earlier \"service\" or \"deploy\" line declares {id}");
        };
        ensure!(!matches!(service.changes.last(), Some((_, Step::Delete))), "{id} is deleted");
        service.changes.push((at, step(checked_size(line.size_kb.unwrap_or(service.size_kb))?)));
        Ok(())
    }

    fn add_fault(&mut self, at_us: u64, action: FaultAction, mut nodes: Vec<usize>) -> Result<()> {
        let (at, count) = (self.time(at_us)?, self.faults.len());
        if nodes.is_empty() {
            let ends_faults = matches!(action, FaultAction::Heal | FaultAction::Thaw);
            ensure!(ends_faults, "this fault needs \"nodes\", counted from 0");
            nodes.extend(0..count);
        }
        for node in nodes {
            ensure!(node < count, "there is no node {node}: the {count} nodes count from 0");
            self.faults[node].push((at, action));
        }
        Ok(())
    }
}

fn checked_size(size_kb: u32) -> Result<u32> {
    ensure!(size_kb <= SIZE_KB_MAX, "size_kb is over {SIZE_KB_MAX}");
    Ok(size_kb)
}

#[cfg(test)]
pub mod tests {
    use std::io::Write;

    use super::*;

    const SERVICE: &str = r#"{"op":"service","tenant":"T","service":"s","kind":"big","size_kb":9}"#;

    pub fn plan(text: impl AsRef<[u8]>, nodes: usize) -> Result<Plan> {
        let mut file = tempfile::tempfile().unwrap();
        file.write_all(text.as_ref()).unwrap();
        Plan::read(&file, nodes)
    }

    fn call(at_us: u64) -> String {
        format!(r#"{{"at_us":{at_us},"op":"call","tenant":"t","service":"s","deadline_ms":5}}"#)
    }

    #[test]
    fn a_trace_may_have_a_bom_crlf_and_blank_lines() {
        let rollout = r#"{"at_us":9,"op":"rollout","tenant":"t","service":"s"}"#;
        let heal = r#"{"at_us":4,"op":"fault","action":"heal"}"#;
        let text = format!("\u{FEFF}{SERVICE}\r\n\r\n  \n{}\r\n{rollout}\n{heal}", call(7));
        let plan = plan(text, 2).unwrap();
        assert_eq!((plan.calls, plan.duration.as_micros()), (1, 9));
        assert_eq!(plan.services[0].changes, [(plan.duration, Step::NewVersion { size_kb: 9 })]);
        assert!(plan.has_fault(1, FaultAction::Heal));
    }

    #[test]
    fn a_bad_line_is_named_with_its_cause() {
        for (line, cause) in [
            ("{\"op\":", "EOF"),
            (r#"{"op":"dance"}"#, "unknown variant `dance`"),
            (&call(6), "at_us 6 follows 7"),
            (&call(8).replace("deadline_ms", "deadline"), "unknown field `deadline`"),
            (&call(8).replace(":5", ":0"), "must be positive"),
            (&call(8).replace("\"s\"", "\"a_b\""), "only letters, digits and hyphens"),
            (&call(u64::MAX), "over a week"),
            (SERVICE, "come first"),
            (r#"{"at_us":9,"op":"rollback","tenant":"t","service":"x"}"#, "declares t/x"),
            (r#"{"at_us":9,"op":"deploy","tenant":"t","service":"s"}"#, "already declared"),
            (r#"{"at_us":9,"op":"fault","action":"kill","nodes":[3]}"#, "no node 3"),
            (r#"{"at_us":9,"op":"fault","action":"kill"}"#, "needs \"nodes\""),
            (&" ".repeat(70_000), "longer than"),
        ] {
            let error = plan(format!("{SERVICE}\n\n{}\n{line}\n", call(7)), 3).unwrap_err();
            let error = format!("{error:#}");
            assert!(error.starts_with("line 4: ") && error.contains(cause), "{error}");
        }
        assert!(plan("\n", 3).is_err());
    }
}
