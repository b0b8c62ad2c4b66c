//! The guest book, with its ordinary drivers, against real servers.

pub mod servers;

use std::io::{self, Read};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::{fs, thread};

use self::servers::{Database, PASSWORD};
use super::sockets::await_line;
use crate::guests::Streamed;
use crate::harness::{Cluster, OPEN_LOOPBACK, repo, run, wait_until};

const SERVICE: &str = "guestbook";

fn deploy_rust(cluster: &Cluster, grant: &str, secrets: &[(&str, &str)]) {
    let grants = format!("capabilities.allowed_outbound_hosts = [{grant:?}]");
    cluster.manifest(SERVICE, "guests/target/large/guestbook.wasm", &grants);
    let mut deploy = cluster.command(&["deploy"]);
    for (name, value) in secrets {
        deploy.args(["--secret", name]).env(name, value);
    }
    run(&mut deploy).ok();
}

fn grant(database: &Database) -> String {
    format!("postgres://localhost:{}", database.port)
}

#[track_caller]
fn sign(cluster: &Cluster, text: &str) -> String {
    let answer = cluster.call(0, SERVICE, "/").post(text.to_owned()).send();
    assert_eq!(answer.status, 200, "{}", cluster.cli(&["logs", SERVICE]).ok());
    answer.whole().into()
}

#[track_caller]
fn assert_fails(cluster: &Cluster, cause: &str) {
    assert_eq!(cluster.call(0, SERVICE, "/").send().status, 503);
    await_line(cluster, SERVICE, cause);
}

/// The guest answers for itself, and works again once the database is back.
fn outlive(cluster: &Cluster, postgres: &mut Database) {
    postgres.sql("ALTER TABLE entries ADD CHECK (text <> 'slow' OR pg_sleep(900) IS NULL)").ok();
    let slow = cluster.call(0, SERVICE, "/").post("slow");
    let slow = thread::spawn(move || slow.send());
    let sleepers = "SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'PgSleep'";
    wait_until("the statement to run", || postgres.sql(sleepers).ok() == "1\n");
    postgres.kill();
    assert_eq!(slow.join().unwrap().body, "The guest book cannot be reached just now.\n");
    assert_fails(cluster, "failed: Connection refused");
    postgres.start_postgres();
    assert!(sign(cluster, "back").starts_with("back\n"));
}

#[test]
#[ignore = "needs PostgreSQL, and the components that `guests/build.sh large` builds"]
fn rust_uses_postgresql_with_and_without_tls_and_outlives_it() {
    let (cluster, mut postgres) = (Cluster::start_with(1, &OPEN_LOOPBACK), Database::postgres());
    let (url, ca) = (postgres.url() + "?sslmode=require", postgres.read("data/server.crt"));
    let deploy = |url: &str, ca: &str| {
        deploy_rust(&cluster, &grant(&postgres), &[("database_url", url), ("database_ca", ca)])
    };
    let tls_logins = || postgres.read("log").matches("database=postgres SSL enabled").count();
    deploy(&url.replace("require", "disable"), &ca);
    assert_eq!((sign(&cluster, "plain"), tls_logins()), ("plain\n".into(), 0));
    deploy(&url.replace(PASSWORD, "wrong"), &ca);
    assert_fails(&cluster, "password authentication failed");
    deploy(&url, &rcgen::generate_simple_self_signed(["localhost".into()]).unwrap().cert.pem());
    assert_fails(&cluster, "invalid peer certificate");
    deploy(&url, &ca);
    let long = "é".repeat(1 << 20);
    assert!(sign(&cluster, &long) == long + "\nplain\n");
    assert_eq!(tls_logins(), 1);
    outlive(&cluster, &mut postgres);
}

#[test]
#[ignore = "needs PostgreSQL, PgBouncer, and the components that `guests/build.sh large` builds"]
fn a_pooler_serves_many_calls_with_few_logins() {
    let (cluster, postgres) = (Cluster::start_with(1, &OPEN_LOOPBACK), Database::postgres());
    let pooler = Database::pgbouncer(&postgres);
    deploy_rust(&cluster, &grant(&pooler), &[("database_url", &pooler.url())]);
    let logins = || postgres.read("log").matches("connection authorized").count();
    let before = logins();
    for number in 0..30 {
        assert!(sign(&cluster, &number.to_string()).starts_with(&format!("{number}\n")));
    }
    assert!(logins() - before <= 10, "{}", postgres.read("log"));
}

