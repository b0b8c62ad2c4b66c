//! The operator's side of replacing a cluster's certificates, or the operator's token.
//!
//! The new secret is on disk before any node hears of it, and takes the old one's place after all
//! have. So a rotation that was interrupted is finished by running it again. `ca.key` never changes,
//! because the key of secrets is derived from it: later authorities have a file of their own.

use std::fs::{self, File};
use std::io::ErrorKind::{PermissionDenied, ReadOnlyFilesystem};
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;
use serde::{Deserialize, Serialize};
use torpor_model::{Digest, Name};
use torpor_state::map::NodeId;

use super::credentials::{Authority, Charter, read_file};
use super::founding::{AUTHORITY_KEY_FILE, CHARTER_FILE, TOKEN_FILE};
use super::keyring::is_signed_by_any;
use super::token;
use crate::durable::{sync_folder, write_durably};

const LATER_KEY_FILE: &str = "authority.key";
const LOCK_FILE: &str = "rotation.lock";

/// The answer to `GET` and `PUT /v1/node/credentials`: whose they are.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Holder {
    pub cluster: Name,
    pub name: Name,
    pub number: u16,
    /// Rises with each rotation of the operator's token. An update's token comes after this one.
    pub token_serial: u64,
    /// The digest of that token. An update leaves it out.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub token: Option<Digest>,
    /// Of its authorities and its certificate. An update of those is only for the ones that it names,
    /// so a late one cannot undo a later step.
    pub certificates: Option<Digest>,
    /// The certificates of the authorities that it trusts, in PEM. An update leaves them out.
    #[serde(default, skip_serializing_if = "String::is_empty")]
    pub authorities: String,
    /// Whether it runs a [drill](crate::NodeConfig::drill), which a member that it admits takes over.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub drill: bool,
}

impl Holder {
    /// Fails if the secrets of all `signers` are a copy from before a rotation, or another cluster's.
    pub(super) fn heeds(&self, signers: &[&Authority]) -> anyhow::Result<()> {
        ensure!(
            self.trusted_among(signers)? > 0,
            "{} does not trust the authority of these secrets: are they a copy from before a rotation?",
            self.name
        );
        Ok(())
    }

    fn trusted_among(&self, signers: &[&Authority]) -> anyhow::Result<usize> {
        const MESSAGE: &[u8] = b"whose authority is this?";
        let is_trusted = |signer: &&Authority| {
            Ok(is_signed_by_any(self.authorities.as_bytes(), MESSAGE, &signer.sign(MESSAGE)?))
        };
        signers.iter().map(|it| is_trusted(it).map(usize::from)).sum()
    }
}

/// The body of that `PUT`.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SignedUpdate {
    /// An [`Update`] in JSON, as it was signed.
    pub(super) update: String,
    /// In hex.
    pub(super) signatures: Vec<String>,
}

#[derive(Serialize, Deserialize)]
pub(super) struct Update {
    pub holder: Holder,
    pub replacement: Replacement,
}

#[derive(Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(super) enum Replacement {
    /// Certificates in PEM.
    Authorities(String),
    /// A certificate and its key, in PEM.
    Identity(String),
    OperatorToken(Digest),
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Rotated {
    Certificates,
    Token,
}

/// Every member takes a step before any takes the next, so that any two can link at any time.
#[derive(Clone, Copy)]
pub enum Step {
    TrustBoth,
    ShowNew,
    TrustNew,
    TakeToken,
}

impl Rotated {
    pub fn steps(self) -> &'static [Step] {
        match self {
            Rotated::Certificates => &[Step::TrustBoth, Step::ShowNew, Step::TrustNew],
            Rotated::Token => &[Step::TakeToken],
        }
    }

    fn next_file(self) -> &'static str {
        match self {
            Rotated::Certificates => "next-authority.key",
            Rotated::Token => "next-operator.token",
        }
    }

    fn ensure_finished(self, dir: &Path) -> anyhow::Result<()> {
        let what = if self == Rotated::Token { "token" } else { "certificates" };
        let is_open = dir.join(self.next_file()).try_exists()?;
        ensure!(!is_open, "a rotation is unfinished: run `torpor cluster rotate {what}` again");
        Ok(())
    }
}

/// The operator's token in `dir`, and then the next one, if its rotation is unfinished.
pub fn operator_tokens(dir: &Path) -> anyhow::Result<Vec<String>> {
    let read =
        |file| read_file(&dir.join(file), |text| Ok(str::from_utf8(text)?.trim().to_owned()));
    Ok([read(TOKEN_FILE)?].into_iter().chain(read(Rotated::Token.next_file())).collect())
}

