//! `torpor schedules`.

use std::fmt;

use torpor_model::schedule::{Firing, MissCause, Missed, ScheduleEvent, ScheduleStatus};
use torpor_model::{Schedule, ServiceId};

use crate::client::service_path;
use crate::output::{self, time};
use crate::settings::Settings;

pub type Arguments = crate::settings::Service;

pub async fn run(arguments: Arguments, settings: &Settings) -> anyhow::Result<()> {
    let id = arguments.id(settings)?;
    let path = format!("{}/schedules", service_path(&id));
    let statuses: Vec<ScheduleStatus> = settings.client()?.list(path).await?;
    output::result(settings.json, &statuses, fmt::from_fn(|f| describe(f, &id, &statuses)))
}

pub fn summary(Schedule { cron, path, jitter, grace, attempts }: &Schedule) -> String {
    let attempts = if *attempts > 1 { format!(", attempts {attempts}") } else { String::new() };
    format!("\"{cron}\" {path}, jitter {jitter}, grace {grace}{attempts}")
}

fn describe(f: &mut fmt::Formatter, id: &ServiceId, statuses: &[ScheduleStatus]) -> fmt::Result {
    if statuses.is_empty() {
        return writeln!(f, "{id} has no schedules");
    }
    for status in statuses {
        let ScheduleStatus { since, fired, missed, .. } = status;
        writeln!(f, "{}", summary(&status.schedule))?;
        let next = time(status.next_tick_unix_ms);
        writeln!(
            f,
            "next tick {next}; {fired} fired and {missed} missed since generation {since}"
        )?;
        if !status.recent.is_empty() {
            let heading = ["TICK", "OUTCOME", "GENERATION", "LATE", "RUN", "DETAIL"];
            write!(f, "{}", output::table(heading, status.recent.iter().map(row)))?;
        }
        writeln!(f)?;
    }
    Ok(())
}

fn row(event: &ScheduleEvent) -> [String; 6] {
    let (unix_ms, what, detail) = match *event {
        ScheduleEvent::Fired(ref firing) => return firing_row(firing),
        ScheduleEvent::Missed(Missed { count, first_unix_ms, last_unix_ms, cause }) => {
            let why = match cause {
                MissCause::TooLate => "their grace ran out",
                MissCause::ClockSetBack => "the clock had passed them before",
                MissCause::Restored => "they came before a restore or a recovery",
            };
            (
                first_unix_ms,
                format!("missed {count}"),
                format!("up to {}: {why}", time(last_unix_ms)),
            )
        }
        ScheduleEvent::Rewound { to_unix_ms } => {
            (to_unix_ms, "rewound".into(), "the cluster's clock was set back to this time".into())
        }
    };
    [time(unix_ms), what, String::new(), String::new(), String::new(), detail]
}

fn firing_row(firing: &Firing) -> [String; 6] {
    let ms = |us: u64| format!("{:.1}ms", us as f64 / 1000.0);
    let problem = firing.problem.as_ref().map(|problem| problem.to_string().replace('\n', " "));
    let refusals = (firing.refusals > 0).then(|| format!("attempt {}", firing.refusals + 1));
    [
        time(firing.tick_unix_ms),
        format!("{} {}", firing.outcome.as_str(), firing.status),
        firing.generation.map(|generation| generation.to_string()).unwrap_or_default(),
        firing.timing.map(|timing| ms(timing.late_us)).unwrap_or_default(),
        firing.timing.map(|timing| ms(timing.run_us)).unwrap_or_default(),
        refusals.into_iter().chain(problem).collect::<Vec<_>>().join(": "),
    ]
}
