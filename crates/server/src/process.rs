//! A node's process: it starts every thread and child once, and ends at the first broken invariant.
//!
//! Calls, heartbeats, the other peer traffic and the control API each have their own runtime, so
//! that no amount of one keeps another from a thread.

use std::path::Path;
use std::sync::Arc;

use anyhow::Context;
use tokio::runtime::{Builder, Runtime};
use tokio::sync::Notify;
use torpor_cell::{ChildCommand, Compiler, CompilerConfig, Heap, Hosts, HostsConfig};
use torpor_core::config::Config;
use torpor_fair::Budget;
use torpor_model::secret::SecretKey;
use torpor_state::Incarnation;
use torpor_state::planted::Planted;
use torpor_store::{Condition, OpenError, Opened};

use crate::certificates::Orderer;
use crate::code::{CodeFiles, CodeService, Compiles, ReadAhead, learning};
use crate::driver::disk::{self, DiskThreads};
use crate::driver::{self, Inputs, Outputs};
use crate::edge::{
    AwaitedBodies, CallEdge, Caller, Certificates, ControlEdge, Debts, Health, Holding,
    LOG_LINES_MAX, Listener, OwnRows, Proxies, Stored, Timeouts, Watched,
};
use crate::links::{self, Links};
use crate::metrics::Metrics;
use crate::names::Names;
use crate::otlp::{Exporter, Paths};
use crate::outbound::Outbound;
use crate::pool::Pool;
use crate::proofs::Proofs;
use crate::recorder::Recorder;
use crate::responses::Room;
use crate::setup::config::NodeConfig;
use crate::setup::credentials::Credentials;
use crate::setup::notices::NoticeBoard;
use crate::setup::sizing::{Machine, Sizing};
use crate::setup::{secret_key, token};
use crate::sockets::HeldSockets;
use crate::stop::{self, Killable, Serving, Signals};
use crate::stored_logs::{self, LogKeeper};
use crate::upgrade::{Follower, Found, Places, Sockets};
use crate::workers::Workers;
use crate::{log, net};

/// Runs a node until SIGTERM or SIGINT, or until another program takes over. Call it inside [`crate::logged`]. It
/// starts the current executable as `internal cell-host` and `internal compiler`.
pub fn run(file: &Path) -> anyhow::Result<()> {
    let inherited = Sockets::inherited().context("cannot take over the last program's sockets")?;
    let killable = (!inherited.are_any()).then(Killable::new).transpose()?;
    let places = Places::of(file);
    places.iter().try_for_each(Places::give_way)?;
    let (config, places) = (NodeConfig::load(file)?, places?);
    match start(config, (&places, inherited, killable))? {
        Some((program, sockets)) => sockets.hand_over(&places, &program),
        None => Ok(()),
    }
}

/// The program that is to take over, and what it gets.
type Successor = Option<(Found, Sockets)>;
type Inheritance<'a> = (&'a Places, Sockets, Option<Killable>);

pub(crate) fn check_machine(config: &NodeConfig) -> anyhow::Result<()> {
    anyhow::ensure!(
        config.unconfined || torpor_cell::sandbox::has_landlock(),
        "this kernel has no Landlock, which keeps guests' processes from the node's keys and data. To run \
         without it, set `unconfined = true` in the node's file, or give `torpor up` or `torpor dev` --unconfined"
    );
    config.cpu_baseline.unwrap_or_default().choose().context("cpu_baseline")
}

