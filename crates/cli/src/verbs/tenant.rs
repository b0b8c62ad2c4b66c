//! `torpor tenant`. A tenant's own token is enough for `show`, `usage` and `audit`.

mod restore;

use std::str::FromStr;
use std::time::{Duration, UNIX_EPOCH};

use anyhow::Context;
use torpor_model::api::Page;
use torpor_model::limits::PAGE_ITEMS_MAX;
use torpor_model::tenant::{
    AuditEntry, KEY_VALUE_BYTES_DEFAULT, Quota, QuotaChanges, Scope, ServiceUsage, TenantState,
    TenantStatus, TenantSummary, TokenBody, TokenId, TokenSummary, Usage,
};
use torpor_model::{Code, Invalid, Name, Size, Span};

use crate::client::{Client, tenant_path};
use crate::settings::Settings;
use crate::{exit, output};

const LOOK_EVERY: Duration = Duration::from_millis(500);

#[derive(clap::Subcommand)]
pub enum Verb {
    /// Create a tenant unless it exists, and set the quotas that are given
    #[command(visible_alias = "quota")]
    Create {
        #[command(flatten)]
        tenant: Tenant,
        #[command(flatten)]
        quotas: Quotas,
    },
    /// List all tenants
    List,
    /// Show a tenant's quotas, what it holds, and its total usage
    Show(Tenant),
    /// Refuse a tenant's calls and changes, and keep all that it has. Exit 0 means that no call starts any more
    Suspend { name: Name },
    /// Serve a suspended tenant again
    Resume {
        name: Name,
        /// For a tenant that a restore has left in doubt: first erase all that the name's former owner has left
        #[arg(long)]
        new_owner: bool,
    },
    /// Erase a tenant for good, with its services, data, secrets, outcomes, logs, tokens and usage
    Delete {
        name: Name,
        /// Return once its calls are refused, and not only once its name is free
        #[arg(long)]
        no_wait: bool,
    },
    /// Bring a tenant or one of its services back from a backup, into the running cluster
    Restore(restore::Arguments),
    /// Print a new token that is good for one tenant alone. It cannot be shown again
    Token {
        #[command(flatten)]
        tenant: Tenant,
        /// What the token is for, to tell it from others in the list
        #[arg(long, default_value = "", hide_default_value = true)]
        label: String,
        /// Allow only these of read, logs, deploy, delete and data. Every token may read
        #[arg(long = "scope", value_name = "SCOPE", value_delimiter = ',')]
        scopes: Option<Vec<Scope>>,
        /// How long it is good, such as 90d [default: until it is revoked]
        #[arg(long, value_name = "SPAN")]
        expires_in: Option<Span>,
    },
    /// List a tenant's tokens by their IDs
    Tokens(Tenant),
    /// Revoke a token. Exit 0 means that no node accepts it any more
    #[command(allow_missing_positional = true)]
    Revoke {
        #[command(flatten)]
        tenant: Tenant,
        /// As `torpor tenant tokens` shows it
        id: TokenId,
    },
    /// Make a token good again that `cluster recover` has suspended, if it was never revoked
    #[command(allow_missing_positional = true)]
    Reinstate {
        #[command(flatten)]
        tenant: Tenant,
        /// As `torpor tenant tokens` shows it
        id: TokenId,
    },
    /// Show the calls, CPU, memory-time, bytes and key-value operations of each of a tenant's services
    Usage(Tenant),
    /// Show who changed what, newest first
    Audit {
        #[command(flatten)]
        tenant: Tenant,
        /// How many entries
        #[arg(long, default_value_t = 100, value_name = "N")]
        limit: usize,
    },
}

#[derive(clap::Args)]
pub struct Tenant {
    /// The tenant [default: --tenant]
    name: Option<Name>,
}

