//! The notices of recoveries: how the operator signs one, and how a node checks and keeps them.
//!
//! A node takes a notice from anybody, if an authority that it trusts has signed it. It keeps each for
//! good, with its credentials and in its data folder, and never checks a signature again: that authority
//! may have been replaced since.
//!
//! A *reading copy* takes its operator's notice unsigned, so no other node would believe that. It never has a peer again.

use std::collections::BTreeMap;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Mutex};

use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use torpor_core::recovery::{Notice, Notices};
use torpor_model::recovery::{NoticeText, SignedNotice};
use torpor_model::{Digest, Name};
use torpor_state::map::{NodeId, RecoveryEpoch};

use super::credentials::{Charter, read_file};
use super::founding::CHARTER_FILE;
use super::keyring::Keyring;
use super::rotation::every_authority;
use crate::durable::{folder_of, sync_folder, write_durably};
use crate::log::Throttle;

const FILE: &str = "notices-1.json";
/// It lies beside that file, and becomes it on a full disk.
const SPARE_EXTENSION: &str = "spare";
const SPARE_BYTES: usize = 32 << 10;
/// It lies beside that file in a reading copy.
const READING_COPY_FILE: &str = "reading-copy";
/// One by each authority that a folder of secrets can hold.
const SIGNATURES_MAX: usize = 3;

/// Nothing else that an authority signs begins like this.
fn message(cluster: &Name, notice: &NoticeText) -> String {
    format!("torpor notice of recovery 1\n{cluster}\n{notice}")
}

/// Signs with each authority in the `secrets`, as nodes that were away may trust only the founding's,
/// and a rotation may be unfinished.
pub fn sign_notice(secrets: &Path, notice: NoticeText) -> anyhow::Result<SignedNotice> {
    let charter = Charter::read(&secrets.join(CHARTER_FILE))?;
    let message = message(&charter.cluster_id, &notice);
    let authorities = every_authority(secrets, &charter)?;
    let signatures = authorities.iter().map(|it| it.sign(message.as_bytes()).map(hex::encode));
    Ok(SignedNotice { signatures: signatures.collect::<Result<_, _>>()?, notice })
}

#[derive(Clone, Default)]
pub(crate) struct Known {
    pub notices: Notices,
    pub signed: BTreeMap<RecoveryEpoch, SignedNotice>,
}

impl Known {
    fn add(&mut self, signed: SignedNotice) {
        if let Some(notice) = Notice::decode(&signed.notice) {
            self.signed.entry(notice.epoch).or_insert(signed);
            self.notices.add(notice);
        }
    }

    pub fn all(&self) -> Vec<SignedNotice> {
        self.signed.values().cloned().collect()
    }

    pub fn latest(&self) -> Option<&SignedNotice> {
        self.signed.values().next_back()
    }

    /// The latest that names `member` as absent.
    pub fn without(&self, member: NodeId) -> Option<&SignedNotice> {
        let notice = self.notices.iter().rfind(|notice| notice.absent.contains(&member))?;
        self.signed.get(&notice.epoch)
    }
}

/// Who shows a notice.
#[derive(Clone, Copy)]
pub(crate) enum ShownBy {
    Anybody,
    /// A node that joined after a rotation cannot check earlier notices, and may be the last one left to show
    /// them. So it takes a member's word for those up to its `own` epoch, none of which can shut it out.
    Member {
        own: RecoveryEpoch,
    },
}

#[derive(Serialize, Deserialize)]
struct Stored {
    notices: Vec<SignedNotice>,
    /// Shows that they are whole, and of this cluster.
    checksum: Digest,
}

fn checksum(cluster: &Name, notices: &[SignedNotice]) -> Digest {
    Digest::of(&serde_json::to_vec(&(cluster, notices)).expect("they encode"))
}

pub(crate) struct NoticeBoard {
    keyring: Arc<Keyring>,
    known: watch::Sender<Arc<Known>>,
    /// Held for a whole update. Readers of `known` never wait for the disk.
    paths: Mutex<Vec<PathBuf>>,
    is_stored: AtomicBool,
    is_reading_copy: AtomicBool,
}