fn start(config: NodeConfig, inheritance: Inheritance) -> anyhow::Result<Successor> {
    torpor_cell::ask_for_slices(torpor_cell::Role::Front);
    log::name_node(config.name.as_str());
    check_machine(&config)?;
    crate::backup::refuse_unrestored(&config.data)?;
    let credentials = Credentials::load(&config.credentials, &config.name)?;
    let files = Arc::new(CodeFiles::new(&config.data));
    let machine = Machine::measure()?;
    let memory = machine.memory(config.cores, config.memory)?;
    // Also while it starts. Reading the store frees much, and each thread's first small blocks would keep that resident.
    Heap::keep_nothing_freed();
    if !memory.is_tight() {
        std::thread::Builder::new().name("purge".into()).spawn(|| {
            std::thread::sleep(Heap::PURGE_INTERVAL);
            Heap::defer_purges();
            loop {
                std::thread::sleep(Heap::PURGE_INTERVAL);
                Heap::purge();
            }
        })?;
    }
    let opened =
        disk::open_store(&config, &credentials.charter, credentials.node, files.clone(), memory);
    if let Err(error) = &opened
        && let Some(OpenError::Newer { format, .. }) = error.downcast_ref()
    {
        inheritance.0.give_way_for(*format)?;
    }
    let opened = opened?;
    // Not earlier: the store survives panics that come from opening a damaged file.
    abort_on_panic();
    match &opened.condition {
        Condition::Intact | Condition::Unwitnessed => {
            tracing::info!(event = "StoreOpened", "{}", opened.condition)
        }
        _ => tracing::warn!(event = "StoreDoubted", "{}", opened.condition),
    }
    credentials.keyring.keep_records(&config.data, &config.witness);
    let map = opened.recovered.map.as_ref().unwrap_or(&credentials.charter.map);
    // No error: the member may have joined while this node was down, or before its disk was lost.
    let is_known = |name: &torpor_model::Name| {
        map.members.iter().chain(&map.removed).any(|it| it.name == *name)
    };
    for name in config.peers.keys().filter(|name| !is_known(name)) {
        tracing::warn!(event = "PeerUnknown", peer = %name, "[peers] names no known member");
    }
    let peer_sockets = links::sockets_max(map.members.len());
    let sizing = machine.size(memory, config.cells, peer_sockets)?;
    serve(config, credentials, sizing, opened, files, inheritance)
}