/// Keeps rotations from beginning, as one would miss the member that is being admitted.
/// None for a folder that cannot be written, where none can begin.
pub(super) fn hold_back_rotations(dir: &Path) -> anyhow::Result<Option<Lock>> {
    let lock = match File::options().read(true).append(true).create(true).open(dir.join(LOCK_FILE))
    {
        Err(error) if matches!(error.kind(), PermissionDenied | ReadOnlyFilesystem) => {
            return Ok(None);
        }
        lock => lock?,
    };
    lock.try_lock_shared().context("a rotation is running")?;
    Ok(Some(Lock(lock)))
}

/// The authority that admits members. While a rotation is open, there is none.
pub(super) fn settled_authority(dir: &Path, charter: &Charter) -> anyhow::Result<Authority> {
    Rotated::Certificates.ensure_finished(dir)?;
    Rotated::Token.ensure_finished(dir)?;
    authority(dir, charter)
}

/// The founding's, the present one, and that of an unfinished rotation.
pub(super) fn every_authority(dir: &Path, charter: &Charter) -> anyhow::Result<Vec<Authority>> {
    let mut all = vec![authority(dir, charter)?];
    for file in [AUTHORITY_KEY_FILE, Rotated::Certificates.next_file()] {
        if dir.join(file).try_exists()? {
            all.push(read_authority(&dir.join(file), charter)?);
        }
    }
    all.dedup_by_key(|it| it.key_pem());
    Ok(all)
}

fn read_authority(path: &Path, charter: &Charter) -> anyhow::Result<Authority> {
    read_file(path, |key| Authority::reopen(charter, str::from_utf8(key)?))
}

fn authority(dir: &Path, charter: &Charter) -> anyhow::Result<Authority> {
    let file =
        if dir.join(LATER_KEY_FILE).try_exists()? { LATER_KEY_FILE } else { AUTHORITY_KEY_FILE };
    read_authority(&dir.join(file), charter)
}

pub struct Rotation {
    dir: PathBuf,
    rotated: Rotated,
    charter: Charter,
    old: Authority,
    /// The same as `old`, if only the token changes.
    new: Authority,
    /// The new key or token.
    secret: String,
    /// Whether `secret` is that of an unfinished rotation.
    is_resumed: bool,
    _lock: Lock,
}

/// Closing the file would not free it while a child that another thread is starting has a copy.
pub(super) struct Lock(File);

impl Drop for Lock {
    fn drop(&mut self) {
        _ = self.0.unlock();
    }
}

impl Rotation {
    /// Takes up an unfinished rotation, or else prepares one. Nothing changes before [`Self::begin`].
    pub fn open(dir: &Path, rotated: Rotated) -> anyhow::Result<Rotation> {
        let charter = Charter::read(&dir.join(CHARTER_FILE))?;
        let _lock = Lock(File::create(dir.join(LOCK_FILE))?);
        _lock.0.try_lock().context("another rotation, or an invitation, is running")?;
        let (next, old) = (dir.join(rotated.next_file()), authority(dir, &charter)?);
        let is_resumed = next.try_exists()?;
        let secret = match rotated {
            _ if is_resumed => read_file(&next, |text| Ok(str::from_utf8(text)?.into()))?,
            Rotated::Certificates => Authority::new(&charter)?.key_pem(),
            Rotated::Token => format!("{}\n", token::for_operator()),
        };
        let (other, key) = match rotated {
            Rotated::Certificates => (Rotated::Token, secret.clone()),
            Rotated::Token => (Rotated::Certificates, old.key_pem()),
        };
        other.ensure_finished(dir)?;
        let new = Authority::reopen(&charter, &key)?;
        Ok(Rotation { dir: dir.into(), rotated, charter, old, new, secret, is_resumed, _lock })
    }

    pub fn new_token(&self) -> Option<&str> {
        (self.rotated == Rotated::Token).then(|| self.secret.trim())
    }

    /// The token that an unfinished rotation replaces, which some members may still have.
    pub fn old_token(&self) -> Option<String> {
        self.new_token().filter(|_| self.is_resumed)?;
        operator_tokens(&self.dir).ok()?.into_iter().next()
    }

    /// What clients must trust while the rotation lasts.
    pub fn both_authorities(&self) -> String {
        self.new.pem() + &self.old.pem()
    }

    pub fn new_authority(&self) -> String {
        self.new.pem()
    }

