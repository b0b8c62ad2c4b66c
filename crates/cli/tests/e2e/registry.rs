//! Deploys from an OCI registry, which is a mock on loopback.

use std::fs;
use std::io::{BufRead, BufReader, Write};
use std::net::TcpListener;
use std::sync::{Arc, Mutex};

use serde_json::json;
use torpor_model::Digest;

use crate::harness::{Cluster, HELLO, Ran, repo, run};

/// A status with any further header lines, and a body.
type Reply = (String, Vec<u8>);

/// Starts a server, which is told its own address, the target and the `Authorization`.
fn serve(answer: impl Fn(&str, &str, Option<&str>) -> Reply + Send + 'static) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap().to_string();
    let own = address.clone();
    std::thread::spawn(move || {
        for mut socket in listener.incoming().flatten() {
            let lines = BufReader::new(&socket).lines().map_while(Result::ok);
            let head: Vec<_> = lines.take_while(|line| !line.is_empty()).collect();
            let authorization = head.iter().find_map(|it| it.strip_prefix("authorization: "));
            let (status, body) = answer(&own, head[0].split(' ').nth(1).unwrap(), authorization);
            let head = format!("HTTP/1.1 {status}\r\ncontent-length: {}\r\n\r\n", body.len());
            socket.write_all(&[head.as_bytes(), &body].concat()).unwrap();
        }
    });
    address
}

fn manifest(media_type: &str, digest: Digest, size: usize) -> Vec<u8> {
    let layer = json!({"mediaType": media_type, "digest": digest, "size": size});
    json!({"schemaVersion": 2, "layers": [layer]}).to_string().into()
}