#[derive(clap::Args)]
#[command(next_help_heading = "Quotas (\"none\" lifts one, and one that is not given stays)")]
pub struct Quotas {
    /// Services that exist at once
    #[arg(long, value_name = "N", value_parser = count)]
    services: Option<Limit>,
    /// The components of all current generations, and all key-value data
    #[arg(long, value_name = "SIZE", value_parser = size)]
    storage: Option<Limit>,
    /// The key-value data of each service, in place of 256MiB
    #[arg(long, value_name = "SIZE", value_parser = size)]
    key_value: Option<Limit>,
    /// Deploys, of which a minute's may come at once
    #[arg(long, value_name = "N", value_parser = count)]
    deploys_per_minute: Option<Limit>,
    /// Calls that run or wait at once, in the whole cluster
    #[arg(long, value_name = "N", value_parser = count)]
    concurrent_calls: Option<Limit>,
    /// Calls that start in a second, in the whole cluster
    #[arg(long, value_name = "N", value_parser = count)]
    calls_per_second: Option<Limit>,
    /// Milliseconds of CPU in a second, in the whole cluster: 1000 is one core
    #[arg(long, value_name = "N", value_parser = count)]
    cpu_ms_per_second: Option<Limit>,
    /// WebSockets and event streams that are held at once, in the whole cluster
    #[arg(long, value_name = "N", value_parser = count)]
    connections: Option<Limit>,
    /// Published messages in a second, each times its subscribers
    #[arg(long, value_name = "N", value_parser = count)]
    deliveries_per_second: Option<Limit>,
    /// The highest `limits.memory` of a new revision
    #[arg(long, value_name = "SIZE", value_parser = size)]
    max_memory: Option<Limit>,
    /// The highest `limits.timeout` of a new revision
    #[arg(long, value_name = "SPAN", value_parser = span)]
    max_timeout: Option<Limit>,
    /// The highest `limits.cpu` of a new revision
    #[arg(long, value_name = "SPAN", value_parser = span)]
    max_cpu: Option<Limit>,
    /// The highest `limits.key_retention` of a new revision
    #[arg(long, value_name = "SPAN", value_parser = span)]
    max_key_retention: Option<Limit>,
}

#[derive(Clone)]
struct Limit(Option<u64>);

fn limit<T: FromStr>(text: &str, number: fn(T) -> u64) -> Result<Limit, T::Err> {
    Ok(Limit((!text.eq_ignore_ascii_case("none")).then(|| text.parse().map(number)).transpose()?))
}

fn count(text: &str) -> Result<Limit, std::num::ParseIntError> {
    limit(text, |count| count)
}

fn size(text: &str) -> Result<Limit, Invalid> {
    limit(text, |Size(bytes)| bytes)
}

fn span(text: &str) -> Result<Limit, Invalid> {
    limit(text, |Span(span)| span.as_millis() as u64)
}

impl Quotas {
    fn changes(self) -> QuotaChanges {
        let given = [
            (Quota::Services, self.services),
            (Quota::StorageBytes, self.storage),
            (Quota::KeyValueBytes, self.key_value),
            (Quota::DeploysPerMinute, self.deploys_per_minute),
            (Quota::ConcurrentCalls, self.concurrent_calls),
            (Quota::CallsPerSecond, self.calls_per_second),
            (Quota::CpuMsPerSecond, self.cpu_ms_per_second),
            (Quota::Connections, self.connections),
            (Quota::DeliveriesPerSecond, self.deliveries_per_second),
            (Quota::MaxMemoryBytes, self.max_memory),
            (Quota::MaxTimeoutMs, self.max_timeout),
            (Quota::MaxCpuMs, self.max_cpu),
            (Quota::MaxKeyRetentionMs, self.max_key_retention),
        ];
        given.into_iter().filter_map(|(quota, limit)| Some((quota, limit?.0))).collect()
    }
}

pub async fn run(verb: Verb, settings: &Settings) -> anyhow::Result<()> {
    let client = &settings.client()?;
    let named = |tenant: Tenant| tenant.name.unwrap_or_else(|| settings.tenant.clone());
    match verb {
        Verb::Create { tenant, quotas } => create(&named(tenant), quotas, client, settings).await,
        Verb::List => {
            let tenants: Vec<TenantSummary> = client.list("/v1/tenants".into()).await?;
            let rows = tenants.iter().map(|it| match it.in_doubt {
                true => [format!("{} (suspended, as it may have been deleted)", it.tenant)],
                false => [it.tenant.to_string()],
            });
            output::result(settings.json, &tenants, output::table(["TENANT"], rows))
        }
        Verb::Show(tenant) => {
            let status: TenantStatus = client.get(tenant_path(&named(tenant))).await?;
            output::result(settings.json, &status, describe(&status))
        }
        Verb::Suspend { name } => order(&name, TenantState::Suspended, client, settings).await,
        Verb::Resume { name, new_owner: true } => {
            client.resume_new_owner(&name).await?;
            let value = serde_json::json!({"tenant": name, "state": TenantState::Active});
            let text = format_args!("tenant {name} is active, and its former owner is erased");
            output::result(settings.json, &value, text)
        }
        Verb::Resume { name, .. } => order(&name, TenantState::Active, client, settings).await,
        Verb::Delete { name, no_wait: true } => {
            order(&name, TenantState::Deleting, client, settings).await
        }
        Verb::Delete { name, .. } => delete(&name, client, settings).await,
        Verb::Token { tenant, label, scopes, expires_in } => {
            let asked =
                TokenBody { label, scopes: scopes.map(<_>::from_iter), expires_in, secret: None };
            let value = client.add_token(&named(tenant), asked).await?;
            let token = value["token"].as_str().context("the server's answer holds no token")?;
            output::result(settings.json, &value, token)
        }
        Verb::Restore(arguments) => restore::run(arguments, client, settings).await,
        Verb::Tokens(tenant) => tokens(&named(tenant), client, settings).await,
        Verb::Revoke { tenant, id } => {
            client.revoke_token(&named(tenant), id).await?;
            output::result(
                settings.json,
                &serde_json::json!({"id": id}),
                format_args!("{id} revoked"),
            )
        }
        Verb::Reinstate { tenant, id } => {
            client.reinstate_token(&named(tenant), id).await?;
            output::result(
                settings.json,
                &serde_json::json!({"id": id}),
                format_args!("{id} is good"),
            )
        }
        Verb::Usage(tenant) => usage(&named(tenant), client, settings).await,
        Verb::Audit { tenant, limit } => audit(&named(tenant), limit, client, settings).await,
    }
}

