//! Members that share no group keep one connection, and open others while they need them.

use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::SeqCst;

use torpor_state::map::Shard;

use super::*;

const LARGE_BYTES: usize = 1 << 20;

/// Counts the connections between the two, and can keep new ones waiting.
#[derive(Default)]
struct Relay {
    open: AtomicUsize,
    gate: tokio::sync::Mutex<()>,
}

impl Relay {
    async fn run(self: Arc<Self>, listener: TcpListener, target: String) {
        loop {
            let (mut near, relay) = (listener.accept().await.unwrap().0, self.clone());
            drop(self.gate.lock().await);
            let mut far = TcpStream::connect(&target).await.unwrap();
            self.open.fetch_add(1, SeqCst);
            tokio::spawn(async move {
                _ = tokio::io::copy_bidirectional(&mut near, &mut far).await;
                relay.open.fetch_sub(1, SeqCst);
            });
        }
    }

    async fn comes_to(&self, connections: usize) {
        let counted = async {
            while self.open.load(SeqCst) != connections {
                tokio::time::sleep(Duration::from_millis(5)).await;
            }
        };
        tokio::time::timeout(WAIT_MAX, counted).await.unwrap();
    }
}

/// The dialer comes first. No task runs before both have the map that parts them.
async fn strangers(dir: &Path) -> ([End; 2], Arc<Relay>) {
    let [own, other, relayed] = [listener().await, listener().await, listener().await];
    let ends = [(DIALER, own.0), (ANSWERER, other.0)].map(|(node, listener)| {
        let end = End::start(dir, node, listener, &relayed.1);
        let mut map = ClusterMap::clone(&end.links.map());
        let alone = |it: &Shard| Shard { replicas: vec![DIALER], ..it.clone() };
        map.root.replicas = vec![DIALER];
        map.shards = Vec::from_iter(map.shards.iter().map(alone)).into();
        end.links.follow(Arc::new(map));
        end
    });
    let relay = Arc::<Relay>::default();
    tokio::spawn(relay.clone().run(relayed.0, other.1));
    tokio::join!(ends[0].linked(), ends[1].linked());
    (ends, relay)
}

fn send(from: &End, lane: Lane, sequence: u64, bytes: usize) {
    let to = if from.links.credentials.node == DIALER { ANSWERER } else { DIALER };
    assert!(from.send(to, lane, Envelope { lane, ..envelope(sequence, bytes) }));
}

#[tokio::test]
async fn small_envelopes_need_no_further_connection_and_pass_the_large_ones_that_do() {
    let dir = issue(&charter_of(2));
    let ([mut dialer, answerer], relay) = strangers(dir.path()).await;
    relay.comes_to(1).await;
    let shut = relay.gate.lock().await;
    send(&answerer, Lane::Bodies, 10, LARGE_BYTES);
    send(&answerer, Lane::Log, 1, 0);
    send(&answerer, Lane::Log, 10, LARGE_BYTES);
    send(&answerer, Lane::Control, 2, 0);
    send(&answerer, Lane::Calls, 3, 0);
    let mut small = BTreeSet::new();
    for _ in 0..3 {
        small.insert(dialer.next(ANSWERER).await.unwrap());
    }
    assert_eq!(small, [1, 2, 3].into());
    drop(shut);
    assert_eq!([dialer.next(ANSWERER).await, dialer.next(ANSWERER).await], [Some(10); 2]);
    relay.comes_to(3).await;
}

#[tokio::test]
async fn idle_connections_close_with_no_broken_link_and_open_again() {
    let dir = issue(&charter_of(2));
    let ([mut dialer, mut answerer], relay) = strangers(dir.path()).await;
    for round in 0..2 {
        relay.comes_to(1).await;
        send(&dialer, Lane::Log, round, LARGE_BYTES);
        send(&answerer, Lane::Bodies, round, LARGE_BYTES);
        for (end, peer) in [(&mut dialer, ANSWERER), (&mut answerer, DIALER)] {
            assert_eq!(end.next(peer).await, Some(round));
            assert!(!end.links.code.clone().fetch(peer, Digest::of(b"absent")).await);
        }
        assert!(relay.open.load(SeqCst) >= 5);
    }
}

#[tokio::test]
async fn a_busy_pair_gives_each_small_lane_a_connection_and_new_pool_mates_open_all() {
    let dir = issue(&charter_of(2));
    let ([dialer, answerer], relay) = strangers(dir.path()).await;
    (0..20).for_each(|sequence| send(&answerer, Lane::Calls, sequence, 8 << 10));
    relay.comes_to(3).await;
    dialer.links.follow(dialer.links.credentials.charter.map.clone());
    relay.comes_to(CHANNELS.len()).await;
}
