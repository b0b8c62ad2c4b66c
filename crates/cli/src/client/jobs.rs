//! The requests for a service's jobs.

use ::http::Method;
use serde_json::Value;
use torpor_model::call::header::IDEMPOTENCY_KEY;
use torpor_model::call::job::{Accepted, Cursor, JobId, JobPage, JobState, SendBody};
use torpor_model::{CallKey, ServiceId};

use super::{Ask, Client, HARMLESS, parse, service_path};

impl Client {
    /// Without a `key`, its attempts share a fresh one.
    pub async fn send_job(
        &self,
        service: &ServiceId,
        job: &SendBody,
        key: Option<CallKey>,
    ) -> anyhow::Result<Accepted> {
        let ask = Ask::new(Method::POST, format!("{}/jobs", service_path(service)));
        let mut ask = ask.with_body("application/json", serde_json::to_vec(job)?);
        let next_step = match key {
            Some(key) => {
                // Quoted, so that spaces at its ends and a leading quote survive.
                ask.headers.insert(IDEMPOTENCY_KEY, serde_json::to_string(&key)?.parse()?);
                HARMLESS.into()
            }
            None => {
                format!("See `torpor job list {} --tenant {}`.", service.service, service.tenant)
            }
        };
        parse(&self.send(ask.changing(next_step)).await?)
    }

    pub async fn jobs(
        &self,
        service: &ServiceId,
        (state, after): (Option<JobState>, Option<Cursor>),
        limit: usize,
    ) -> anyhow::Result<JobPage> {
        let state = state.map(|it| format!("&state={}", it.as_str())).unwrap_or_default();
        let after = after.map(|it| format!("&after={it}")).unwrap_or_default();
        self.get(format!("{}/jobs?limit={limit}{state}{after}", service_path(service))).await
    }

    pub async fn job(&self, service: &ServiceId, id: JobId) -> anyhow::Result<Value> {
        self.get(job_path(service, id)).await
    }

    pub async fn retry_job(&self, service: &ServiceId, id: JobId) -> anyhow::Result<Value> {
        let ask = Ask::new(Method::POST, job_path(service, id) + "/retry");
        let next_step =
            format!("See `torpor job show {} {id} --tenant {}`.", service.service, service.tenant);
        parse(&self.send(ask.changing(next_step)).await?)
    }

    pub async fn cancel_job(&self, service: &ServiceId, id: JobId) -> anyhow::Result<Value> {
        parse(&self.send(Ask::new(Method::DELETE, job_path(service, id)).changing(HARMLESS)).await?)
    }
}

fn job_path(service: &ServiceId, id: JobId) -> String {
    format!("{}/jobs/{id}", service_path(service))
}