async fn create(
    tenant: &Name,
    quotas: Quotas,
    client: &Client,
    settings: &Settings,
) -> anyhow::Result<()> {
    let changes = quotas.changes();
    let created = client.put_tenant(tenant, &changes).await?;
    let done = match (created, changes.is_empty()) {
        (true, _) => "created",
        (false, true) => "already exists",
        (false, false) => "has its new quotas",
    };
    let value = serde_json::json!({"tenant": tenant, "created": created});
    output::result(settings.json, &value, format_args!("tenant {tenant} {done}"))
}

async fn order(
    tenant: &Name,
    state: TenantState,
    client: &Client,
    settings: &Settings,
) -> anyhow::Result<()> {
    client.order_tenant(tenant, state).await?;
    let value = serde_json::json!({"tenant": tenant, "state": state});
    output::result(settings.json, &value, format_args!("tenant {tenant} is {}", state.describe()))
}

async fn delete(tenant: &Name, client: &Client, settings: &Settings) -> anyhow::Result<()> {
    client.order_tenant(tenant, TenantState::Deleting).await?;
    exit::took_effect(format_args!("The deletion goes on: see `torpor tenant show {tenant}`."));
    output::progress("Its calls are refused. Erasing it goes on even if you interrupt this.");
    loop {
        tokio::time::sleep(LOOK_EVERY).await;
        match client.get::<TenantStatus>(tenant_path(tenant)).await {
            Ok(status) if status.state == TenantState::Deleting => {}
            Err(error) if !exit::is(&error, Code::NotFound) => return Err(error),
            _ => break,
        }
    }
    let value = serde_json::json!({"tenant": tenant, "state": "deleted"});
    output::result(settings.json, &value, format_args!("tenant {tenant} is deleted"))
}

fn describe(
    TenantStatus { tenant, ownership, state, quotas, holdings, usage }: &TenantStatus,
) -> String {
    let count: fn(u64) -> String = |count| count.to_string();
    let size: fn(u64) -> String = |bytes| Size(bytes).to_string();
    let rows = [
        (Quota::Services, count, Some(holdings.services), None),
        (Quota::StorageBytes, size, Some(holdings.storage_bytes), None),
        (Quota::KeyValueBytes, size, None, Some(KEY_VALUE_BYTES_DEFAULT)),
        (Quota::DeploysPerMinute, count, None, None),
        (Quota::ConcurrentCalls, count, None, None),
        (Quota::CallsPerSecond, count, None, None),
        (Quota::CpuMsPerSecond, count, None, None),
        (Quota::Connections, count, None, None),
        (Quota::DeliveriesPerSecond, count, None, None),
        (Quota::MaxMemoryBytes, size, None, None),
        (Quota::MaxTimeoutMs, count, None, None),
        (Quota::MaxCpuMs, count, None, None),
        (Quota::MaxKeyRetentionMs, count, None, None),
    ];
    let rows = rows.into_iter().map(|(quota, show, held, default)| {
        let limit = quotas.get(&quota).copied().or(default).map_or("none".into(), show);
        [quota.as_str().into(), limit, held.map(show).unwrap_or_default()]
    });
    let [calls, cpu, memory, received, sent, operations, held, deliveries] = figures(usage);
    let quotas = output::table(["QUOTA", "LIMIT", "HELD"], rows);
    let state = match ownership {
        0 => state.describe().into(),
        _ => {
            format!("{}, as {tenant}@{ownership}: its name had an earlier owner", state.describe())
        }
    };
    format!(
        "{tenant} is {state}\n{quotas}\nused so far: {calls} calls, {cpu} s of CPU, {memory} MiB-s of memory, \
         {received} bytes in, {sent} bytes out, {operations} key-value operations, \
         {held} s of held connections, {deliveries} deliveries"
    )
}