    /// Whether this rotation is for that member, as far as can be told before anything changes.
    pub fn check(&self, holder: &Holder) -> anyhow::Result<()> {
        let is_ours = holder.cluster == self.charter.cluster_id;
        ensure!(is_ours, "the secrets are of another cluster than {}", holder.name);
        holder.heeds(&[&self.old, &self.new])
    }

    /// Fails if the members are past this rotation, as they can be if the secrets are a copy from its
    /// middle. Going on with it would make a void token or authority good again.
    pub fn check_progress(&self, members: &[Holder]) -> anyhow::Result<()> {
        let newest = members.iter().map(|it| it.token_serial).max();
        for member in members.iter().filter(|_| self.is_resumed) {
            let is_past = match self.new_token().map(token::digest) {
                Some(next) => {
                    let ours = [Some(self.charter.operator_token), Some(next)];
                    Some(member.token_serial) == newest && !ours.contains(&member.token)
                }
                None => {
                    let trusted = CertificateDer::pem_slice_iter(member.authorities.as_bytes());
                    member.trusted_among(&[&self.old])? == 0 && trusted.count() > 1
                }
            };
            ensure!(
                !is_past,
                "{} has had a later rotation than the unfinished one in these secrets: are they a \
                 copy? Give the latest ones, or delete {}",
                member.name,
                self.dir.join(self.rotated.next_file()).display()
            );
        }
        Ok(())
    }

    pub fn begin(&self) -> anyhow::Result<()> {
        Ok(write_durably(&self.dir.join(self.rotated.next_file()), self.secret.as_bytes())?)
    }

    pub fn update(&self, step: Step, holder: &Holder) -> anyhow::Result<SignedUpdate> {
        let replacement = match step {
            // It took the last step before an interruption, so the old authority is void there.
            Step::TrustBoth if holder.trusted_among(&[&self.old])? == 0 => {
                Replacement::Authorities(self.new_authority())
            }
            Step::TrustBoth => Replacement::Authorities(self.both_authorities()),
            Step::ShowNew => {
                let number = NodeId(holder.number);
                Replacement::Identity(
                    self.new.certify(&self.charter, &holder.name, number)?.concat(),
                )
            }
            Step::TrustNew => Replacement::Authorities(self.new_authority()),
            Step::TakeToken => Replacement::OperatorToken(token::digest(self.secret.trim())),
        };
        let holder = Holder { authorities: String::new(), token: None, ..holder.clone() };
        let update = serde_json::to_string(&Update { holder, replacement })?;
        let sign = |authority: &Authority| authority.sign(update.as_bytes()).map(hex::encode);
        Ok(SignedUpdate { signatures: vec![sign(&self.old)?, sign(&self.new)?], update })
    }

    /// Changes that came with the old token may be on their way to a leader for this long.
    pub fn old_token_lasts() -> std::time::Duration {
        torpor_core::control::token_leases_end_after()
    }

    pub fn finish(mut self) -> anyhow::Result<()> {
        let mut file = LATER_KEY_FILE;
        if let Some(digest) = self.new_token().map(token::digest) {
            (self.charter.operator_token, file) = (digest, TOKEN_FILE);
            self.charter.write(&self.dir.join(CHARTER_FILE))?;
        }
        fs::rename(self.dir.join(self.rotated.next_file()), self.dir.join(file))?;
        Ok(sync_folder(&self.dir)?)
    }
}

#[cfg(test)]
mod tests {
    use torpor_model::Code;

    use super::*;
    use crate::setup::credentials::Credentials;
    use crate::setup::founding::found;
    use crate::setup::founding::tests::founding_of;
    use crate::setup::operator::OperatorToken;

    #[test]
    fn a_node_takes_only_updates_that_are_signed_for_it_and_leave_it_able_to_start() {
        let dirs = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let [ours, theirs] = dirs.each_ref().map(|dir| {
            found(dir.path(), &founding_of(2)).unwrap();
            Rotation::open(dir.path(), Rotated::Certificates).unwrap()
        });
        let load = |name: &str| {
            let dir = dirs[0].path().join(format!("{name}.credentials"));
            Credentials::load(&dir, &name.parse().unwrap()).unwrap().keyring
        };
        let (holder, other) = (load("n1").holder(), load("n2").holder());
        let take = |update: SignedUpdate| load("n1").update(&update).map_err(|it| it.code);
        let update = |step| ours.update(step, &load("n1").holder()).unwrap();

        assert_eq!(take(theirs.update(Step::TrustBoth, &holder).unwrap()), Err(Code::Forbidden));
        let altered = update(Step::TrustBoth).update + " ";
        let altered = SignedUpdate { update: altered, ..update(Step::TrustBoth) };
        assert_eq!(take(altered), Err(Code::Forbidden));
        assert_eq!(take(ours.update(Step::TrustBoth, &other).unwrap()), Err(Code::Conflict));
        for early in [Step::ShowNew, Step::TrustNew] {
            assert_eq!(take(update(early)), Err(Code::Conflict));
        }
        let first = update(Step::TrustBoth);
        for step in Rotated::Certificates.steps().repeat(2) {
            let update = update(step);
            assert_eq!([take(update.clone()), take(update)], [Ok(()), Ok(())]);
        }
        assert_eq!(take(first), Err(Code::Conflict), "a late step brings the old authority back");
        let mut by_the_old_alone = update(Step::TrustBoth);
        by_the_old_alone.signatures.pop();
        assert_eq!(take(by_the_old_alone), Err(Code::Forbidden));
    }

