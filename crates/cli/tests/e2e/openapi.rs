//! `docs/openapi.yaml` against a node: every operation is sent, and no answer has a status, a media
//! type or a field that the description lacks.

use std::collections::BTreeSet;
use std::fs;

use serde_json::{Value, json};
use torpor_model::Digest;
use torpor_server::{Rotated, Rotation, Step};

use crate::certificates::{Made, mock_directory};
use crate::harness::{Answer, Cluster, repo, wait_until};

const METHODS: [&str; 4] = ["get", "put", "post", "delete"];
const TENANT: &str = "/v1/tenants/{tenant}";
const SERVICE: &str = "/v1/tenants/{tenant}/services/{service}";

struct Described {
    cluster: Cluster,
    document: Value,
    /// The values of the paths' parameters.
    values: Vec<(&'static str, String)>,
    succeeded: BTreeSet<(String, String)>,
}

/// Clients must allow for new fields, but the description must have all that there are.
fn close_objects(value: &mut Value) {
    if let Some(object) = value.as_object_mut() {
        object.values_mut().for_each(close_objects);
        if object.contains_key("properties") {
            object.insert("additionalProperties".into(), false.into());
        }
    }
}

impl Described {
    fn fill(&self, template: &str) -> String {
        let fill = |path: String, (name, value): &(_, String)| path.replace(name, value);
        self.values.iter().fold(template.into(), fill)
    }

    #[track_caller]
    fn conforms(&self, described: &Value, media_type: &str, body: &[u8]) {
        let content = described["content"].get(media_type).expect(media_type);
        if !media_type.ends_with("json") {
            return;
        }
        let mut schema = content["schema"].clone();
        schema["components"] = self.document["components"].clone();
        let (mut compiler, mut schemas) = (boon::Compiler::new(), boon::Schemas::new());
        compiler.add_resource("urn:torpor:control", schema).unwrap();
        let index = compiler.compile("urn:torpor:control", &mut schemas).unwrap();
        let value = serde_json::from_slice(body).unwrap();
        schemas.validate(&value, index).unwrap_or_else(|error| panic!("{error:#}\nin {value}"));
    }

    /// `request` is a method and a path, where `T` stands for a tenant's and `S` for a service's.
    #[track_caller]
    fn send(&mut self, request: &str, body: impl Into<Vec<u8>>) -> Answer {
        let (method, path) = request.split_once(' ').unwrap();
        let (path, body) = (path.replace('T', TENANT).replace('S', SERVICE), body.into());
        let operation = self.document["paths"][&path].get(method).expect(request);
        let ask = self.cluster.control(0, &self.fill(&path)).post(body.clone());
        let answer = ask.method(&method.to_uppercase()).send();
        let responses = &operation["responses"];
        let mut response = match answer.status {
            400.. => &responses["default"],
            status => responses.get(status.to_string()).unwrap_or_else(|| panic!("{answer:?}")),
        };
        if let Some(reference) = response["$ref"].as_str() {
            response = self.document.pointer(&reference[1..]).unwrap();
        }
        let media_type = answer.header("content-type").unwrap().split(';').next().unwrap();
        self.conforms(response, media_type, &answer.body);
        if answer.status < 300 {
            if let Some(asked) = operation.get("requestBody") {
                let media_type = asked["content"].as_object().unwrap().keys().next().unwrap();
                self.conforms(asked, media_type, &body);
            }
            self.succeeded.insert((path, method.into()));
        }
        answer
    }

    #[track_caller]
    fn ok(&mut self, request: &str, body: Value) -> Value {
        let answer = self.send(request, if body.is_null() { "".into() } else { body.to_string() });
        assert!(answer.status < 300, "{request}: {answer:?}");
        serde_json::from_slice(&answer.body).unwrap()
    }

    fn set(&mut self, name: &'static str, value: impl ToString) {
        self.values.insert(0, (name, value.to_string()));
    }

