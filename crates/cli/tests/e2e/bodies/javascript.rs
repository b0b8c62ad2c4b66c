//! Bodies in JavaScript: on Torpor's own engine, and on that of componentize-js, where the host catches what it can see.

use torpor_check::expect_failure;

use super::{PLAIN_JS, PLAIN_SCRIPT, deploy, serving, wait_logged};
use crate::harness::{Cluster, Origin};

#[test]
#[ignore = "needs the components that `guests/build.sh large` builds"]
fn javascript_gives_a_whole_body_or_a_failure() {
    gives_a_whole_body_or_a_failure(PLAIN_JS, r#"Exception: (new Error("as asked""#, 502);
    gives_a_whole_body_or_a_failure(PLAIN_SCRIPT, "Error: as asked", 500);
}

/// `upload_status` is that of a call which does not catch the failure of its upload.
fn gives_a_whole_body_or_a_failure(component: &str, logged: &str, upload_status: u16) {
    let (cluster, origin) = serving(1, &[("js", component)]);
    let call = |path: &str| cluster.call(0, "js", &format!("/{path}?{}", origin.url));
    assert_eq!(call("whole").send().text(), "the first half");
    assert_eq!(call("prints-the-warning").send().text(), "printed");
    assert_eq!(call("prints-the-warning-midway").send().text(), "the first half, and the second");
    assert_eq!(call("redirects").send().status, 301);
    for path in ["throws", "gives-text", "gives-long-text", "stalls", "timer-throws"] {
        call(path).send().problem(502, "guest_trapped");
    }
    wait_logged(&cluster, "js", logged);
    assert_eq!(call("upload-throws").send().status, upload_status);
    assert!(call("upload-stalls").send().status >= 500);
    assert_eq!(call("proxies").post("passed on").send().text(), "passed on");
    assert_eq!(origin.requests().len(), 1, "half an upload was sent");
    assert_eq!(call("forwards").post("as options").send().text(), "as options");
    assert_eq!(call("gives-a-used-stream").send().text(), "refused");
    for path in ["gives-a-piped-stream", "reads-what-it-gives"] {
        assert!(call(path).send().status >= 500, "{path}");
    }
}

#[test]
#[ignore = "needs the components that `guests/build.sh large` builds"]
fn a_build_that_hides_the_engines_warnings_is_refused() {
    let cluster = Cluster::start(1);
    cluster.manifest("js", "guests/target/large/no-stdio.wasm", "");
    for verb in ["check", "deploy"] {
        cluster.cli(&[verb]).fails(1, "--disable stdio");
    }
}

type Case = fn(&Cluster, &Origin);

/// What the engine of componentize-js gets wrong where no host can see it.
const FAULTS: [(&str, Case); 29] = [
    ("a view of a buffer is sent from the buffer's start", |cluster, _| {
        for path in ["/gives-a-view", "/gives-a-view-by-constructor"] {
            assert_eq!(cluster.call(0, "js", path).send().text(), "the first half, public");
        }
    }),
    ("half an upload is sent as whole", |cluster, origin| {
        // The request that follows the upload waits for all that was sent before it.
        cluster.call(0, "js", &format!("/upload-gives-text?{}/late/1000", origin.url)).send();
        assert!(origin.requests().iter().all(|it| !it.starts_with("POST")));
    }),
    ("a request cannot be cloned once its headers were read", |cluster, _| {
        let call = cluster.call(0, "js", "/clones").header("x-name", "any");
        assert_eq!(call.post("body").send().text(), "anybody");
    }),
    ("a request cannot be copied", |cluster, _| {
        assert_eq!(cluster.call(0, "js", "/copies").post("body").send().text(), "body");
    }),
    ("a cut gzip is taken for whole", |cluster, _| {
        unpacks_only_whole(
            cluster,
            "gzip",
            b"\x1f\x8b\x08\0\0\0\0\0\0\x03",
            b"\xf4\x58\x63\xfe\x0a\x00\x00\x00",
        );
    }),
    ("a cut zlib stream is taken for whole", |cluster, _| {
        unpacks_only_whole(cluster, "deflate", b"\x78\x01", b"\x15\xbd\x03\xfe");
    }),
    ("cut raw blocks are taken for whole", |cluster, _| {
        unpacks_only_whole(cluster, "deflate-raw", b"", b"");
    }),
    ("a form's file arrives as digits", |cluster, _| reads_forms(cluster)),
    ("a form is sent as it is later", |cluster, origin| {
        let sent = cluster.call(0, "js", &format!("/reuses-forms?{}", origin.url)).send();
        assert_eq!(sent.text(), "ann bob eve ann bob eve");
    }),
    ("a query is freed with its URL", |cluster, _| {
        assert_eq!(cluster.call(0, "js", "/keeps-a-query?user=ann").send().text(), "ann");
    }),
    ("a combined signal is freed", |cluster, _| {
        assert_eq!(cluster.call(0, "js", "/keeps-a-signal").send().text(), "aborted");
    }),
    ("an HMAC key does not own its bytes", |cluster, _| {
        // The second case of RFC 4231.
        let signature = "5bdcc146bf60754e6a042426089575c75a003f089d2739839dec58b964ec3843";
        assert_eq!(cluster.call(0, "js", "/signs").send().text(), [signature; 2].join(" "));
    }),
    ("`set` mishandles several values", |cluster, _| {
        assert_eq!(cluster.call(0, "js", "/sets").send().text(), "a,4,x,2 a,4,x,2 named");
    }),
    ("text keeps its byte order mark", |cluster, _| {
        assert_eq!(cluster.call(0, "js", "/reads-text").post("\u{feff}name").send().text(), "name");
    }),
    ("JSON with a byte order mark throws", |cluster, _| {
        assert_eq!(cluster.call(0, "js", "/reads-json").post("\u{feff}[1]").send().text(), "[1]");
    }),
    ("text in Latin-1 throws", |cluster, _| {
        let read = cluster.call(0, "js", "/reads-text").post(b"caf\xe9".to_vec()).send();
        assert_eq!(read.text(), "caf\u{fffd}");
    }),
    ("a slice to infinity is empty", |cluster, _| {
        assert_eq!(cluster.call(0, "js", "/slices").send().text(), "bcd");
    }),
    ("a body cannot be iterated over", |cluster, _| {
        assert_eq!(cluster.call(0, "js", "/iterates").post("body").send().text(), "4");
    }),
    ("a new body gets the length of the old one", |cluster, origin| {
        let answer = cluster.call(0, "js", &format!("/replaces-bodies?{}", origin.url)).send();
        assert_eq!(answer.text(), r#""a longer one""#);
    }),
    ("a stream gets the length of the body that it replaces", |cluster, _| {
        assert_eq!(cluster.call(0, "js", "/zips-its-response").send().status, 200);
    }),
    ("the engine's own length is copied with the other headers", |cluster, _| {
        assert_eq!(cluster.call(0, "js", "/copies-each-header").send().text(), "a longer one");
    }),
    ("an upload ignores its signal", |cluster, origin| {
        let answer = cluster.call(0, "js", &format!("/aborts-an-upload?{}", origin.url)).send();
        assert_eq!(answer.text(), "aborted");
    }),
    ("an aborted upload is sent as whole", |cluster, origin| {
        let answer =
            cluster.call(0, "js", &format!("/aborts-half-an-upload?{}", origin.url)).send();
        assert_eq!(answer.text(), "!");
        assert!(origin.requests().iter().all(|it| !it.starts_with("PATCH")));
    }),
    ("a compressed answer is read as text", |cluster, origin| {
        let answer = cluster.call(0, "js", &format!("/reads-packed-text?{}", origin.url)).send();
        assert_eq!(answer.text(), "[1] 1 refused");
    }),
    ("a compressed answer's bytes stay packed", |cluster, origin| {
        let answer = cluster.call(0, "js", &format!("/reads-packed-bytes?{}", origin.url)).send();
        assert_eq!(answer.text(), "3");
    }),
    ("a proxy passes on packed bytes as plain ones", |cluster, origin| {
        for way in ["whole", "with-headers", "without-headers"] {
            let call = cluster.call(0, "js", &format!("/passes-on-packed?{}", origin.url));
            let answer = call.header("x-way", way).header("x-coding", "gzip").send();
            assert_eq!((answer.header("content-encoding"), answer.text()), (None, "[1]"), "{way}");
        }
    }),
    ("a proxy asks for a coding that it cannot unpack", |cluster, origin| {
        let call = cluster.call(0, "js", &format!("/forwards?{}", origin.url));
        call.header("accept-encoding", "br, gzip;q=0.9, zstd, *").send().text();
        assert!(origin.requests().pop().unwrap().contains("accept-encoding: br, gzip;q=0.9\r\n"));
    }),
    ("a piped body cannot be left at its last chunk", |cluster, origin| {
        let answer = cluster.call(0, "js", &format!("/leaves-a-piped-body?{}", origin.url)).send();
        assert_eq!(answer.text(), "any");
    }),
    ("a message's blob has no type", |cluster, _| {
        let call = cluster.call(0, "js", "/reads-a-blob").header("content-type", "image/png");
        assert_eq!(call.post("any").send().text(), "image/png");
    }),
];

fn reads_forms(cluster: &Cluster) {
    let part = |head: &str, content: &str| {
        format!("--edge\r\nContent-Disposition: form-data; {head}\r\n\r\n{content}\r\n")
    };
    let parts = [
        part("name=\"a\"; filename=\"f\"\r\nContent-Type: image/png", "\r\n\r\n--edg\0\r"),
        "--edge\r\nContent-Disposition: form-data; name=\"c\"\r\n\r\n".into(),
        part("name=\"b\"", "é"),
        part("name=\"a\"; filename=\"g\"", ""),
    ];
    let read = |boundary: &str, body: String| {
        let kind = format!("multipart/form-data; boundary={boundary}");
        cluster.call(0, "js", "/reads-a-form").header("content-type", &kind).post(body).send()
    };
    let expected = r#"[["a","f","image/png","\r\n\r\n--edg\u0000\r"],["c",""],["b","é"],["a","g","text/plain",""]]"#;
    for (boundary, end) in [("edge; charset=utf-8", "--edge--"), ("\"edge\"", "--edge--\r\n\r\n")] {
        assert_eq!(read(boundary, parts.concat() + end).text(), expected);
    }
    assert_eq!(read("edge", parts.concat()).text(), "malformed");
    assert_eq!(read("EDGE", parts.concat() + "--edge--").text(), "malformed");
}

fn unpacks_only_whole(cluster: &Cluster, format: &str, header: &[u8], trailer: &[u8]) {
    const STORED_BLOCKS: &[u8] = b"\0\x04\0\xfb\xfftwo \x01\x06\0\xf9\xffhalves";
    let whole = [header, STORED_BLOCKS, trailer].concat();
    let unpack = |packed: &[u8]| {
        cluster.call(0, "js", &format!("/unzips?{format}")).post(packed.to_vec()).send()
    };
    assert_eq!(unpack(&whole).text(), "two halves");
    let long: String = (0..30_000u64).map(|it| (it * it).to_string()).collect();
    let again = cluster.call(0, "js", &format!("/rezips?{format}")).post(long.clone()).send();
    assert!(again.text() == long, "{format} came back as {} bytes", again.text().len());
    for length in 0..whole.len() {
        unpack(&whole[..length]).problem(502, "guest_trapped");
    }
    for at in whole.len() - trailer.len()..whole.len() {
        let mut damaged = whole.clone();
        damaged[at] ^= 1;
        unpack(&damaged).problem(502, "guest_trapped");
    }
}

#[test]
#[ignore = "needs the components that `guests/build.sh large` builds"]
fn torpors_engine_has_none_of_the_faults() {
    let (cluster, origin) = serving(1, &[("js", PLAIN_SCRIPT)]);
    FAULTS.iter().for_each(|(_, case)| case(&cluster, &origin));
}

#[test]
#[ignore = "needs the components that `guests/build.sh large` builds"]
fn known_issue_a_stock_build_has_the_faults() {
    let (cluster, origin) = serving(1, &[("js", PLAIN_JS)]);
    assert_eq!(cluster.call(0, "js", "/whole").send().text(), "the first half");
    for (issue, case) in FAULTS {
        expect_failure(issue, || case(&cluster, &origin));
    }
}

#[test]
#[ignore = "needs the components that `guests/build.sh large` builds"]
fn known_issue_a_stock_build_keeps_the_fetches_that_were_aborted() {
    let (cluster, origin) = serving(1, &[("js", PLAIN_JS)]);
    assert_eq!(cluster.call(0, "js", "/whole").send().text(), "the first half");
    let call = cluster.call(0, "js", &format!("/aborts-many?{}", origin.url));
    let answer = call.header("torpor-timeout-ms", "3000").send();
    expect_failure("the next fetch waits for them", || assert_eq!(answer.status, 200));
}

#[test]
#[ignore = "needs the components that `guests/build.sh large` builds"]
fn known_issue_a_guest_that_prints_the_engines_warning_as_its_body_ends_fails() {
    let (cluster, _) = serving(1, &[("js", PLAIN_JS)]);
    assert_eq!(cluster.call(0, "js", "/whole").send().text(), "the first half");
    let answer = cluster.call(0, "js", "/prints-the-warning-last").send();
    wait_logged(&cluster, "js", "event loop terminated");
    expect_failure("it does just what the engine does", || assert_eq!(answer.status, 200));
}

#[test]
#[ignore = "needs the components that `guests/build.sh large` builds"]
fn torpors_engine_spoils_no_clone_pipe_length_or_proxy() {
    let (cluster, origin) = serving(1, &[("js", PLAIN_SCRIPT)]);
    for (path, expected) in [
        ("retries-with-a-clone", "two halves"),
        ("aborts-a-piped-upload", "handled"),
        ("reads-unpacked-text", "[1]"),
        ("aborts-many", ""),
    ] {
        let call = cluster.call(0, "js", &format!("/{path}?{}", origin.url));
        assert_eq!(call.post("any").send().text(), expected, "{path}");
    }
    let answer = cluster.call(0, "js", "/states-a-length").method("HEAD").send();
    assert_eq!(answer.header("content-length"), Some("13"));
    a_proxy_passes_on_a_redirect_but_no_packed_bytes(&cluster, &origin);
}

fn a_proxy_passes_on_a_redirect_but_no_packed_bytes(cluster: &Cluster, origin: &Origin) {
    let redirect = "HTTP/1.1 302 Found\r\nlocation: /next\r\ncontent-length: 0\r\n\r\n";
    let answer = cluster.call(0, "js", &format!("/forwards?{}/raw", origin.url)).post(redirect);
    assert_eq!(answer.send().header("location"), Some("/next"));
    for way in ["whole", "without-headers"] {
        let pass_on = |coding| {
            let call = cluster.call(0, "js", &format!("/passes-on-packed?{}", origin.url));
            call.header("x-way", way).header("x-coding", coding).send()
        };
        pass_on("br").problem(502, "guest_trapped");
        assert_eq!(pass_on("zstd").status, 500);
    }
    wait_logged(cluster, "js", "the format zstd is not supported");
}

#[test]
#[ignore = "needs the components that `guests/build.sh large` builds"]
fn known_issue_a_stock_build_runs_out_of_memory_on_a_long_string_in_json() {
    let (cluster, _) = serving(1, &[("js", PLAIN_JS)]);
    assert_eq!(cluster.call(0, "js", "/whole").send().text(), "the first half");
    let answer = cluster.call(0, "js", "/writes-long-json").send();
    expect_failure("2 MB do not fit in 128 MiB", || assert_eq!(answer.status, 200));
}

/// A stock build fails this only by chance, so it is no case of [`FAULTS`].
#[test]
#[ignore = "needs the components that `guests/build.sh large` builds"]
fn a_digest_is_the_same_whenever_garbage_is_collected() {
    let cluster = Cluster::start(1);
    deploy(&cluster, "js", PLAIN_SCRIPT, "limits = { cpu = '5min', timeout = '5min' }");
    assert_eq!(cluster.call(0, "js", "/digests").send().text(), "1");
}
