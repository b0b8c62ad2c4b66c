//! What clients would be shown now, under every name: when it expires, and which files cannot be used.
//!
//! A survey judges a file as a handshake does, but loads none, so a dormant tenant's costs only the
//! memory of its verdict.

use std::collections::{BTreeSet, HashMap};
use std::path::Path;
use std::{fs, io};

use anyhow::ensure;
use rustls::pki_types::DnsName;
use torpor_model::Digest;

use super::{Folder, is_absent, read_file};

#[derive(Default)]
pub(crate) struct Survey {
    /// The first expiry in any chain that is shown, in Unix seconds.
    pub expiry: Option<u64>,
    pub unusable: u64,
}

/// The expiry of each usable content of the last survey, since checking a key is slow.
pub(super) type Expiries = HashMap<Digest, u64>;

impl Folder {
    /// Waits for the disk. It logs the first file that cannot be used.
    pub fn survey(&self) -> Survey {
        let mut known = self.expiries.lock().expect("a panic ends the process");
        let (before, mut survey) = (std::mem::take(&mut *known), Survey::default());
        let mut blame = |path: &Path, error: anyhow::Error| {
            survey.unusable += 1;
            if survey.unusable == 1 {
                super::log_unusable(path, &error);
            }
        };
        // What has been loaded is still shown if its folder can no longer be read.
        let mut files: BTreeSet<_> =
            self.files().usable.keys().map(|it| format!("{it}.pem")).collect();
        match pem_files(&self.folder) {
            Ok(listed) => files.extend(listed),
            Err(error) if is_absent(&error) => {}
            Err(error) => blame(&self.folder, error.into()),
        }
        let mut expiry_of = |file: &str| {
            let Some(pem) = read_file(&self.folder.join(file))? else { return anyhow::Ok(None) };
            check_name(file)?;
            let digest = Digest::of(&pem);
            let expiry = match known.get(&digest).or(before.get(&digest)) {
                Some(expiry) => *expiry,
                None => self.serving(&pem)?.expiry,
            };
            known.insert(digest, expiry);
            Ok(Some(expiry))
        };
        let shown = |file: &String| {
            expiry_of(file).unwrap_or_else(|error| {
                blame(&self.folder.join(file), error);
                Some(self.files().usable.get(file.strip_suffix(".pem")?)?.shown.as_ref()?.expiry)
            })
        };
        let expiry = files.iter().filter_map(shown).min();
        Survey { expiry, ..survey }
    }
}

fn pem_files(folder: &Path) -> io::Result<Vec<String>> {
    let names = fs::read_dir(folder)?.map(|it| Ok(it?.file_name().to_string_lossy().into_owned()));
    let mut names = names.collect::<io::Result<Vec<_>>>()?;
    names.retain(|it| it.to_ascii_lowercase().ends_with(".pem"));
    Ok(names)
}

/// No client can ask for any other.
fn check_name(file: &str) -> anyhow::Result<()> {
    let name = file.strip_suffix(".pem").filter(|it| !it.contains(char::is_uppercase));
    ensure!(
        name.is_some_and(|it| DnsName::try_from(it).is_ok()),
        "name it in lower case and with no \"*.\", as in acme.example.com.pem"
    );
    Ok(())
}
