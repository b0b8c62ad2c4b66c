//! The services of a large catalog. Each follows from its number, so the tool keeps nothing for it.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};
use std::time::Duration;

use anyhow::Result;
use bytes::Bytes;
use futures_util::future::try_join_all;
use http::Method;
use torpor_model::api::ChangeBody;
use torpor_model::{Digest, ServiceId};

use super::{Options, Row};
use crate::clock;
use crate::component::{self, Copies};
use crate::control::{Ask, Control};
use crate::trace::Kind;

pub const TEMPLATE_RATE: &str = "imports/s, template";
pub const KIND: Kind = Kind::Echo;
/// An upload waits for its compile, and for those ahead of it.
const UPLOAD_TIMEOUT: Duration = Duration::from_secs(60);

pub struct Catalog {
    own_code_every: u32,
    services_per_tenant: u32,
    size_kb: u32,
    copies: Copies,
}

impl Catalog {
    pub fn new(&Options { own_code_every, services_per_tenant, size_kb, .. }: &Options) -> Catalog {
        Catalog { own_code_every, services_per_tenant, size_kb, copies: Copies::new(size_kb) }
    }

    pub fn id(&self, number: u32) -> ServiceId {
        let name = |text: String| text.parse().expect("it is a DNS label");
        let tenant = name(format!("t{}", number / self.services_per_tenant));
        ServiceId { tenant, service: name(format!("s{number}")) }
    }

    pub fn has_own_code(&self, number: u32) -> bool {
        number.is_multiple_of(self.own_code_every)
    }

    pub fn component(&self, number: u32, version: u64) -> (Digest, Bytes) {
        let bytes = match self.has_own_code(number) {
            true => component::synthesize(&self.id(number), KIND, version, self.size_kb),
            false => self.copies.make(&self.id(number), KIND, version),
        };
        (Digest::of(&bytes), bytes.into())
    }

    pub async fn upload(
        &self,
        control: &Control,
        number: u32,
        component: &(Digest, Bytes),
    ) -> Result<()> {
        let ask =
            Ask::about(Method::PUT, &self.id(number), &format!("/components/{}", component.0));
        let (content_type, body) = ("application/wasm", component.1.clone());
        control.require(&Ask { content_type, body, timeout: UPLOAD_TIMEOUT, ..ask }).await
    }

    /// If it is repeated after an unknown outcome, it makes two generations with the same content.
    pub async fn change(&self, control: &Control, number: u32, change: ChangeBody) -> Result<()> {
        let ask = Ask::about(Method::POST, &self.id(number), "/generations");
        control.require(&Ask { body: serde_json::to_vec(&change)?.into(), ..ask }).await
    }

    /// Makes these services and their tenants: first those that need a compile, then the others.
    pub async fn import(
        self: &Arc<Self>,
        control: Arc<Control>,
        numbers: Range<u32>,
        parallel: u32,
    ) -> Result<Vec<Row>> {
        let mut rates = Vec::new();
        for pass in [Pass::Tenants, Pass::OwnCode, Pass::Template] {
            let (began, next) = (clock::now(), Arc::new(AtomicU32::new(numbers.start)));
            let work = |_| {
                tokio::spawn(self.clone().work(control.clone(), pass, next.clone(), numbers.end))
            };
            let done =
                try_join_all((0..parallel).map(work)).await?.into_iter().sum::<Result<u32>>()?;
            let took = clock::now() - began;
            eprintln!("{pass:?}: {done} in {took:.1?}");
            rates.push(f64::from(done) / took.as_secs_f64());
        }
        control.settle().await?;
        Ok(vec![("imports/s, own code", rates[1]), (TEMPLATE_RATE, rates[2])])
    }

    async fn work(
        self: Arc<Self>,
        control: Arc<Control>,
        pass: Pass,
        next: Arc<AtomicU32>,
        end: u32,
    ) -> Result<u32> {
        let mut done = 0;
        while let Some(number) = Some(next.fetch_add(1, Ordering::Relaxed)).filter(|it| *it < end) {
            let made = match pass {
                Pass::Tenants if number.is_multiple_of(self.services_per_tenant) => {
                    let ask =
                        Ask::new(Method::PUT, format!("/v1/tenants/{}", self.id(number).tenant));
                    control.require(&Ask { body: "{}".into(), ..ask }).await
                }
                Pass::OwnCode if self.has_own_code(number) => self.deploy(&control, number).await,
                Pass::Template if !self.has_own_code(number) => self.deploy(&control, number).await,
                _ => continue,
            };
            // The other workers stop too.
            made.inspect_err(|_| next.store(end, Ordering::Relaxed))?;
            done += 1;
        }
        Ok(done)
    }

    async fn deploy(&self, control: &Control, number: u32) -> Result<()> {
        let component = self.component(number, 1);
        self.upload(control, number, &component).await?;
        let change = ChangeBody { component: Some(component.0), ..ChangeBody::default() };
        self.change(control, number, change).await
    }
}

#[derive(Clone, Copy, Debug)]
enum Pass {
    Tenants,
    OwnCode,
    Template,
}