/// Returns its address, and the digest of the manifest of `team/hello:v1`. It wants a token, and
/// redirects to a store that takes none. Every digest names that manifest, and that component.
fn registry() -> (String, Digest) {
    let code = fs::read(repo(HELLO)).unwrap();
    let (digest, size) = (Digest::of(&code), code.len());
    let good = manifest("application/wasm", digest, size);
    let resolved = Digest::of(&good);
    let ok = |body: Vec<u8>| ("200 OK".to_string(), body);
    let bare = |status: &str| (status.to_string(), Vec::new());
    let store = serve(move |_, _, authorization| match authorization {
        None => ok(code.clone()),
        Some(_) => bare("400 Bad Request"),
    });
    let registry = serve(move |own, target, authorization| {
        if target == "/token?service=mock&scope=repository%3Ateam%2Fhello%3Apull" {
            let known = authorization == Some("Basic bWU6cHc=");
            return if known { ok(br#"{"token":"t"}"#.into()) } else { bare("401 No") };
        }
        if authorization != Some("Bearer t") {
            let challenge = format!("Bearer realm=\"http://{own}/token\",service=\"mock\"");
            return bare(&format!("401 No\r\nwww-authenticate: {challenge}"));
        }
        match target.strip_prefix("/v2/team/hello/").and_then(|it| it.split_once('/')).unwrap() {
            ("blobs", _) => bare(&format!("307 Moved\r\nlocation: http://{store}/blob?signed")),
            (_, "image") => ok(manifest("application/vnd.oci.image.layer.v1.tar", digest, size)),
            (_, "huge") => ok(manifest("application/wasm", digest, 1 << 30)),
            (_, "forged") => ok(manifest("application/wasm", Digest::of(b"other"), size)),
            (_, name) if name == "v1" || name.starts_with("sha256:") => ok(good.clone()),
            _ => bare("404 Not Found"),
        }
    });
    (registry, resolved)
}

fn pull(cluster: &Cluster, reference: &str, logins: &str) -> Ran {
    run(cluster.command(&["deploy", reference]).env("TORPOR_REGISTRY_LOGIN", logins))
}

#[test]
fn relative_redirects_and_other_spellings_of_a_challenge_are_followed() {
    let registry = serve(|own, target, authorization| {
        let bare = |status: &str| (status.to_string(), Vec::new());
        match (target.split('?').next().unwrap(), authorization) {
            ("/token", _) => ("200 OK".into(), br#"{"token":"","access_token":"t"}"#.into()),
            (_, None) => {
                bare(&format!("401 No\r\nwww-authenticate: Bearer Realm=\"http://{own}/token\""))
            }
            ("/v2/a/manifests/latest", Some("Bearer t")) => bare("307 Moved\r\nlocation: ../moved"),
            ("/v2/a/moved", _) => bare(&format!("307 Moved\r\nlocation: //{own}/last")),
            ("/last", _) => ("200 OK".into(), br#"{"layers":[]}"#.into()),
            _ => bare("404 Not Found"),
        }
    });
    pull(&Cluster::unfounded(0), &format!("oci://{registry}/a"), "")
        .fails(1, "0 WebAssembly layers");
}

#[test]
fn a_reference_is_resolved_to_a_digest_and_checked_against_it() {
    let (cluster, (registry, resolved)) = (Cluster::start(1), registry());
    let deploy = |version: &str, login: &str| {
        let reference = format!("oci://{registry}/team/hello{version}");
        pull(&cluster, &reference, &format!("{registry}={login}"))
    };
    deploy(":v1", "me:wrong").fails(1, "set TORPOR_REGISTRY_LOGIN");
    deploy("", "me:pw").fails(1, "hello:latest: the registry answered 404");
    deploy(":image", "me:pw").fails(1, "it has 0 WebAssembly layers");
    deploy(":huge", "me:pw").fails(1, "at most 128MiB");
    deploy(":forged", "me:pw").fails(1, "does not match its digest");
    deploy(&format!("@{}", Digest::of(b"other")), "me:pw").fails(1, "another manifest");
    deploy("/../x", "me:pw").fails(2, "oci://HOST/REPOSITORY");
    assert_eq!(cluster.cli(&["list", "--json"]).json(), json!([]));

    let by_tag = deploy(":v1", "me:pw");
    assert!(by_tag.stderr.contains(&format!("/team/hello@{resolved}")), "{by_tag:?}");
    by_tag.ok();
    deploy(&format!("@{resolved}"), "me:pw").ok();
    cluster.assert_hello(0..1, 2, "Hello from Torpor!");
}

/// Starts a server that refuses everything with `challenge`, and notes each `Authorization`.
fn challenger(challenge: String, heard: &Arc<Mutex<Vec<String>>>) -> String {
    let heard = heard.clone();
    serve(move |own, _, authorization| {
        heard.lock().unwrap().extend(authorization.map(|it| format!("{own} {it}")));
        (format!("401 No\r\nwww-authenticate: {}", challenge.replace("OWN", own)), Vec::new())
    })
}

#[test]
fn a_password_goes_only_to_the_hosts_that_its_login_names() {
    let (cluster, heard) = (Cluster::start(1), Arc::default());
    let basic = challenger("Basic realm=\"x\"".into(), &heard);
    let bearer = challenger("Bearer realm=\"http://OWN/token\"".into(), &heard);
    let delegating = challenger(format!("Bearer realm=\"http://{basic}/token\""), &heard);
    let location = format!("307 Moved\r\nlocation: http://{basic}/x");
    let redirecting = serve(move |_, _, authorization| match authorization {
        None => ("401 No".into(), Vec::new()),
        Some(_) => (location.clone(), Vec::new()),
    });
    let refused = |registry: &str, logins: &str| {
        let ran = pull(&cluster, &format!("oci://{registry}/team/hello"), logins);
        assert!(ran.code == Some(1) && !ran.stderr.contains("me:pw"), "{ran:?}");
        (std::mem::take(&mut *heard.lock().unwrap()).join("\n"), ran.stderr)
    };
    for registry in [&basic, &bearer, &delegating] {
        for logins in ["me:pw", "registry.example.com=me:pw"] {
            assert_eq!(refused(registry, logins).0, "");
        }
    }
    assert_eq!(refused(&redirecting, &format!("{redirecting}=me:pw")).0, "");
    let (sent, advice) = refused(&delegating, &format!("{basic}=other:pw\n{delegating}=me:pw"));
    assert_eq!(sent, "");
    assert!(advice.contains(&format!("{delegating},{basic}=USER:PASSWORD")), "{advice}");

    for registry in [&basic, &delegating] {
        let logins = format!("{bearer}=other:pw\n{delegating},{basic}=me:pw");
        assert_eq!(refused(registry, &logins).0, format!("{basic} Basic bWU6cHc="));
    }
}