fn serve(
    config: NodeConfig,
    credentials: Credentials,
    sizing: Sizing,
    opened: Opened,
    files: Arc<CodeFiles>,
    (places, inherited, killable): Inheritance,
) -> anyhow::Result<Successor> {
    let (workers, call_threads) = Workers::start(sizing.call_threads, sizing.main_call_threads)?;
    let accepting = runtime("accept", 1)?;
    let peers = runtime("links", sizing.link_threads)?;
    let heartbeats = runtime("heartbeats", 1)?;
    let control = runtime("control", 1)?;
    let mut sockets = Sockets::default();
    let mut bind = |setting, address| sockets.bind(&inherited, setting, address);
    let call_socket = bind("calls_listen", &config.calls_listen)?;
    let peer_listener = inside(&peers, || net::listen(bind("peer_listen", &config.peer_listen)?))?;
    let control_socket = bind("control_listen", &config.control_listen)?;
    let mut signals = inside(&control, Signals::listen)?;
    drop(killable);

    let secret_key = secret_key::load(&config.credentials)?;
    let core_config = core_config(&config, &credentials, sizing, secret_key.clone());
    let calls_queued_max = core_config.bounds.queue_calls;
    let (node, keyring) = (credentials.node, credentials.keyring.clone());
    let metrics = Arc::new(Metrics::new());
    let (compiles, room) = (start_compilers(sizing)?, Room::new(sizing.body_bytes, sizing.seats));
    let (inputs, inbox) =
        driver::inputs(&core_config.bounds, sizing.call_threads, &room, sizing.memory.from_peers);
    let (host_events, host_lives) = tokio::sync::mpsc::channel(sizing.hosts.into());
    let hosts = Hosts::start(hosts_config(sizing, &files), host_events)?;
    learning::start(Arc::downgrade(&files), hosts.take_missed())?;
    let read_ahead = ReadAhead::start(files.dir())?;
    let code = Arc::new(
        CodeService::new(
            credentials.node,
            files,
            compiles,
            sizing.memory.code_in_passing / 2,
            control.handle(),
        )?
        .with_secret_key(secret_key.clone()),
    );
    control.spawn(code.clone().watch(inputs.clone()));
    NoticeBoard::set_room_aside(&config.data);
    let notices = NoticeBoard::open(keyring.clone(), &[&config.credentials, &config.data]);
    let map = opened.recovered.map.clone().unwrap_or_else(|| credentials.charter.map.clone());
    let links = inside(&peers, || {
        let (inputs, code, heartbeats) =
            (inputs.clone(), code.clone(), heartbeats.handle().clone());
        Links::start(
            (credentials, notices, map),
            &config.peers,
            peer_listener,
            inputs,
            code,
            (heartbeats, workers.without_spares()),
            sizing.memory.to_peers,
        )
    })?;
    links.orders.learn(places.kept_order());
    // A process that only changes its program has been inquiring all along, and its clients wait.
    let has_taken_over = inherited.are_any();
    let is_unheard = !has_taken_over && peers.block_on(links.inquire_at_start());
    let store = Arc::new(opened.store);
    let disk = DiskThreads::start(store.clone(), sizing.store_readers, &inputs)?;
    let follower = Follower {
        places: places.clone(),
        links: links.clone(),
        inputs: inputs.clone(),
        files: Pool::start("upgrade-files", 1)?,
    };
    let paths = Paths::new(inputs.clone(), secret_key.clone(), control.handle().clone());
    let logs = stored_logs::Setup {
        data: &config.data,
        config: config.logs,
        key: secret_key.clone(),
        past: match opened.condition {
            Condition::Intact | Condition::Unwitnessed => stored_logs::Past::Kept,
            Condition::Fresh if is_unheard => stored_logs::Past::None,
            _ => stored_logs::Past::Lost,
        },
        buffer_bytes: sizing.memory.caches / 4,
    };
    let logs = LogKeeper::start(logs, inputs.clone())?;
    let recorder = start_recorder(&config, sizing, inputs.clone(), paths, logs)?;
    let outbound = Outbound::start(&config.outbound, sizing, inputs.clone())?;
    let outbound_budgets = outbound.budgets();
    let held_sockets = HeldSockets::start(&workers, inputs.clone(), room.bodies.clone());
    let (awaited, debts) = (Arc::<AwaitedBodies>::default(), Arc::<Debts>::default());
    let removal = Arc::<Notify>::default();
    let outputs = Outputs {
        removal: removal.clone(),
        awaited: awaited.clone(),
        debts: debts.clone(),
        sockets: held_sockets.clone(),
        recorder: recorder.clone(),
        links: links.clone(),
        disk,
        hosts,
        outbound,
        room: room.clone(),
        code: code.clone(),
        read_ahead,
        metrics: metrics.clone(),
    };
    let (state, queues) = ((core_config, opened.recovered), (inputs.clone(), inbox));
    let core = driver::start(state, queues, host_lives, outputs, &workers)?;

    let names = Names::new(inputs.clone());
    control.spawn(names.clone().forget_old());
    let orderer = Orderer::new(inputs.clone(), secret_key.clone());
    if config.drill {
        tracing::warn!(
            event = "Drill",
            "this node fires no schedule, starts no job and orders no certificate"
        );
    } else {
        control.spawn(orderer.clone().run());
    }
    let caller = Caller {
        domain: config.domain.clone(),
        names: names.clone(),
        inputs: inputs.clone(),
        room: room.clone(),
        metrics: metrics.clone(),
        recorder: recorder.clone(),
    };
    let holding = Holding::new(held_sockets, caller, debts);
    let call_edge = CallEdge {
        holding: holding.clone(),
        names: names.clone(),
        awaited,
        cluster: keyring.cluster.clone(),
        recorder: recorder.clone(),
        domain: config.domain.clone(),
        inputs: inputs.clone(),
        room: room.clone(),
        metrics: metrics.clone(),
    };
    let stored =
        Stored::new(names.clone(), inputs.clone(), secret_key.clone(), sizing.memory.certificates);
    let certificates = Certificates::open(&config, keyring.clone(), stored, sizing.call_threads)?;
    let proxies = Proxies::new(&config.trusted_proxies);
    let listener = |socket, bound| {
        let listener = Listener::new(socket, bound)?;
        anyhow::Ok(listener.with_tls(&certificates).behind(proxies.clone()))
    };
    let call_listener = inside(&accepting, || net::listen(call_socket))?;
    let control_listener = inside(&control, || net::listen(control_socket))?;
    let calls_port = call_listener.local_addr()?.port();
    let health = Health { name: config.name.clone(), calls_port, domain: config.domain.clone() };
    let call_listener = listener(call_listener, sizing.call_connections)?;
    let control_listener = listener(control_listener, sizing.control_connections)?;
    control.spawn(holding.drain_with(call_listener.connection_table()));
    control.spawn(stop::dismiss_clients(
        removal,
        stop::notice(&config),
        call_listener.connection_table(),
    ));
    let watched = Watched {
        calls: call_listener.connection_table(),
        control: control_listener.connection_table(),
        links,
        room,
        metrics,
        calls_queued_max,
        outbound_budgets,
        data: config.data.clone(),
        certificates,
        orderer,
        exporter: recorder.exporter.clone(),
        logs: recorder.logs.clone(),
        newest_backup: Default::default(),
    };
    let uploads = Budget::new(sizing.memory.uploads);
    let control_edge = ControlEdge {
        proofs: Proofs::new(config.dns_server),
        keyring,
        files: Pool::start("control-files", 1)?,
        without_tls: config.control_without_tls,
        is_drill: config.drill,
        secret_key,
        health,
        inputs: inputs.clone(),
        code,
        uploads,
        log_lines: Budget::new(LOG_LINES_MAX),
        watched,
    };
    let (control_workers, control_thread) =
        Workers::start_for_control(sizing.control_connections.connections)?;
    let call_edge = Arc::new(call_edge);
    if has_taken_over {
        let (map, thread) = (follower.links.map(), Pool::start("lobby-reads", 1)?);
        let rows = Some(OwnRows { node, map, store, thread });
        inherited.timeouts.read_from(call_edge.clone(), accepting.handle().clone(), rows);
        control.block_on(follower.resume());
    }
    let [callers, operators] = inherited.into_connections();
    let timeouts = Timeouts::default();
    timeouts.read_from(call_edge.clone(), accepting.handle().clone(), None);
    let listeners = [
        Serving(
            call_listener.connection_table(),
            accepting.spawn(call_listener.inheriting(callers).serve_shared(call_edge, workers)),
        ),
        Serving(
            control_listener.connection_table(),
            control
                .spawn(control_listener.inheriting(operators).serve(control_edge, control_workers)),
        ),
    ];
    announce(&config, sizing);

    let successor = control.block_on(async {
        tokio::select! {
            () = signals.next() => {
                drop(sockets);
                stop::gently(signals, &config, &inputs, listeners).await;
                None
            }
            program = follower.until_switch() => {
                follower.pause(listeners, timeouts, &mut sockets).await;
                Some((program, sockets))
            }
            // This thread has read the store, and others free that bit by bit.
            never = Heap::keep_tidy() => match never {},
        }
    });
    // In a switch, clients wait for the next program.
    if successor.is_none() {
        recorder.finish_export();
    }
    drop((accepting, call_threads, control_thread, control, peers, heartbeats));
    core.stop().into_iter().for_each(|it| recorder.logs.add_output(&it));
    recorder.finish();
    Ok(successor)
}

