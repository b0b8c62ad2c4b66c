//! Calls to routes with files. Each is an activation on [`HostId::FILES`], and so takes no cell.
//!
//! All else is as for a guest: quotas, leases, fences, streams and usage.

use std::sync::Arc;

use torpor_fair::Tally;
use torpor_model::activation::{ActivationId, HostId};
use torpor_model::call::Kind;
use torpor_model::call::Request;
use torpor_model::channel::socket_call;
use torpor_model::files::{Asker, FileOrder, Files};
use torpor_model::overload::Overload;
use torpor_model::stream::Streams;
use torpor_model::{Digest, Name, ServiceId};

use super::{Admitted, Cells, Stage, refuse};
use crate::call::PinnedCall;
use crate::code::in_use::InUse;
use crate::event::Effect;
use crate::io::{Io, Signal};
use crate::shares::OfTenant;
use crate::telemetry::note::Note;
use crate::timed::Table;

/// They may be this part of the calls that any stage of a node holds.
const CALL_PARTS: usize = 4;

#[derive(Default)]
pub(super) struct FileCalls {
    pub tenants: Tally,
    /// Those that wait for a record to be fetched.
    lacking: Table<ActivationId, Digest>,
}

impl FileCalls {
    pub fn vacate(&mut self, activation: ActivationId, tenant: &Name) {
        self.tenants.remove(tenant);
        self.lacking.swap_remove(&activation);
    }

    pub fn repaired(&mut self, name: Digest, whole: bool, effects: &mut Vec<Effect>) {
        let waiting = self.lacking.extract_if(.., |_, lacked| *lacked == name);
        effects.extend(waiting.map(|(id, _)| Effect::FilesRepaired { id, whole }));
    }
}

impl PinnedCall {
    /// If its route has files: its prefix and its settings.
    pub(super) fn files(&self) -> Option<(&str, &Arc<Files>)> {
        let call = &self.accepted.call;
        let route = match &call.kind {
            Kind::OwnFile(route) => route,
            _ => self
                .revision()
                .files_for(&call.request.target)
                .filter(|it| it.component == self.component)?,
        };
        Some((&route.prefix, route.files.as_ref()?))
    }

    fn asker(&self) -> Asker {
        match (&self.accepted.call.kind, self.component_behind_files()) {
            (Kind::OwnFile(_), _) => Asker::Component,
            (_, Some(_)) => Asker::ClientOfBoth,
            (_, None) => Asker::Client,
        }
    }

    /// The one that gets the call if its files do not have the path.
    fn component_behind_files(&self) -> Option<Digest> {
        let call = &self.accepted.call;
        let route = self.revision().route(&call.request.target).filter(|it| it.files.is_none())?;
        (!matches!(call.kind, Kind::OwnFile(_))).then_some(route.component)
    }

    /// From now on it is a call to that component, under the same generation and lease.
    pub(super) fn fall_through(&mut self) {
        self.component = self.component_behind_files().expect("its order named one");
        let (websockets, floor) = (self.revision().websockets, self.record.floor());
        socket_call::present(&mut self.accepted.call.request, None, websockets, floor)
            .expect("no call of a WebSocket goes to files");
        if !self.revision().streaming {
            let streams = &mut self.accepted.call.request.streams;
            *streams = Streams::Announced.min(*streams);
        }
    }
}

impl Cells {
    pub fn list_code(&self, in_use: &mut InUse) {
        for Admitted { pinned, .. } in self.jobs.values() {
            in_use.add(pinned.component, pinned.files().is_some());
            in_use.components.extend(pinned.revision().images.get(&pinned.component));
        }
    }

    pub fn service_running(&self, component: Digest) -> Option<&ServiceId> {
        let admitted = self.jobs.values().find(|it| it.pinned.component == component)?;
        Some(&admitted.pinned.accepted.call.service)
    }

    pub fn file_calls(&self) -> usize {
        self.files.tenants.total()
    }

    /// The call's route has files, and its lease lets it start.
    pub(super) fn serve_files(&mut self, pinned: Box<PinnedCall>, io: &mut Io) {
        let (accepted, bound) = (&pinned.accepted, io.config.bounds.calls.div_ceil(CALL_PARTS));
        if !self.files.tenants.has_room(accepted.tenant(), bound) {
            return refuse(pinned, Overload::FileCalls.into(), io);
        }
        self.files.tenants.add(accepted.tenant());
        let (host, activation) = (HostId::FILES, ActivationId(io.number()));
        let (prefix, files) = pinned.files().expect("its route has files");
        let is_escaped = accepted.call.request.target.contains('%');
        let others = pinned.revision().routes.iter().map(|route| &route.prefix);
        let others = others.filter(|other| *other != prefix && (is_escaped || other.contains('%')));
        io.effects.push(Effect::ServeFiles(Box::new(FileOrder {
            id: activation,
            service: accepted.call.service.clone(),
            generation: pinned.record.generation,
            listing: pinned.component,
            prefix_bytes: prefix.trim_end_matches('/').len(),
            other_prefixes: others.cloned().collect(),
            files: files.clone(),
            asker: pinned.asker(),
            refuse_by: io.on_machine(accepted.deadline.refuse_by()),
            response_bytes_max: pinned.response_bytes_max(),
            request: Request { body: Default::default(), ..accepted.call.request.clone() },
        })));
        let (id, deadline) = (accepted.id, accepted.deadline.at());
        let payer = pinned.payer();
        self.activations.insert(activation, (host, id, payer, accepted.call.ids));
        let stage = Stage::Running { host, activation, entered: io.now, since: io.now };
        self.jobs.insert(id, deadline, Admitted::new(pinned, stage, 0));
    }

    pub fn files_lack(&mut self, activation: ActivationId, name: Digest, io: &mut Io) {
        let Some((_, pinned)) = self.running(activation) else { return };
        io.note(Note::CodeAwaited, None);
        // A sublease outlasts a move, and no node knows the replicas of a group that is gone.
        io.signal(Signal::CodeUnusable(name, io.shard_of(&pinned.accepted.call.service)));
        self.files.lacking.insert(activation, name);
    }
}