pub(super) const USAGE_HEADING: [&str; 8] = [
    "CALLS",
    "CPU (s)",
    "MEMORY (MiB-s)",
    "BYTES IN",
    "BYTES OUT",
    "KEY-VALUE",
    "HELD (s)",
    "DELIVERIES",
];

pub(super) fn figures(usage: &Usage) -> [String; 8] {
    let seconds = |micros| format!("{:.3}", Duration::from_micros(micros).as_secs_f64());
    let [calls, received, sent, operations] =
        [usage.calls, usage.request_bytes, usage.response_bytes, usage.key_value_operations]
            .map(|it| it.to_string());
    let [cpu, memory] = [usage.cpu_us, usage.memory_mib_us].map(seconds);
    let [held, deliveries] =
        [usage.connection_ms / 1000, usage.deliveries].map(|it| it.to_string());
    [calls, cpu, memory, received, sent, operations, held, deliveries]
}

async fn tokens(tenant: &Name, client: &Client, settings: &Settings) -> anyhow::Result<()> {
    let tokens: Vec<TokenSummary> = client.list(format!("{}/tokens", tenant_path(tenant))).await?;
    let rows = tokens.iter().map(|it| {
        let [created, expires] = [it.created_unix_ms, it.expires_unix_ms]
            .map(|it| it.map(output::time).unwrap_or_default());
        let state = match it.expires_unix_ms.map(Duration::from_millis) {
            Some(end) if UNIX_EPOCH.elapsed().is_ok_and(|now| now >= end) => "expired",
            _ if it.suspended => "suspended",
            _ => "good",
        };
        let scopes = it
            .scopes
            .as_ref()
            .map_or(vec!["all"], |all| all.iter().map(|it| it.as_str()).collect());
        [it.id.to_string(), created, state.into(), it.label.clone(), scopes.join(","), expires]
    });
    output::result(
        settings.json,
        &tokens,
        output::table(["ID", "CREATED", "STATE", "LABEL", "SCOPES", "EXPIRES"], rows),
    )
}

async fn usage(tenant: &Name, client: &Client, settings: &Settings) -> anyhow::Result<()> {
    let services: Vec<ServiceUsage> = client.list(format!("{}/usage", tenant_path(tenant))).await?;
    let rows = services.iter().map(|ServiceUsage { service, usage }| {
        let [a, b, c, d, e, f, g, h] = figures(usage);
        [service.to_string(), a, b, c, d, e, f, g, h]
    });
    let [a, b, c, d, e, f, g, h] = USAGE_HEADING;
    let table = output::table(["SERVICE", a, b, c, d, e, f, g, h], rows);
    output::result(settings.json, &services, table)
}

async fn audit(
    tenant: &Name,
    limit: usize,
    client: &Client,
    settings: &Settings,
) -> anyhow::Result<()> {
    let (mut entries, mut next) = (Vec::<AuditEntry>::new(), Some(String::new()));
    while let Some(after) = next.filter(|_| entries.len() < limit) {
        let (wanted, after) =
            ((limit - entries.len()).min(PAGE_ITEMS_MAX), crate::client::escape(&after));
        let path = format!("{}/audit?limit={wanted}&after={after}", tenant_path(tenant));
        let page: Page<AuditEntry> = client.get(path).await?;
        next = page.next.filter(|_| !page.items.is_empty());
        entries.extend(page.items);
    }
    let rows = entries.iter().map(|entry| {
        let action = serde_json::json!(entry.action);
        [
            output::time(entry.unix_ms),
            entry.token.map_or("operator".into(), |id| id.to_string()),
            action.as_str().unwrap_or_default().into(),
            entry.service.as_ref().map(Name::to_string).unwrap_or_default(),
            entry.generation.map(|it| it.to_string()).unwrap_or_default(),
            entry.detail.clone(),
        ]
    });
    let table = output::table(["TIME", "BY", "ACTION", "SERVICE", "GENERATION", "DETAIL"], rows);
    output::result(settings.json, &entries, table)
}