    #[test]
    fn an_unfinished_rotation_brings_no_void_authority_back() {
        let [dir, copy] = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let [dir, copy] = [dir.path(), copy.path()];
        found(dir, &founding_of(1)).unwrap();
        let node = Credentials::load(&dir.join("n1.credentials"), &"n1".parse().unwrap());
        let node = node.unwrap().keyring;
        let take = |rotation: &Rotation, step| {
            node.update(&rotation.update(step, &node.holder()).unwrap()).unwrap()
        };
        let open = |dir| Rotation::open(dir, Rotated::Certificates).unwrap();
        let first = open(dir);
        first.begin().unwrap();
        for file in [CHARTER_FILE, AUTHORITY_KEY_FILE, Rotated::Certificates.next_file()] {
            fs::copy(dir.join(file), copy.join(file)).unwrap();
        }
        Rotated::Certificates.steps().iter().for_each(|step| take(&first, *step));
        first.finish().unwrap();

        let stale = open(copy);
        stale.check_progress(&[node.holder()]).unwrap();
        take(&stale, Step::TrustBoth);
        assert!(node.holder().heeds(&[&stale.old]).is_err());
        take(&open(dir), Step::TrustBoth);
        assert!(stale.check_progress(&[node.holder()]).is_err());
    }

    #[test]
    fn a_lock_ends_with_its_holder_though_a_child_has_its_file() {
        let dir = tempfile::tempdir().unwrap();
        found(dir.path(), &founding_of(1)).unwrap();
        let rotation = Rotation::open(dir.path(), Rotated::Token).unwrap();
        let _as_after_a_fork = rotation._lock.0.try_clone().unwrap();
        drop(rotation);
        let invitation = hold_back_rotations(dir.path()).unwrap().unwrap();
        let _as_after_a_fork = invitation.0.try_clone().unwrap();
        drop(invitation);
        Rotation::open(dir.path(), Rotated::Token).unwrap();
    }

    #[test]
    fn no_rotation_begins_during_an_invitation() {
        let dir = tempfile::tempdir().unwrap();
        found(dir.path(), &founding_of(1)).unwrap();
        let _inviters = [(); 2].map(|()| crate::Inviter::open(dir.path()).unwrap());
        assert!(Rotation::open(dir.path(), Rotated::Certificates).is_err());
    }

    #[test]
    fn the_token_goes_only_forward_and_only_as_the_authority_wants() {
        let dirs = [(); 2].map(|()| tempfile::tempdir().unwrap());
        dirs.iter().for_each(|dir| _ = found(dir.path(), &founding_of(2)).unwrap());
        let load = |cluster: usize, name: &str| {
            let dir = dirs[cluster].path().join(format!("{name}.credentials"));
            Credentials::load(&dir, &name.parse().unwrap()).unwrap().keyring
        };
        let record = |cluster, name| load(cluster, name).keys().operator.clone();
        let rotate = |cluster: usize| {
            let rotation = Rotation::open(dirs[cluster].path(), Rotated::Token).unwrap();
            let update = rotation.update(Step::TakeToken, &load(cluster, "n1").holder()).unwrap();
            (0..2).for_each(|_| load(cluster, "n1").update(&update).unwrap());
            (update, record(cluster, "n1"))
        };
        let ((first_update, first), (_, second)) = (rotate(0), rotate(0));
        assert_eq!(load(0, "n1").update(&first_update).unwrap_err().code, Code::Conflict);

        let (_, foreign) = [(); 3].map(|()| rotate(1))[2].clone();
        let altered = OperatorToken { digest: foreign.digest, ..second.clone() };
        for told in [foreign, altered, first, record(1, "n2")] {
            load(0, "n2").learn(told);
        }
        assert_eq!((record(0, "n2").digest, record(0, "n2").serial()), (second.digest, Some(2)));
    }
}
