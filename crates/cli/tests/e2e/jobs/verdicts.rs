//! A job is done only if its work was, and is not repeated once it has been.

use super::*;

const PRIVATE: &str = "[jobs]\nattempts = 3\nbackoff = '10ms'\n";

fn sent(cluster: &Cluster, service: &str, job: Value) -> String {
    accepted(&cluster.control(0, &format!("S/{service}/jobs")).post(job.to_string()))
}

#[track_caller]
fn ended(cluster: &Cluster, service: &str, id: &str) -> Value {
    wait_for("its end", || {
        Some(job(cluster, service, id)).filter(|it| it["ended_unix_ms"].is_u64())
    })
}

#[test]
fn a_redirect_is_no_success_but_for_see_other() {
    let cluster = Cluster::start(1);
    cluster.deploy("probe", PROBE, PRIVATE);
    for (status, state) in [(301, "dead"), (302, "dead"), (303, "done"), (308, "dead")] {
        let id = sent(&cluster, "probe", json!({"path": format!("/status/{status}")}));
        let job = ended(&cluster, "probe", &id);
        assert_eq!((&job["state"], &job["attempts"]), (&json!(state), &json!(1)), "{job}");
    }
}

#[test]
fn a_response_of_any_size_ends_its_job() {
    let cluster = Cluster::start(1);
    cluster.deploy("probe", PROBE, PRIVATE);
    let id = sent(&cluster, "probe", json!({"path": "/bytes/20000000"}));
    assert_eq!(ended(&cluster, "probe", &id)["state"], "done");
}

#[test]
fn code_that_answers_every_path_with_200_swallows_no_message() {
    let cluster = Cluster::start(1);
    cluster.deploy("capable", CAPABLE, &format!("{STORE}{PRIVATE}"));
    let message = json!({"path": "/.queues/default", "body": "kv default increment runs 1"});
    let job = ended(&cluster, "capable", &sent(&cluster, "capable", message.clone()));
    assert_eq!((&job["state"], &job["last"]["status"]), (&json!("dead"), &json!(200)));
    assert_eq!((&job["request"], &job["attempts"]), (&message, &json!(1)));
}

const SCRIPT: &str = r#"
export default {
  fetch(request, env, context) {
    const { pathname } = new URL(request.url), attempt = request.headers.get("torpor-attempt");
    if (pathname === "/tick") return new Response("not now", { status: 429, headers: { "retry-after": "3600" } });
    if (pathname === "/tell") return new Response(env.WORD.padEnd(150, ".") + env.WORD, { status: 400 });
    if (attempt === "1") context.waitUntil(new Promise((done) => setTimeout(done, 20)).then(() => { for (;;); }));
    return new Response("begun");
  },
};"#;

fn with_script(manifest: &str) -> Cluster {
    let cluster = Cluster::start(1);
    let head = "name = 'js'\nsource = 'app.wasm'\nbuild.script = 'app.js'\n";
    fs::write(cluster.path("torpor.toml"), format!("{head}{PRIVATE}{manifest}")).unwrap();
    fs::write(cluster.path("app.js"), SCRIPT).unwrap();
    cluster.cli(&["deploy", "--build"]).ok();
    cluster
}

#[test]
fn work_after_the_response_that_meets_a_limit_fails_its_attempt() {
    let cluster = with_script("");
    let job = ended(&cluster, "js", &sent(&cluster, "js", json!({})));
    assert_eq!((&job["state"], &job["attempts"]), (&json!("done"), &json!(2)), "{job}");
}

const TICKS: &str = "[[schedules]]\ncron = '* * * * * *'\npath = '/tick'\nattempts = 3\n";

#[test]
fn a_firing_gives_its_job_its_pause_and_its_cause_and_a_hold_makes_no_job() {
    let cluster = with_script(TICKS);
    let jobs = || cluster.control(0, "S/js/jobs").send().json(200)["items"].take();
    let job = wait_for("a job", || jobs().get(0).cloned());
    let [created, due] = ["created_unix_ms", "due_unix_ms"].map(|it| job[it].as_u64().unwrap());
    assert_eq!((due - created, &job["last"]["detail"]), (3_600_000, &json!("not now")));

    cluster.change(&["hold", "js"]);
    wait_until("a refused tick", || {
        cluster
            .control(0, "S/js/schedules")
            .send()
            .json(200)
            .to_string()
            .contains("tenant_suspended")
    });
    let jobs = jobs();
    assert!(jobs.as_array().unwrap().iter().all(|it| it["last"]["status"] == 429), "{jobs}");
}