impl NoticeBoard {
    /// Takes what any of the `folders` has. A copy that is lost, old or damaged is written again.
    pub fn open(keyring: Arc<Keyring>, folders: &[&Path]) -> Arc<NoticeBoard> {
        let paths: Vec<_> = folders.iter().map(|folder| folder.join(FILE)).collect();
        let read = |path: &PathBuf| {
            let stored = read_file(path, |bytes| Ok(serde_json::from_slice::<Stored>(bytes)?));
            let is_sound = |it: &Stored| it.checksum == checksum(&keyring.cluster, &it.notices);
            stored.ok().filter(is_sound).map_or(Vec::new(), |it| it.notices)
        };
        let (copies, mut known) = (Vec::from_iter(paths.iter().map(read)), Known::default());
        copies.iter().flatten().for_each(|signed| known.add(signed.clone()));
        let is_stored = copies.iter().all(|copy| copy.len() == known.signed.len())
            || store(&keyring.cluster, &known, &paths);
        let (known, paths) = (watch::Sender::new(Arc::new(known)), paths.into());
        let is_reading_copy = folders.iter().any(|it| it.join(READING_COPY_FILE).exists()).into();
        Arc::new(NoticeBoard {
            keyring,
            known,
            paths,
            is_stored: is_stored.into(),
            is_reading_copy,
        })
    }

    pub fn is_reading_copy(&self) -> bool {
        self.is_reading_copy.load(Relaxed)
    }

    /// For good. Waits for the disk.
    pub fn become_reading_copy(&self) -> anyhow::Result<()> {
        let text = b"This copy was recovered only to read it, and has no peers.\n";
        for path in self.paths.lock().expect("a panic ends the process").iter() {
            write_durably(&path.with_file_name(READING_COPY_FILE), text)?;
        }
        self.is_reading_copy.store(true, Relaxed);
        Ok(())
    }

    /// A disk that is full already gets its spare at a later start.
    pub fn set_room_aside(folder: &Path) {
        let path = folder.join(FILE).with_extension(SPARE_EXTENSION);
        if !path.exists() {
            let _is_full = write_durably(&path, &super::token::random::<SPARE_BYTES>());
        }
    }

    pub fn is_stored(&self) -> bool {
        self.is_stored.load(Relaxed)
    }

    /// Waits for the disk.
    pub fn store_again(&self) {
        let paths = self.paths.lock().expect("a panic ends the process");
        self.is_stored.store(store(&self.keyring.cluster, &self.known(), &paths), Relaxed);
    }

    pub fn known(&self) -> Arc<Known> {
        self.known.borrow().clone()
    }

    pub fn watch(&self) -> watch::Receiver<Arc<Known>> {
        self.known.subscribe()
    }

    pub fn is_genuine(&self, SignedNotice { notice, signatures }: &SignedNotice) -> bool {
        let (keys, message) = (self.keyring.keys(), message(&self.keyring.cluster, notice));
        let mut signatures = signatures.iter().take(SIGNATURES_MAX).flat_map(hex::decode);
        self.is_reading_copy() || signatures.any(|it| keys.vouch_for(message.as_bytes(), &it))
    }

    pub fn is_news(&self, signed: &SignedNotice) -> bool {
        Notice::decode(&signed.notice).is_some_and(|it| !self.known().notices.announce(it.epoch))
    }

    /// Keeps those that are new and genuine. Waits for the disk.
    pub fn learn(&self, shown: Vec<SignedNotice>, shown_by: ShownBy) {
        let paths = self.paths.lock().expect("a panic ends the process");
        let is_past = |signed: &SignedNotice| match shown_by {
            ShownBy::Anybody => false,
            ShownBy::Member { own } => {
                Notice::decode(&signed.notice).is_some_and(|it| it.epoch <= own)
            }
        };
        let is_good = |it: &SignedNotice| self.is_news(it) && (is_past(it) || self.is_genuine(it));
        let mut news = shown.into_iter().filter(is_good);
        let Some(first) = news.next() else { return };
        let mut known = Known::clone(&self.known());
        for mut signed in news.chain([first]) {
            // Nothing signs the list of signatures, so whoever showed it may have padded it.
            signed.signatures.truncate(SIGNATURES_MAX);
            known.add(signed);
        }
        self.is_stored.store(store(&self.keyring.cluster, &known, &paths), Relaxed);
        self.known.send_replace(known.into());
    }
}

/// A node heeds a notice even if its disk is full. Says whether all copies are written.
fn store(cluster: &Name, known: &Known, paths: &[PathBuf]) -> bool {
    static FAILURES: Throttle = Throttle::new();
    let notices = known.all();
    let stored = Stored { checksum: checksum(cluster, &notices), notices };
    let bytes = serde_json::to_vec_pretty(&stored).expect("it encodes");
    let fails = |path: &&PathBuf| {
        let written = write_durably(path, &bytes).or_else(|it| use_spare(path, &bytes).or(Err(it)));
        if let Err(cause) = &written
            && FAILURES.passes()
        {
            let path = path.display();
            tracing::warn!(event = "NoticeUnsaved", %path, %cause, "cannot keep a recovery's notice there");
        }
        written.is_err()
    };
    let is_old = |path: &&PathBuf| !std::fs::read(path).is_ok_and(|it| it == bytes);
    paths.iter().filter(is_old).filter(fails).count() == 0
}

