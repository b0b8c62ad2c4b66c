//! `/metrics`: one reading of every queue of the node.

use std::path::PathBuf;
use std::sync::Arc;

use http::StatusCode;
use http::header::ACCEPT;
use http::request::Parts;
use torpor_model::api::Sickness;

use super::recovery::NewestBackup;
use super::{ControlEdge, vitals};
use crate::certificates::Orderer;
use crate::driver::Inspection;
use crate::edge::{Answer, Certificates, ConnectionTable, answer_of};
use crate::links::Links;
use crate::metrics::{self, Level, Metrics};
use crate::otlp::Exporter;
use crate::responses::Room;
use crate::stored_logs::LogKeeper;

/// The parts that the control listener only reads.
pub(crate) struct Watched {
    pub calls: Arc<ConnectionTable>,
    pub control: Arc<ConnectionTable>,
    pub links: Arc<Links>,
    pub room: Room,
    pub metrics: Arc<Metrics>,
    pub calls_queued_max: usize,
    pub data: PathBuf,
    pub certificates: Arc<Certificates>,
    pub orderer: Arc<Orderer>,
    pub outbound_budgets: [(&'static str, torpor_fair::Budget); 2],
    pub exporter: Option<Arc<Exporter>>,
    pub logs: LogKeeper,
    pub newest_backup: NewestBackup,
}

impl ControlEdge {
    pub(super) async fn metrics(&self, head: &Parts) -> Answer {
        let Watched {
            calls,
            control,
            links,
            room,
            metrics,
            calls_queued_max,
            data,
            certificates,
            orderer,
            outbound_budgets,
            exporter,
            logs,
            newest_backup,
        } = &self.watched;
        self.inputs.greet_members().await;
        let Inspection { status, cluster, tables, job_backlog, mut levels, .. } =
            self.inputs.inspect().await;
        levels.extend(self.inputs.levels());
        levels.extend(calls.levels(["call_backlog", "call_connections", "call_connection_bytes"]));
        levels.extend(control.levels([
            "control_backlog",
            "control_connections",
            "control_connection_bytes",
        ]));
        levels.extend(room.levels());
        levels.extend(outbound_budgets.iter().map(|(queue, it)| Level::of(queue, it)));
        levels.extend(links.levels());
        levels.extend(certificates.stored.levels());
        levels.extend(self.code.levels());
        levels.extend(exporter.iter().flat_map(|it| it.levels()));
        levels.extend([
            Level::of("upload_bytes", &self.uploads),
            Level::of_awaited("log_lines", &self.log_lines),
            Level::new("awaiting_cell", status.queued_calls as usize, *calls_queued_max),
            Level::new("cells", status.cells.busy as usize, status.cells.total as usize),
        ]);
        let leads = status.replicas.iter().filter(|replica| replica.leads).count();
        let is_sick = |cause| u64::from(status.sick == Some(cause));
        let own = cluster.members.iter().find(|member| member.name == status.name);
        let unreached = own.map_or(0, |it| it.unreached.len());
        let readings = [
            ("ready", "1 if it serves and votes in all its groups", status.ready.into()),
            ("sick_disk", "1 if it is sick, as its disk syncs slowly", is_sick(Sickness::Disk)),
            ("sick_cpu", "1 if it is sick, as it waits for its processor", is_sick(Sickness::Cpu)),
            (
                "sick_network",
                "1 if it is sick, as its packets are late",
                is_sick(Sickness::Network),
            ),
            ("peers_unreached", "Peers that it reaches only through a third", unreached as u64),
            ("components_wanted", "Components that it lacks", status.wanted_components),
            ("components_recompiled", "Compiles for no upload here", self.code.recompiled()),
            (
                "jobs_due",
                "Jobs that wait only for their turn, in the shards that it leads",
                job_backlog.0,
            ),
            (
                "jobs_oldest_due_seconds",
                "How long the oldest of those has waited",
                job_backlog.1.as_secs(),
            ),
            ("groups_led", "Groups that it leads", leads as u64),
            ("peers_linked", "Peers with a session", links.peers_linked() as u64),
        ];
        let (data, certificates, expiry) =
            (data.clone(), certificates.clone(), orderer.first_expiry());
        let of_files = self.files.run(move || vitals::of_files(&data, &certificates, expiry)).await;
        let of_cluster = [vitals::of_cluster(&cluster), newest_backup.readings().into()].concat();
        let of_logs = exporter.iter().flat_map(|it| it.readings()).chain(logs.readings()).collect();
        let readings =
            [readings.into(), of_cluster, of_files, orderer.readings().into(), of_logs].concat();
        let accept = head.headers.get(ACCEPT).and_then(|it| it.to_str().ok()).unwrap_or_default();
        let (content_type, text) =
            metrics::negotiate(metrics.render(&tables, &levels, &readings), accept);
        answer_of(StatusCode::OK, content_type, text)
    }
}
