//! Real database servers, each on a loopback port and in a folder of its own.

use std::fs::{self, File};
use std::net::TcpStream;
use std::os::unix::fs::{PermissionsExt, chown};
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::Command;

use tempfile::TempDir;
use tokio::net::TcpSocket;

use crate::harness::process::{Owned, Signal};
use crate::harness::{Ran, repo, run, wait_until};

pub const PASSWORD: &str = "open-sesame";
/// PostgreSQL and PgBouncer refuse to run as root.
const NOBODY: u32 = 65534;

pub struct Database {
    pub port: u16,
    process: Option<Owned>,
    dir: TempDir,
    /// It does not listen, so the server can have the port, and the kernel gives it to nobody else.
    _reservation: TcpSocket,
}

impl Database {
    /// With the example's table. Its certificate is in `server.crt`.
    pub fn postgres() -> Database {
        let mut it = Database::new();
        let identity = rcgen::generate_simple_self_signed(["localhost".into()]).unwrap();
        it.write("password", PASSWORD);
        let init =
            "-D data -U app --pwfile password -A scram-sha-256 -E UTF8 --no-locale --no-sync";
        run(&mut it.command(postgres_program("initdb"), init)).ok();
        it.write("data/server.crt", &identity.cert.pem());
        it.write("data/server.key", &identity.signing_key.serialize_pem());
        it.start_postgres();
        it.sql(&fs::read_to_string(repo("examples/guestbook/schema.sql")).unwrap()).ok();
        it
    }

    pub fn start_postgres(&mut self) {
        let settings = "--ssl=on --fsync=off --unix_socket_directories= --log_connections=on";
        let arguments = format!("-D data -h 127.0.0.1 -p {} {settings}", self.port);
        self.start(postgres_program("postgres"), &arguments);
        wait_until("PostgreSQL to be ready", || self.sql("SELECT").code == Some(0));
    }

    pub fn redis() -> Database {
        let mut it = Database::new();
        let arguments = format!("--bind 127.0.0.1 --port {} --requirepass {PASSWORD}", it.port);
        it.start("redis-server".into(), &arguments);
        it
    }

    /// With the example's settings.
    pub fn pgbouncer(postgres: &Database) -> Database {
        let mut it = Database::new();
        let settings = fs::read_to_string(repo("examples/guestbook/pgbouncer.ini")).unwrap();
        let settings = settings.replace("port=5432", &format!("port={}", postgres.port));
        it.write("pgbouncer.ini", &settings.replace("= 6432", &format!("= {}", it.port)));
        it.write("users.txt", &format!(r#""app" "{PASSWORD}""#));
        it.start("/usr/sbin/pgbouncer".into(), "pgbouncer.ini");
        it
    }

    pub fn url(&self) -> String {
        format!("postgres://app:{PASSWORD}@localhost:{}/postgres", self.port)
    }

    pub fn sql(&self, statement: &str) -> Ran {
        let url = self.url().replace("localhost", "127.0.0.1");
        run(self.command(postgres_program("psql"), &url).args(["-XAtc", statement]))
    }

    pub fn read(&self, file: &str) -> String {
        fs::read_to_string(self.dir.path().join(file)).unwrap()
    }

    /// As in a crash, but that PostgreSQL's other processes and its shared memory go too.
    pub fn kill(&mut self) {
        if let Some(mut process) = self.process.take()
            && process.ended().is_none()
        {
            let is_postgres = self.dir.path().join("data").exists();
            process.stop(if is_postgres { Signal::QUIT } else { Signal::KILL });
        }
    }

    fn new() -> Database {
        let (dir, socket) = (TempDir::new().unwrap(), TcpSocket::new_v4().unwrap());
        chown(&dir, user(), None).unwrap();
        socket.bind(([127, 0, 0, 1], 0).into()).unwrap();
        socket.set_reuseaddr(true).unwrap();
        let port = socket.local_addr().unwrap().port();
        Database { port, process: None, dir, _reservation: socket }
    }

    fn write(&self, file: &str, text: &str) {
        let path = self.dir.path().join(file);
        fs::write(&path, text).unwrap();
        fs::set_permissions(&path, PermissionsExt::from_mode(0o600)).unwrap();
        chown(path, user(), None).unwrap();
    }

    fn command(&self, program: PathBuf, arguments: &str) -> Command {
        let mut command = Command::new(program);
        command.args(arguments.split(' ')).current_dir(&self.dir).env_clear();
        user().into_iter().for_each(|user| _ = command.uid(user).gid(user));
        command
    }

    fn start(&mut self, program: PathBuf, arguments: &str) {
        let log = File::create(self.dir.path().join("log")).unwrap();
        let mut command = self.command(program, arguments);
        let mut process = Owned::spawn(command.stdout(log.try_clone().unwrap()).stderr(log));
        wait_until("a server to listen", || {
            assert_eq!(process.ended(), None, "{}", self.read("log"));
            TcpStream::connect(("127.0.0.1", self.port)).is_ok()
        });
        self.process = Some(process);
    }
}

impl Drop for Database {
    fn drop(&mut self) {
        self.kill();
    }
}

fn user() -> Option<u32> {
    rustix::process::geteuid().is_root().then_some(NOBODY)
}

fn postgres_program(name: &str) -> PathBuf {
    let versions = fs::read_dir("/usr/lib/postgresql").unwrap().flatten();
    versions.map(|it| it.path()).max().unwrap().join("bin").join(name)
}
