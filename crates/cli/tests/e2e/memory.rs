//! A small node among larger ones stays within its memory, whatever they and its guests hand it.

use torpor_model::limits::{BODY_BYTES_MAX, KEYED_BODY_BYTES_MAX};

use crate::harness::{Cluster, PROBE, process};

const MEMORY_MIB: u64 = 512;
const CLIENTS: usize = 48;

#[test]
fn forwarded_bodies_and_recorded_answers_count() {
    let mut cluster = Cluster::start(3);
    cluster.configure(0, "memory", format!("{MEMORY_MIB}MiB"));
    cluster.power_cut();
    cluster.deploy("probe", PROBE, "");
    let (cluster, body) = (&cluster, &bytes::Bytes::from(vec![b'x'; BODY_BYTES_MAX / 2]));
    let answer = &format!("/bytes/{}", KEYED_BODY_BYTES_MAX / 10 * 9);
    let client = |number: usize| {
        let call = |path| cluster.call(number % 3, "probe", path);
        for round in 0..6 {
            // A refusal can close the connection before the body is sent.
            if let Ok(echo) = call("/echo").post(body.clone()).once() {
                assert!(echo.status != 200 || echo.body.ends_with(body));
            }
            call(answer).key(&format!("{number}-{round}")).once().unwrap();
        }
    };
    std::thread::scope(|scope| {
        (0..CLIENTS).for_each(|number| _ = scope.spawn(move || client(number)))
    });

    let peak_mib = process::peak_kib(cluster.pid(0)) >> 10;
    assert!(peak_mib < MEMORY_MIB * 5 / 8, "the node's own process took {peak_mib} MiB");
    assert_eq!(cluster.call(0, "probe", "/bytes/3").send().text(), "xxx");
}