    fn use_a_service(&mut self) {
        let code = fs::read(repo("guests/capable.wasm")).unwrap();
        let digest = Digest::of(&code);
        self.set("{digest}", digest);
        assert_eq!(self.send("get S", "").status, 404);
        for status in [201, 200] {
            assert_eq!(self.send("put S/components/{digest}", code.clone()).status, status);
        }
        assert_eq!(self.send("get S/components/{digest}", "").body, code);
        let deploy = json!({
            "component": digest, "limits": {"cpu": "10s"}, "variables": {"a": "b"},
            "capabilities": {"key_value_stores": ["default"]}, "secrets": {"B": "c"},
            "schedules": [{"cron": "* * * * * *", "path": "/"}], "sticky_header": "x-user",
            "credential_headers": ["x-user"], "jobs": {"attempts": 1}, "websockets": true,
        });
        self.ok("post S/generations", deploy);
        let routes = json!([{"prefix": "/", "component": digest}]);
        self.ok("post S/generations", json!({"routes": routes, "canary": 10}));
        self.ok("post S/generations", json!({"rollout": 100}));
        self.ok("post S/generations", json!({"rollback": true}));
        self.ok("post S/generations", json!({"rollback_to": 1, "with_secrets": true}));
        self.set("{channel}", "room");
        self.send("post S/channels/{channel}", "hello");
        let item = json!({"channel": "room", "formats": {"ws-message": {"content": "hello"}}});
        self.ok("post S/publish", json!({"items": [item]}));
        self.set("{store}", "default");
        self.send("put S/stores/{store}/keys/{key}", [0xff]);
        self.ok("post S/stores/{store}/entries", json!({"items": [{"key": "a", "value": "b"}]}));
        let write = json!({"op": "set", "key": "a", "value": "c", "ttl_ms": 60_000});
        let batch = json!({"conditions": [{"key": "a", "exists": true}], "writes": [write]});
        self.ok("post S/stores/{store}/batch", batch);
        for read in ["keys", "keys/{key}", "entries"] {
            self.send(&format!("get S/stores/{{store}}/{read}"), "");
        }
        self.ok("delete S/stores/{store}/keys/{key}", Value::Null);
        self.use_jobs();
        self.send("put S/secrets/{secret}", "value");
        self.ok("delete S/secrets/{secret}", Value::Null);
        self.cluster.call(0, "a", "/").post("print\nline\n").send().text();
        self.cluster.call(0, "a", "/").key("k").post("print\n").send();
        for (list, filled) in [
            ("S/logs", "/items/0"),
            ("S/requests", "/items/0"),
            ("S/stats", "/revisions/0"),
            ("S/schedules", "/items/0/recent/0"),
            ("T/usage", "/items/0"),
            ("/v1/activity", "/busiest/0"),
            ("T/activity", "/points/0"),
            ("/v1/top", "/items/0"),
            ("T/top", "/items/0"),
            ("/v1/usage", "/items/0"),
        ] {
            wait_until(list, || {
                self.ok(&format!("get {list}"), Value::Null).pointer(filled).is_some()
            });
        }
        for read in ["S", "S/calls/{key}", "S/generations/{generation}", "T/services"] {
            self.ok(&format!("get {read}"), Value::Null);
        }
        self.ok("put S/hold", Value::Null);
        self.ok("delete S/hold", Value::Null);
        self.ok("post S/prune", json!({"keep": 5}));
        let begun = self.ok("post S/restore", json!({"replace": true}))["generation"].to_string();
        self.set("{generation}", begun);
        let nothing = torpor_server::backup::Fill::Outcomes(Vec::new()).encode();
        self.send("post S/restore/{generation}/data", nothing).json(200);
        self.ok("post S/restore/{generation}/release", json!({"stable": {"component": digest}}));
        self.ok("delete S", Value::Null);
        self.ok("get S/generations", Value::Null);
    }

    fn use_jobs(&mut self) {
        let job = json!({"path": "/?a", "headers": {"a": "b"}, "body": "trap", "delay_ms": 1});
        let id = self.ok("post S/jobs", job)["id"].take();
        self.set("{job}", id.as_str().unwrap());
        for change in ["post S/jobs/{job}/retry", "delete S/jobs/{job}"] {
            wait_until("its death", || self.ok("get S/jobs/{job}", Value::Null)["state"] == "dead");
            self.ok(change, Value::Null);
        }
        self.ok("get S/jobs", Value::Null);
    }

    fn use_files(&mut self) {
        let part = Digest::of(b"hi");
        let listing = json!({
            "parts": [{"digest": part, "size": 2}],
            "files": {"a.html": {"digest": part, "size": 2, "at": [[0, 0]]}},
        });
        let listing = listing.to_string();
        self.set("{service}", "site");
        for (kind, bytes) in [("parts", "hi"), ("listings", &listing)] {
            self.set("{digest}", Digest::of(bytes.as_bytes()));
            for status in [201, 200] {
                assert_eq!(self.send(&format!("put S/{kind}/{{digest}}"), bytes).status, status);
            }
            assert_eq!(self.send(&format!("get S/{kind}/{{digest}}"), "").body, bytes);
        }
        let route = json!({
            "prefix": "/", "files": Digest::of(listing.as_bytes()), "index": "a.html",
            "fallback": "a.html", "fallback_status": 404, "precompressed": true,
            "headers": {"x-a": "b"},
        });
        self.ok("post S/generations", json!({"routes": [route]}));
        self.ok("get S", Value::Null);
    }

    fn use_a_domain(&mut self) {
        let (name, path) = ("certified.test", "/v1/certificates/{name}");
        self.set("{host}", name);
        self.set("{name}", name);
        self.ok("put S/domains/{host}", Value::Null);
        self.ok(&format!("post {path}/renew"), Value::Null);
        self.send(&format!("put {path}"), Made::new(name).pem());
        assert_eq!(self.ok("get S/domains", Value::Null)["items"][0]["host"], name);
        self.ok("put /v1/cluster/acme", mock_directory());
        for path in ["/v1/cluster/acme", path] {
            self.ok(&format!("get {path}"), Value::Null);
            self.ok(&format!("delete {path}"), Value::Null);
        }
        self.ok("delete S/domains/{host}", Value::Null);
    }

