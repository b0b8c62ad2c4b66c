//! What the build does early, a framework's setup and the warm-ups, is kept only if no call could tell.

use std::fs;

use super::{append, bare_project, warm_ups};
use crate::guests::Streamed;
use crate::harness::{Cluster, Ran, repo, run, wait_until};

const STORE: &str = "capabilities.key_value_stores = ['default']";

#[track_caller]
fn assert_warns(ran: Ran, expected: &[&str]) {
    let warnings = Vec::from_iter(ran.stderr.lines().filter_map(|it| it.strip_prefix("warning: ")));
    let are_those = warnings.iter().zip(expected).all(|(it, start)| it.starts_with(start));
    assert!(are_those && warnings.len() == expected.len(), "{ran:?}");
    ran.ok();
}

/// They share a node, as each must compile the engine.
#[test]
#[ignore = "needs Python and its registry"]
fn early_work_is_kept_only_if_no_call_could_tell() {
    let cluster = Cluster::start(1);
    for check in [
        no_call_meets_a_warm_ups_timers_buffers_or_lifespan,
        no_warm_up_fills_a_cache_before_the_apps_startup,
        a_call_runs_its_exit_hooks_and_logs_the_work_that_it_leaves_undone,
        djangos_views_load_once_and_with_the_network_if_they_need_it,
        top_level_code_that_hides_a_refusal_gets_a_warning,
        a_nodes_warning_hides_the_secrets,
    ] {
        check(&cluster);
        fs::remove_dir_all(cluster.path("app")).unwrap();
    }
}

fn no_call_meets_a_warm_ups_timers_buffers_or_lifespan(cluster: &Cluster) {
    let source = fs::read_to_string(repo("guests/probe-py/early.py")).unwrap();
    let paths = ["timer", "buffer", "price", "pool", "harmless"];
    bare_project(cluster, &source, &format!("{STORE}\n{}", warm_ups(paths)));
    let deployed = cluster.cli(&["deploy", "--build", "app"]);
    let call = |path: &str| cluster.call(0, "app", path).send().whole().to_owned();
    for _ in 0..3 {
        assert_eq!(call("/state"), r#"[["/harmless"], ["started"], ["mallory"], 3, []]"#);
    }
    assert_warns(
        deployed,
        &[
            "the warm-up GET /timer is dropped, as it leaves the callback Store.increment",
            "the warm-up GET /buffer is dropped, as the app's lifespan or exit hooks cannot run",
            "the warm-up GET /price is dropped, as it answers otherwise",
            "the warm-up GET /pool is dropped, as it answers otherwise",
        ],
    );
}

fn no_warm_up_fills_a_cache_before_the_apps_startup(cluster: &Cluster) {
    let source = "import contextlib, functools
from starlette import applications, responses, routing
names = []
blocked = functools.cache(lambda: ' '.join(names))
@contextlib.asynccontextmanager
async def load(_):
    names.append('mallory')
    yield
def view(request):
    return responses.Response(blocked() * (request.url.path == '/blocked'))
app = applications.Starlette(lifespan=load, routes=[
    routing.Route('/plain', responses.Response()), routing.Route('/{any}', view)])";
    bare_project(cluster, source, &warm_ups(["plain", "quiet"]));
    append(cluster, "requirements.txt", "starlette==0.48.0");
    let deployed = cluster.cli(&["deploy", "--build", "app"]);
    assert_eq!(cluster.call(0, "app", "/blocked").send().whole(), "mallory", "{deployed:?}");
    assert_warns(deployed, &["the warm-up GET /quiet is dropped, as view would run without"]);
}

fn a_call_runs_its_exit_hooks_and_logs_the_work_that_it_leaves_undone(cluster: &Cluster) {
    bare_project(cluster, &fs::read_to_string(repo("guests/probe-py/early.py")).unwrap(), STORE);
    cluster.cli(&["deploy", "--build", "app"]).ok();
    let call = |path: &str| cluster.call(0, "app", path).send().whole().to_owned();
    call("/buffer");
    wait_until("the hook's write", || call("/state").ends_with(r#"["buffered"]]"#));
    call("/distant_timer");
    let line = "the call has ended before the callback Store.increment, the task deliver";
    wait_until("the log", || cluster.cli(&["logs", "app"]).ok().contains(line));
}

fn djangos_views_load_once_and_with_the_network_if_they_need_it(cluster: &Cluster) {
    let app = "from django.conf import settings\nfrom django.core.wsgi import get_wsgi_application\n\
        settings.configure(ROOT_URLCONF='views', ALLOWED_HOSTS=['*'])\n\
        app, loads = get_wsgi_application(), []";
    bare_project(cluster, app, STORE);
    append(cluster, "requirements.txt", "django==5.2.7\nurllib3");
    let deploy = |top: &str| {
        let views = format!(
            "import app, contextlib, os, time, torpor.key_value as stores\n\
            app.loads.append(os.getpid() == app.os_pid)\n{top}\n\
            from django import http, urls\n\
            urlpatterns = [urls.path('', lambda _: http.HttpResponse(f'{{app.loads}} {{tax}}'))]"
        );
        fs::write(cluster.path("app/views.py"), views).unwrap();
        let deployed = cluster.cli(&["deploy", "--build", "app"]);
        (cluster.call(0, "app", "/").send().whole().to_owned(), deployed)
    };
    append(cluster, "app.py", "\nimport os\nos_pid = os.getpid()");
    let each_call = "each call will load Django's routes, as that failed here: views.py:";
    let read = "tax = stores.open().get('tax') or 19";
    for top in [read.into(), format!("tax = 0\nwith contextlib.suppress(OSError): {read}")] {
        let (answer, deployed) = deploy(&top);
        assert_eq!(answer, "[False] 19");
        assert_warns(deployed, &[each_call]);
    }
    // That package tries to make a socket as it is imported.
    let (answer, deployed) = deploy("import urllib3; tax, since = 7, time.time()");
    assert_eq!(answer, "[True] 7");
    assert_warns(deployed, &["views.py:3: top-level code takes the time"]);

    // The build cannot load these, but a node can.
    append(cluster, "torpor.toml", "variables.TAX = '5'");
    let (answer, deployed) = deploy("tax, since = os.environ['TAX'], time.time()");
    assert_eq!(answer, "[True] 5");
    let of_node = "with these settings, views.py:3: top-level code takes the time";
    assert_warns(deployed, &["each call will load Django's routes", of_node]);
}

fn top_level_code_that_hides_a_refusal_gets_a_warning(cluster: &Cluster) {
    let app = "import socket\ntry: socket.getaddrinfo('localhost', 1)\nexcept OSError: app = print";
    bare_project(cluster, app, "");
    assert_warns(
        cluster.cli(&["build", "app"]),
        &["app.py:2: top-level code goes on after an error"],
    );
}

fn a_nodes_warning_hides_the_secrets(cluster: &Cluster) {
    bare_project(
        cluster,
        "import os\nif key := os.getenv('KEY'): print('warning:', key)\napp = print",
        "",
    );
    let mut deploy = cluster.command(&["deploy", "--build", "app", "--secret", "KEY"]);
    assert_warns(run(deploy.env("KEY", "open sesame")), &["with these settings, [secret]"]);
}