#[test]
#[ignore = "needs Redis, and the components that `guests/build.sh large` builds"]
fn rust_uses_redis() {
    let (cluster, mut redis) = (Cluster::start_with(1, &OPEN_LOOPBACK), Database::redis());
    let url = format!("redis://:{PASSWORD}@localhost:{}", redis.port);
    deploy_rust(&cluster, &format!("redis://localhost:{}", redis.port), &[("redis_url", &url)]);
    let visit = || cluster.call(0, SERVICE, "/visits").send();
    assert_eq!([visit().text(), visit().text()], ["1\n", "2\n"]);
    redis.kill();
    assert_eq!(visit().status, 503);
}

#[test]
#[ignore = "needs PostgreSQL, and Python and its registry"]
fn python_uses_postgresql_and_outlives_it() {
    let (cluster, mut postgres) = (Cluster::start_with(1, &OPEN_LOOPBACK), Database::postgres());
    cluster.cli(&["new", SERVICE, "--language", "python"]).ok();
    let example = |file| fs::read_to_string(repo(&format!("examples/guestbook/python/{file}")));
    // As `urllib3` does when it is imported.
    let probe = "
import contextlib, socket
with contextlib.suppress(OSError), socket.socket() as probe:
    probe.bind(('127.0.0.1', 0))
";
    fs::write(cluster.path("guestbook/app.py"), example("app.py").unwrap() + probe).unwrap();
    for (from, to) in [("more.toml", "torpor.toml"), ("requirements.txt", "requirements.txt")] {
        let more = example(from).unwrap().replace("postgres://localhost", &grant(&postgres));
        let path = cluster.path(SERVICE).join(to);
        fs::write(&path, fs::read_to_string(&path).unwrap() + &more).unwrap();
    }
    let mut deploy = cluster.command(&["deploy", "--build", SERVICE, "--secret", "database_url"]);
    run(deploy.env("database_url", postgres.url())).ok();
    assert_eq!(sign(&cluster, "first"), "first\n");
    let long = "é".repeat(1 << 20);
    assert!(sign(&cluster, &long) == long + "\nfirst\n");
    outlive(&cluster, &mut postgres);
}

/// Deploys that file of `guests/probe-py` with the secrets `DATABASE_URL` and `SECRET_KEY`.
fn deploy_python(cluster: &Cluster, postgres: &Database, app: &str, requirements: &str, url: &str) {
    let file = app.split(':').next().unwrap().to_owned() + ".py";
    let grant = format!("postgres://{}", url.split(['/', '@']).nth(3).unwrap());
    let manifest = format!(
        "name = '{SERVICE}'\nsource = 'app.wasm'\nbuild.python = '{app}'\nlimits.cpu = '30s'\n\
        capabilities.allowed_outbound_hosts = ['{grant}']"
    );
    let project = cluster.path(SERVICE);
    fs::create_dir_all(&project).unwrap();
    fs::copy(repo(&format!("guests/probe-py/{file}")), project.join(file)).unwrap();
    fs::write(project.join("torpor.toml"), manifest).unwrap();
    fs::write(project.join("requirements.txt"), requirements).unwrap();
    fs::write(project.join("server.crt"), postgres.read("data/server.crt")).unwrap();
    let mut deploy = cluster.command(&["deploy", "--build", SERVICE]);
    deploy.args(["--secret", "DATABASE_URL", "--secret", "SECRET_KEY"]);
    run(deploy.env("DATABASE_URL", url).env("SECRET_KEY", "hush")).ok();
}

/// Its text, and the cookie that it sets.
#[track_caller]
fn visit(cluster: &Cluster, path: &str, cookie: &str) -> (String, String) {
    let answer = cluster.call(0, SERVICE, path).header("cookie", cookie).send();
    assert_eq!(answer.status, 200, "{}", cluster.cli(&["logs", SERVICE]).ok());
    let cookie = answer.header("set-cookie").and_then(|it| it.split(';').next());
    (answer.whole().into(), cookie.unwrap_or_default().into())
}

#[test]
#[ignore = "needs PostgreSQL, and Python and its registry"]
fn django_migrates_signs_in_and_shows_its_admin_over_tls() {
    let (cluster, postgres) = (Cluster::start_with(1, &OPEN_LOOPBACK), Database::postgres());
    let url = postgres.url() + "?sslmode=verify-full&sslrootcert=server.crt";
    deploy_python(
        &cluster,
        &postgres,
        "django_database:app",
        "django==6.1.4\npsycopg[binary]==3.3.11",
        &url,
    );
    assert_eq!(visit(&cluster, "/set_up", "a=b").0, "1 hush");
    let (name, cookie) = visit(&cluster, "/sign_in", "a=b");
    assert_eq!(name, "zoë");
    assert!(visit(&cluster, "/admin/auth/user/", &cookie).0.contains(">zoë</a>"));
    let expected = r"['noted', 'heard', 'copied'] (b'\x00a', None, [1, 2], '') True";
    assert_eq!(visit(&cluster, "/driver", "a=b").0, expected);
}

