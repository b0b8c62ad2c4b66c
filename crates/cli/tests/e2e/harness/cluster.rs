//! A cluster under `torpor up`, in a temporary folder that is also every command's working one.

use std::fs::{self, File};
use std::io::Write;
use std::net::TcpStream;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::{Condvar, Mutex};

use tempfile::TempDir;
use torpor_model::cluster_file::ClusterFile;

use super::process::{self, Owned, Signal};
use super::{Ask, LONG_SLEEP, Ran, files_under, repo, run, torpor, wait_until};

const LOG_TAIL_LINES: usize = 25;

static RUNNING_NODES: Mutex<usize> = Mutex::new(0);
static NODES_ENDED: Condvar = Condvar::new();

/// The right to run some nodes: one per core, or one cluster of any size when nothing else runs.
struct Permit(usize);

impl Permit {
    fn take(nodes: usize) -> Permit {
        let cores = std::thread::available_parallelism().unwrap().get();
        let full = |running: &mut usize| *running > 0 && *running + nodes > cores;
        *NODES_ENDED.wait_while(RUNNING_NODES.lock().unwrap(), full).unwrap() += nodes;
        Permit(nodes)
    }
}

impl Drop for Permit {
    fn drop(&mut self) {
        *RUNNING_NODES.lock().unwrap() -= self.0;
        NODES_ENDED.notify_all();
    }
}

pub struct Cluster {
    pub file: ClusterFile,
    pub up: Option<Owned>,
    /// The nodes that were started by their own commands.
    restarted: Vec<Owned>,
    dir: TempDir,
    _permit: Permit,
}

impl Cluster {
    pub fn start(nodes: usize) -> Cluster {
        Cluster::start_with(nodes, &["--cores", "1"])
    }

    pub fn start_with(nodes: usize, flags: &[&str]) -> Cluster {
        let mut cluster = Cluster::unfounded(nodes);
        cluster.up(&[&["--port", "0", "--nodes", &nodes.to_string()], flags].concat());
        super::refusals::expect_no_refusals();
        cluster
    }

    /// An empty folder, with the right to run `nodes` nodes.
    pub fn unfounded(nodes: usize) -> Cluster {
        let _permit = Permit::take(nodes);
        let file = ClusterFile { token: String::new(), nodes: Vec::new() };
        Cluster { file, up: None, restarted: Vec::new(), dir: TempDir::new().unwrap(), _permit }
    }

    /// Runs `torpor up`, and waits for it to say that the cluster is ready.
    pub fn up(&mut self, flags: &[&str]) {
        let log = File::create(self.path("up.log")).unwrap();
        let mut command = self.command(&[&["up"], flags].concat());
        let mut up = Owned::spawn(command.stdout(log.try_clone().unwrap()).stderr(log));
        wait_until("the cluster to be ready", || {
            assert_eq!(up.ended(), None, "`torpor up` ended");
            self.up_output().contains("The cluster is ready")
        });
        self.up = Some(up);
        self.read_file(".torpor/cluster.json");
    }

    pub fn read_file(&mut self, path: &str) {
        self.file = serde_json::from_slice(&fs::read(self.path(path)).unwrap()).unwrap();
    }

    pub fn up_output(&self) -> String {
        fs::read_to_string(self.path("up.log")).unwrap()
    }

    pub fn down(&mut self) {
        assert!(self.up.take().unwrap().stop(Signal::TERM).success());
        self.restarted.clear();
    }

    pub fn nodes(&self) -> std::ops::Range<usize> {
        0..self.file.nodes.len()
    }

    pub fn pid(&self, node: usize) -> u32 {
        self.file.nodes[node].pid
    }

    pub fn kill(&self, node: usize) {
        process::signal(self.pid(node), Signal::KILL);
        process::wait_gone(&[self.pid(node)]);
    }

    /// Sets a key of a node's file, for its next start.
    pub fn configure(&self, node: usize, key: &str, value: impl Into<toml::Value>) {
        let path = self.file.nodes[node].command.last().unwrap();
        let mut file: toml::Table = fs::read_to_string(path).unwrap().parse().unwrap();
        file.insert(key.into(), value.into());
        fs::write(path, file.to_string()).unwrap();
    }

    /// Starts a node by its command, without waiting for it.
    pub fn restart(&mut self, node: usize) {
        super::expect_refusals();
        let log = self.path(&format!("restarted-{node}.log"));
        let log = File::options().create(true).append(true).open(log).unwrap();
        let (program, arguments) = self.file.nodes[node].command.split_first().unwrap();
        let mut command = Command::new(program);
        command.args(arguments).current_dir("/").stdout(log.try_clone().unwrap()).stderr(log);
        let child = Owned::spawn(&mut command);
        self.file.nodes[node].pid = child.pid();
        self.restarted.push(child);
    }

    pub fn wait_ready(&self, node: usize) {
        wait_until("a node to be ready", || {
            assert!(process::is_alive(self.pid(node)), "node {node} ended");
            self.control(node, "/readyz").once().is_ok_and(|answer| answer.status == 200)
        });
    }