/// In place, as blocks that were freed could go to another writer, or to root's reserve.
fn use_spare(path: &Path, bytes: &[u8]) -> std::io::Result<()> {
    let spare = path.with_extension(SPARE_EXTENSION);
    let file = std::fs::File::options().write(true).open(&spare)?;
    file.write_all_at(bytes, 0)?;
    file.set_len(bytes.len() as u64)?;
    file.sync_all()?;
    std::fs::rename(spare, path)?;
    sync_folder(folder_of(path))
}

#[cfg(test)]
mod tests {
    use std::fs;

    use super::*;
    use crate::setup::credentials::Credentials;
    use crate::setup::founding::{found, tests::founding_of};

    fn notice(unix_ms: u64) -> NoticeText {
        let (follows, members) = (RecoveryEpoch::default(), [NodeId(1)].into());
        let epoch = follows.next(unix_ms, 0).unwrap();
        Notice { epoch, follows, members, absent: [NodeId(2)].into() }.encode()
    }

    fn founded() -> (tempfile::TempDir, Arc<Keyring>) {
        let dir = tempfile::tempdir().unwrap();
        found(dir.path(), &founding_of(2)).unwrap();
        let credentials =
            Credentials::load(&dir.path().join("n1.credentials"), &"n1".parse().unwrap());
        (dir, credentials.unwrap().keyring)
    }

    #[test]
    fn a_node_takes_only_a_notice_that_its_own_authority_signed_as_it_stands() {
        let [(ours, keyring), (theirs, _)] = [(); 2].map(|()| founded());
        let board = NoticeBoard::open(keyring, &[]);
        let good = sign_notice(ours.path(), notice(1 << 40)).unwrap();
        let foreign = sign_notice(theirs.path(), good.notice.clone()).unwrap();
        let altered = SignedNotice { notice: notice(1 << 41), ..good.clone() };
        let unsigned = SignedNotice { signatures: Vec::new(), ..good.clone() };
        board.learn(vec![foreign, altered, unsigned], ShownBy::Anybody);
        assert_eq!(board.known().latest(), None);
        board.learn(vec![good.clone()], ShownBy::Anybody);
        assert_eq!(board.known().latest(), Some(&good));
    }

    #[test]
    fn a_members_word_is_enough_for_no_notice_beyond_the_nodes_own_epoch() {
        let board = NoticeBoard::open(founded().1, &[]);
        let [past, later] = [1 << 40, 1 << 41]
            .map(|ms| SignedNotice { notice: notice(ms), signatures: Vec::new() });
        let own = Notice::decode(&past.notice).unwrap().epoch;
        board.learn(vec![past.clone(), later], ShownBy::Member { own });
        assert_eq!(board.known().all(), [past]);
    }

    #[test]
    fn a_copy_that_is_lost_or_damaged_is_made_again_and_another_clusters_counts_for_nothing() {
        let [(ours, keyring), (_theirs, stranger)] = [(); 2].map(|()| founded());
        let folders =
            [&ours.path().join("n1.credentials"), &ours.path().join("n1")].map(PathBuf::clone);
        let open = |keyring: &Arc<Keyring>| {
            NoticeBoard::open(keyring.clone(), &folders.each_ref().map(PathBuf::as_path))
        };
        let signed = sign_notice(ours.path(), notice(1 << 40)).unwrap();
        open(&keyring).learn(vec![signed.clone()], ShownBy::Anybody);
        let [one, other] = folders.each_ref().map(|folder| folder.join(FILE));
        let whole = fs::read_to_string(&one).unwrap();

        fs::remove_file(&one).unwrap();
        assert_eq!(open(&keyring).known().latest(), Some(&signed));
        fs::write(&other, whole.replace(&signed.notice.to_string(), &notice(1 << 41).to_string()))
            .unwrap();
        assert_eq!(open(&keyring).known().latest(), Some(&signed));
        assert_eq!([one, other].map(|path| fs::read_to_string(path).unwrap()), [whole.as_str(); 2]);
        assert_eq!(open(&stranger).known().latest(), None);
    }
}