#[test]
fn a_key_runs_once_although_a_change_turns_its_request_into_a_job_or_back() {
    let cluster = Cluster::start(1);
    let deploy = |jobs| cluster.deploy("capable", CAPABLE, &format!("{STORE}{jobs}"));
    let send = |key: &str| {
        let call = as_job(cluster.call(0, "capable", "/")).key(key);
        call.post(format!("kv default increment {key} 1")).send()
    };
    deploy("");
    assert_eq!(send("call").status, 200);
    deploy(PUBLIC);
    let id = send("job").json(202)["id"].as_str().unwrap().to_owned();
    wait_state(&cluster, "capable", &id, "done");
    for jobs in [PUBLIC, PRIVATE] {
        deploy(jobs);
        let repeat = send("call");
        assert_eq!((repeat.status, repeat.header("torpor-replayed")), (200, Some("true")));
    }
    deploy("");
    assert_eq!(send("job").json(202), json!({"id": id, "replayed": true}));
    for key in ["call", "job"] {
        assert_eq!(cluster.cli(&["kv", "get", "capable", key]).ok().trim(), "1");
    }
    // Another request may still have the same key.
    assert_eq!(as_job(cluster.call(0, "capable", "/other")).key("job").send().status, 200);
    deploy(PUBLIC);
    accepted(&as_job(cluster.call(0, "capable", "/other")).key("call"));
}

#[test]
fn a_request_that_can_only_be_a_call_or_only_a_job_has_a_key_of_its_own() {
    let cluster = Cluster::start(1);
    cluster.deploy("capable", CAPABLE, PUBLIC);
    let call = |key| cluster.call(0, "capable", "/").key(key).post("echo");
    call("call-first").send().text();
    accepted(&as_job(call("call-first")));
    let id = accepted(&as_job(call("job-first")));
    assert!(!call("job-first").send().replayed());
    assert_eq!(accepted(&as_job(call("job-first"))), id);

    accepted(&as_job(call("delayed")).header("torpor-delay-ms", "0"));
    cluster.deploy("capable", CAPABLE, "");
    assert_eq!(as_job(call("delayed")).send().status, 200);
}

#[test]
fn a_repeat_gets_its_first_answer_where_a_new_request_for_a_job_is_refused() {
    let cluster = Cluster::start(1);
    let ask = |key| as_job(cluster.call(0, "capable", "/")).key(key).post("echo");
    let delayed = |key| ask(key).header("torpor-delay-ms", "0");
    let large = |key| ask(key).post(format!("echo\n{}", "x".repeat(300_000)));
    cluster.deploy("capable", CAPABLE, "");
    large("large").send().text();
    cluster.deploy("capable", CAPABLE, PUBLIC);
    assert!(large("large").send().replayed());
    large("new").send().problem(413, "body_too_large");

    let both = || [ask("plain"), delayed("delayed")].map(|it| accepted(&it));
    let ids = both();
    let by_owner = cluster.control(0, "S/capable/jobs").key("owner").post("{}");
    accepted(&by_owner);
    for (jobs, status) in [(Some(PRIVATE), 403), (Some(""), 400), (None, 404)] {
        match jobs {
            Some(jobs) => _ = cluster.deploy("capable", CAPABLE, jobs),
            None => _ = cluster.cli(&["delete", "capable"]).ok(),
        }
        assert_eq!(both(), ids);
        assert!(large("large").send().replayed());
        assert_eq!(delayed("new").send().status, status);
    }
    delayed("delayed").header("authorization", "stranger").send().problem(422, "key_reused");
    let status = by_owner.send().status;
    torpor_check::expect_failure("the control API refuses first", || assert_eq!(status, 202));
}

#[test]
fn a_canary_that_alone_takes_jobs_gets_them_all() {
    let cluster = Cluster::start(1);
    cluster.deploy("capable", PROBE, "");
    cluster.manifest("capable", CAPABLE, &format!("{STORE}{PRIVATE}"));
    cluster.change(&["deploy", "--canary", "10"]);
    for _ in 0..5 {
        let id = sent(&cluster, "capable", json!({"body": "kv default increment runs 1"}));
        assert_eq!(ended(&cluster, "capable", &id)["state"], "done");
    }
}

#[test]
fn the_cause_of_a_failure_shows_no_secret_and_no_start_of_one() {
    let cluster = with_script("");
    fs::write(cluster.path("secret"), "sesame-0123456789").unwrap();
    let mut set = cluster.command(&["secret", "set", "js", "WORD"]);
    run(set.stdin(File::open(cluster.path("secret")).unwrap())).ok();
    let job = ended(&cluster, "js", &sent(&cluster, "js", json!({"path": "/tell"})));
    let cause = job["last"]["detail"].as_str().unwrap();
    assert!(cause.starts_with("[secret]...") && !cause.contains("ses"), "{cause}");
}