    /// Kills every node, starts them all again, and waits for them.
    pub fn power_cut(&mut self) {
        self.nodes().for_each(|node| process::signal(self.pid(node), Signal::KILL));
        process::wait_gone(&self.nodes().map(|node| self.pid(node)).collect::<Vec<_>>());
        self.nodes().for_each(|node| self.restart(node));
        self.nodes().for_each(|node| self.wait_ready(node));
    }

    pub fn busy_cells(&self, node: usize) -> u64 {
        self.control(node, "/v1/node").send().json(200)["cells"]["busy"].as_u64().unwrap()
    }

    pub fn wait_busy(&self, node: usize, cells: u64) {
        wait_until("cells to be busy or free", || self.busy_cells(node) == cells);
    }

    /// Has an idle node run [`LONG_SLEEP`] of the service `probe`, and returns that call's open
    /// connection. None if it was refused, which a busy machine may cause.
    pub fn hold_cell(&self, node: usize, key: Option<&str>) -> Option<TcpStream> {
        let key = key.map_or(String::new(), |key| format!("Idempotency-Key: {key}\r\n"));
        let request =
            format!("GET {LONG_SLEEP} HTTP/1.1\r\nHost: probe.default.localhost\r\n{key}\r\n");
        let mut client = TcpStream::connect(&self.file.nodes[node].calls).unwrap();
        client.write_all(request.as_bytes()).unwrap();
        client.set_nonblocking(true).unwrap();
        let answered = || client.peek(&mut [0]).is_ok();
        wait_until("a call to start or end", || answered() || self.busy_cells(node) == 1);
        (!answered()).then_some(client)
    }

    pub fn path(&self, name: &str) -> PathBuf {
        self.dir.path().join(name)
    }

    pub fn data(&self, node: usize) -> &Path {
        &self.file.nodes[node].data
    }

    pub fn command(&self, arguments: &[&str]) -> Command {
        torpor(self.dir.path(), arguments)
    }

    pub fn cli(&self, arguments: &[&str]) -> Ran {
        let once = || run(&mut self.command(arguments));
        if arguments[0] == "call" { super::admitted(once) } else { once() }
    }

    /// Runs a change, and returns the generation that it made.
    #[track_caller]
    pub fn change(&self, arguments: &[&str]) -> u64 {
        self.cli(&[arguments, &["--json"]].concat()).json()["generation"].as_u64().unwrap()
    }

    /// Writes `torpor.toml` for one component, with `rest` at its end.
    pub fn manifest(&self, service: &str, component: &str, rest: &str) {
        let text = format!("name = {service:?}\nsource = {:?}\n{rest}", repo(component));
        fs::write(self.path("torpor.toml"), text).unwrap();
    }

    #[track_caller]
    pub fn deploy(&self, service: &str, component: &str, rest: &str) -> u64 {
        self.manifest(service, component, rest);
        self.change(&["deploy"])
    }

    /// Deploys the service `hello` so that it answers with `greeting`.
    #[track_caller]
    pub fn deploy_hello(&self, greeting: &str) -> u64 {
        self.deploy("hello", super::HELLO, &format!("variables.greeting = {greeting:?}"))
    }

    /// Checks what `hello` answers on each of `nodes`.
    #[track_caller]
    pub fn assert_hello(&self, nodes: std::ops::Range<usize>, generation: u64, greeting: &str) {
        for node in nodes {
            let answer = self.call(node, "hello", "/").send();
            assert_eq!((answer.text().trim(), answer.generation()), (greeting, generation));
        }
    }

    pub fn call(&self, node: usize, service: &str, path: &str) -> Ask {
        Ask::new(&self.file.nodes[node].calls, &format!("{service}.default.localhost"), path)
    }

    /// A control request with the operator's token. `S/` stands for the default tenant's services.
    pub fn control(&self, node: usize, path: &str) -> Ask {
        self.anonymous(node, path).token(&self.file.token)
    }

    pub fn anonymous(&self, node: usize, path: &str) -> Ask {
        let full = path.strip_prefix("S/").map(|it| format!("/v1/tenants/default/services/{it}"));
        let address = &self.file.nodes[node].control;
        Ask::new(address, address, full.as_deref().unwrap_or(path))
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        // `up` is killed, and takes its nodes with it. The folder can go only after them.
        (self.up, self.restarted) = Default::default();
        if !std::thread::panicking() {
            process::wait_gone(&self.nodes().map(|node| self.pid(node)).collect::<Vec<_>>());
            return torpor_server::forget_witnesses(self.dir.path());
        }
        let is_log = |path: &PathBuf| path.extension().is_some_and(|it| it == "log");
        for log in files_under(self.dir.path()).into_iter().filter(is_log) {
            let text = fs::read_to_string(&log).unwrap_or_default();
            let lines: Vec<_> = text.lines().collect();
            let tail = &lines[lines.len().saturating_sub(LOG_TAIL_LINES)..];
            println!("---- {}\n{}", log.display(), tail.join("\n"));
        }
    }
}