fn core_config(
    config: &NodeConfig,
    credentials: &Credentials,
    sizing: Sizing,
    secret_key: Option<SecretKey>,
) -> Config {
    let mut bounds = sizing.bounds();
    bounds.replace_after = config.replace_after.map_or(bounds.replace_after, |span| span.0);
    bounds.removal_notice = stop::notice(config) + stop::CONNECTIONS_END_WITHIN;
    bounds.stream_time = config.stream_time.map_or(bounds.stream_time, |span| span.0);
    bounds.collection = config.collection.resolve().expect("the file was validated");
    Config {
        node: credentials.node,
        incarnation: Incarnation(u64::from_le_bytes(token::random())),
        engine: torpor_cell::artifact::fingerprint(),
        program: crate::upgrade::this_program(),
        map: credentials.charter.map.clone(),
        bounds,
        planted: Planted::default(),
        trust_clock: config.trust_clock,
        is_drill: config.drill,
        secret_key,
        domain: config.domain.clone(),
    }
}

/// Export takes half of the memory for records.
fn start_recorder(
    config: &NodeConfig,
    sizing: Sizing,
    inputs: Inputs,
    paths: Paths,
    logs: LogKeeper,
) -> anyhow::Result<Recorder> {
    let bytes = sizing.memory.records / if config.otlp.is_some() { 2 } else { 1 };
    let exporter = config.otlp.as_ref().map(|it| Exporter::start(it, &config.name, bytes, paths));
    let history =
        torpor_core::telemetry::calls::History::new(config.name.clone(), torpor_cell::now(), bytes);
    Ok(Recorder::start(sizing.call_threads, history, exporter.transpose()?, logs, inputs)?)
}