#[test]
#[ignore = "needs PostgreSQL, and Python and its registry"]
fn psycopg2_gives_the_values_and_errors_of_its_native_code() {
    let (cluster, postgres) = (Cluster::start_with(1, &OPEN_LOOPBACK), Database::postgres());
    let url = postgres.url() + "?sslmode=verify-full&sslrootcert=server.crt";
    deploy_python(&cluster, &postgres, "with_psycopg2:app", "psycopg2-binary", &url);
    assert_eq!(visit(&cluster, "/", "a=b").0, "done");
}

#[test]
#[ignore = "needs PostgreSQL, and Python and its registry"]
fn python_stores_what_it_commits_and_nothing_else() {
    let (cluster, postgres) = (Cluster::start_with(1, &OPEN_LOOPBACK), Database::postgres());
    postgres.sql("CREATE SCHEMA tenant").ok();
    // It looks at a connection before that is made, as the latest release does only to cancel.
    let requirements = "psycopg==3.2.9\nsqlalchemy";
    deploy_python(&cluster, &postgres, "transactions:app", requirements, &postgres.url());
    for path in ["/rolled_back", "/rolled_back", "/beside_worker", "/timed_out"] {
        visit(&cluster, path, "a=b");
    }
    assert_eq!(postgres.sql("TABLE public.orders").ok(), "beside a worker\n");
    let sleepers = "SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'PgSleep'";
    assert_eq!(postgres.sql(sleepers).ok(), "0\n");
}

/// The port of a proxy that resets each connection once its client has sent over 8 KiB.
fn resetting(port: u16) -> u16 {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let own = listener.local_addr().unwrap().port();
    thread::spawn(move || {
        for client in listener.incoming().map(Result::unwrap) {
            let server = TcpStream::connect(("127.0.0.1", port)).unwrap();
            thread::scope(|scope| {
                scope.spawn(|| io::copy(&mut &server, &mut &client));
                _ = io::copy(&mut (&client).take(8 << 10), &mut &server);
                // Closing a socket with unread bytes resets it.
                _ = client.peek(&mut [0]);
                _ = server.shutdown(Shutdown::Both);
            });
        }
    });
    own
}

#[test]
#[ignore = "needs PostgreSQL, and Python and its registry"]
fn libpq_knows_that_a_reset_connection_is_closed() {
    let (cluster, postgres) = (Cluster::start_with(1, &OPEN_LOOPBACK), Database::postgres());
    let url =
        postgres.url().replace(&postgres.port.to_string(), &resetting(postgres.port).to_string());
    let drivers = "psycopg==3.3.11\npsycopg2-binary";
    deploy_python(&cluster, &postgres, "reset_database:app", drivers, &url);
    assert_eq!(visit(&cluster, "/", "a=b").0, "closed closed closed closed");
}

#[test]
#[ignore = "needs PostgreSQL, and Python and its registry"]
fn flask_and_sqlalchemy_keep_passwords_and_sessions_with_each_driver() {
    let (cluster, postgres) = (Cluster::start_with(1, &OPEN_LOOPBACK), Database::postgres());
    let requirements = "flask==3.1.3\nflask-sqlalchemy==3.1.1\npg8000==1.31.8\npsycopg==3.3.11\n\
        psycopg2==2.9.9";
    for driver in ["pg8000", "psycopg", "psycopg2"] {
        let url = postgres.url().replacen("postgres", &format!("postgresql+{driver}"), 1);
        deploy_python(&cluster, &postgres, "flask_database:create_app()", requirements, &url);
        for path in ["/raw", "/other_engine"] {
            assert_eq!(visit(&cluster, path, "a=b").0, "0");
            assert_eq!(visit(&cluster, "/drop", "a=b").0, "done");
        }
        // Each of these finds no tables, which top-level code has asked for.
        thread::scope(|scope| {
            for _ in 0..4 {
                scope.spawn(|| assert_eq!(visit(&cluster, "/readers", "a=b").0, "0"));
            }
        });
        assert_eq!(visit(&cluster, "/set_up", "a=b").0, "done");
        assert_eq!(cluster.call(0, SERVICE, "/sign_in?password=wrong").send().status, 403);
        let (_, cookie) = visit(&cluster, "/sign_in?password=right", "a=b");
        let due = "2031-04-05 00:00:00+00:00";
        assert_eq!(
            visit(&cluster, "/loans", &cookie).0,
            format!("&lt;é&gt; 0.10 [1] {due}; b 0.10 [1] {due}; 0.20")
        );
        assert_eq!(visit(&cluster, "/drop", "a=b").0, "done");
    }
}