    fn use_a_tenant(&mut self) {
        self.ok("put T", json!({"services": 10}));
        self.ok("put T", json!({"storage_bytes": null}));
        let token = self
            .ok("post T/tokens", json!({"label": "ci", "scopes": ["logs"], "expires_in": "1h"}));
        self.set("{id}", token["id"].as_str().unwrap());
        for read in ["T", "T/state", "T/tokens", "T/audit", "/v1/tenants"] {
            self.ok(&format!("get {read}"), Value::Null);
        }
        self.ok("post T/tokens/{id}/reinstate", Value::Null);
        self.ok("delete T/tokens/{id}", Value::Null);
        for request in ["post T/suspend", "post T/resume", "get T/audit"] {
            self.ok(request, Value::Null);
        }
        self.set("{tenant}", "gone");
        self.ok("put T", json!({}));
        self.ok("delete T", Value::Null);
    }

    /// The member never starts, so it is never given a replica.
    fn use_the_cluster(&mut self) {
        let holder = self.ok("get /v1/node/credentials", Value::Null);
        let rotation =
            Rotation::open(&self.cluster.path(".torpor"), Rotated::Certificates).unwrap();
        let update = rotation.update(Step::TrustBoth, &serde_json::from_value(holder).unwrap());
        self.ok("put /v1/node/credentials", json!(update.unwrap()));
        drop(rotation);
        let inviter = torpor_server::Inviter::open(&self.cluster.path(".torpor")).unwrap();
        let absent = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let peer = absent.local_addr().unwrap();
        let join = json!({"cluster": inviter.cluster_id(), "zone": "local", "peer": peer});
        self.ok("put /v1/cluster/members/{member}", join);
        for read in ["/healthz", "/readyz", "/metrics", "/v1/node", "/v1/cluster", "/v1/map"] {
            self.send(&format!("get {read}"), "");
        }
        self.ok("get /v1/cluster/metrics-token", Value::Null);
        self.ok("get /v1/cluster/map-token", Value::Null);
        self.ok("get /v1/map/domains", Value::Null);
        self.ok("post /v1/cluster/upgrade", json!({"step": "confirm"}));
        self.ok("post /v1/cluster/trust-disks", json!({"boots": {"n2": "0"}}));
        self.ok("post /v1/cluster/recover", json!({"without_survivor": "empty"}));
        // The first page of the first shard, and the code of the service.
        self.send("post /v1/cluster/backup/rows", [7, 0, 0, 0, 0]);
        let digest = Digest::of(&fs::read(repo(crate::key_value::CAPABLE)).unwrap());
        self.send("post /v1/cluster/backup/code", [&[7, 0, 1][..], &digest.0].concat());
        self.send("post /v1/cluster/backup/sign", [&[7][..], &digest.0].concat());
        self.send("post /v1/cluster/backup/made", [7, 0, 0]);
        self.ok("post /v1/cluster/members/{member}/drain", Value::Null);
        self.ok("delete /v1/cluster/members/{member}", Value::Null);
    }
}

#[test]
fn the_description_matches_the_server() {
    let text = fs::read_to_string(repo("docs/openapi.yaml")).unwrap();
    let mut document: Value = serde_norway::from_str(&text).unwrap();
    for reference in text.split("\"#").skip(1).filter_map(|it| it.split('"').next()) {
        assert!(document.pointer(reference).is_some(), "nothing lies at {reference}");
    }
    close_objects(&mut document["components"]["schemas"]);
    let names = ["{tenant}", "{service}", "{member}", "{generation}", "{key}", "{secret}"];
    let values = names.into_iter().zip(["default", "a", "n2", "2", "k", "A"].map(String::from));
    let (cluster, values) = (Cluster::start(1), values.collect());
    let mut api = Described { cluster, document, values, succeeded: BTreeSet::new() };
    api.use_a_service();
    api.use_files();
    api.use_a_domain();
    api.use_a_tenant();
    api.use_the_cluster();
    drop(api.cluster);
    let doubted;
    (api.cluster, doubted) = crate::released::of_0_5::with_a_tenant_in_doubt();
    api.set("{tenant}", doubted);
    api.ok("post T/resume-new-owner", Value::Null);

    for (path, item) in api.document["paths"].as_object().unwrap() {
        let refusal = api.cluster.control(0, &api.fill(path)).method("PATCH").send();
        let allowed = refusal.header("allow").unwrap().to_lowercase();
        for method in METHODS {
            let described = item.get(method);
            assert_eq!(described.is_some(), allowed.contains(method), "{method} {path}");
            let Some(operation) = described else { continue };
            assert!(api.succeeded.contains(&(path.clone(), method.into())), "{method} {path}");
            let anonymous =
                api.cluster.anonymous(0, &api.fill(path)).method(&method.to_uppercase());
            let is_open = operation["security"] == json!([]);
            assert_eq!(anonymous.send().status != 401, is_open, "{method} {path}");
        }
    }
}

#[test]
fn an_earlier_command_gets_no_rows_to_back_up() {
    let cluster = Cluster::start(1);
    let refusal = cluster.control(0, "/v1/cluster/backup/rows").post(vec![1, 0, 0, 0, 0]).send();
    assert!(refusal.problem(400, "invalid_request").contains("that the cluster runs"));
}