fn child(role: &str) -> ChildCommand {
    ChildCommand::of_this_program(["internal", role])
}

pub(crate) fn start_compilers(sizing: Sizing) -> anyhow::Result<Compiles> {
    let config = CompilerConfig::new(child("compiler"), sizing.compiles.processes);
    Ok(Compiles::new(Compiler::start(config)?, sizing.compiles, sizing.memory.code_in_passing / 2))
}

fn hosts_config(sizing: Sizing, files: &CodeFiles) -> HostsConfig {
    let dir = files.dir().to_owned();
    let config = HostsConfig::new(child("cell-host"), sizing.hosts, sizing.cells_per_host(), dir);
    HostsConfig {
        narrow_cells: sizing.narrow_cells_per_host,
        cache_bytes_max: sizing.code_cache_bytes_per_host as u64,
        memory_bytes_max: sizing.guest_bytes_per_host as u64,
        is_frugal: sizing.memory.is_tight(),
        polling_threads: sizing.call_threads,
        ..config
    }
}

fn announce(config: &NodeConfig, sizing: Sizing) {
    let NodeConfig { calls_listen, control_listen, peer_listen, .. } = config;
    let version = env!("CARGO_PKG_VERSION");
    tracing::info!(
        event = "Started",
        version,
        calls_listen,
        control_listen,
        peer_listen,
        "started"
    );
    tracing::info!(
        event = "Sized",
        memory_mib = sizing.memory.total >> 20,
        cell_hosts = sizing.hosts,
        cells_per_host = sizing.cells_per_host(),
        code_cache_mib_per_host = sizing.code_cache_bytes_per_host >> 20,
        guest_mib_per_host = sizing.guest_bytes_per_host >> 20,
        compilers = sizing.compiles.processes,
        compile_mib = sizing.compiles.common_bytes >> 20,
        call_threads = sizing.call_threads,
        call_connections = sizing.call_connections.connections,
        client_mib = sizing.memory.clients >> 20,
        body_mib = sizing.body_bytes >> 20,
        upload_mib = sizing.memory.uploads >> 20,
        "sized itself"
    );
}

fn runtime(name: &str, threads: usize) -> std::io::Result<Runtime> {
    Builder::new_multi_thread()
        .worker_threads(threads)
        .thread_name(name)
        .on_thread_start(Heap::enable_thread_cache)
        .on_thread_park(Heap::tidy_now_and_then)
        .enable_all()
        .build()
        .inspect(|runtime| drop(runtime.spawn(Heap::keep_tidy())))
}

fn inside<T>(runtime: &Runtime, work: impl FnOnce() -> T) -> T {
    let _context = runtime.enter();
    work()
}

/// Tokio would catch a task's panic, and the node would limp on without that task.
fn abort_on_panic() {
    let report = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        report(panic);
        tracing::error!(event = "InvariantBroken", "the node stops: this is a bug in Torpor");
        log::flush();
        std::process::abort();
    }));
}
