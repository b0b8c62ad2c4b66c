//! Where a node's two programs and its latest order lie, and asking those programs.
//!
//! Only the node's file and its installation decide these paths. No request names a file to run.

use std::ffi::OsStr;
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::time::Duration;

use anyhow::{Context, anyhow, bail, ensure};
use serde::Deserialize;
use tokio::io::{AsyncRead, AsyncReadExt};
use torpor_model::text_file;
use torpor_model::upgrade::{Order, Program, Slot};

use super::{handover, this_program};
use crate::durable::{folder_of, write_durably};

const LOOK_INTERVAL: Duration = Duration::from_secs(1);
const DESCRIBE_TIME_MAX: Duration = Duration::from_secs(20);
/// The cause of a failure goes to peers with every status.
const OUTPUT_BYTES_MAX: u64 = 600;

#[derive(Clone)]
pub(crate) struct Places {
    pub(super) file: PathBuf,
    pub(super) data: PathBuf,
    credentials: PathBuf,
    pub(super) installed: PathBuf,
    next: PathBuf,
}

/// A program's file, and what it says that it is.
pub(crate) struct Found(pub(super) PathBuf, pub(super) Program);

/// The node's file may have other keys that only the program which is to run knows.
#[derive(Deserialize)]
struct Keys {
    data: PathBuf,
    credentials: PathBuf,
    next_program: Option<PathBuf>,
}

impl Places {
    pub fn of(file: &Path) -> anyhow::Result<Places> {
        let Keys { data, credentials, next_program } =
            toml::from_str(text_file::decode(&std::fs::read(file)?)?)?;
        let (folder, installed) = (std::path::absolute(folder_of(file))?, handover::installed()?);
        let next = next_program.unwrap_or_else(|| installed.with_added_extension("next"));
        let [data, credentials, next] = [data, credentials, next].map(|it| folder.join(it));
        Ok(Places { file: file.into(), data, credentials, installed, next })
    }

    fn order_path(&self) -> PathBuf {
        self.data.join("upgrade.json")
    }

    /// Without the file, the node learns it again from any member.
    pub fn kept_order(&self) -> Order {
        let bytes = std::fs::read(self.order_path()).unwrap_or_default();
        serde_json::from_slice(&bytes).unwrap_or_default()
    }

    pub(super) fn keep(&self, order: Order) -> io::Result<()> {
        write_durably(&self.order_path(), &serde_json::to_vec(&order)?)
    }

    /// Each names the switch whose program this machine has had installed. One outlasts a lost data folder.
    fn marks(&self) -> [PathBuf; 2] {
        [&self.data, &self.credentials].map(|folder| folder.join("installed.json"))
    }

    fn has_installed(&self, order: Order) -> bool {
        let read = |path| serde_json::from_slice(&std::fs::read(path).ok()?).ok();
        order.switch.is_some() && self.marks().into_iter().any(|path| read(path) == order.switch)
    }

    /// A folder may be full or read-only. With no mark, the node only goes on following the switch.
    pub(super) fn mark_installed(&self, order: Order) {
        if !self.has_installed(order) {
            let bytes = serde_json::to_vec(&order.switch).expect("our types encode");
            self.marks().iter().for_each(|path| _ = write_durably(path, &bytes));
            tracing::info!(event = "SwitchInstalled", "the program that it runs is installed");
        }
    }

    /// The same switch can be ordered again.
    pub(super) fn drop_other_marks(&self, order: Order) {
        if !self.has_installed(order) {
            self.marks().iter().for_each(|path| _ = std::fs::remove_file(path));
        }
    }

    /// The program that is to run here in place of this one. Once the operator has installed that, the switch is
    /// over, and a program that is installed later stands if it can serve beside the others.
    pub(super) fn wanted(&self, order: Order) -> Option<Program> {
        let this = this_program();
        let wanted = order.replacement(this)?;
        let can_serve =
            this.protocol == wanted.protocol && this.store_format >= wanted.store_format;
        (!can_serve || !self.has_installed(order)).then_some(wanted)
    }

    /// Ends once the node's file or one of its programs differs from what it is at this call.
    pub(super) fn changed(&self) -> impl Future<Output = ()> + use<> {
        let paths = [&self.file, &self.installed, &self.next].map(PathBuf::clone);
        let version = |it: std::fs::Metadata| (it.ino(), it.ctime(), it.ctime_nsec());
        let look = move || paths.each_ref().map(|path| path.metadata().ok().map(version));
        let first = look();
        async move {
            let mut last = first;
            loop {
                tokio::time::sleep(LOOK_INTERVAL).await;
                // A file cannot be run while it is being written.
                if std::mem::replace(&mut last, look()) == last && last != first {
                    return;
                }
            }
        }
    }

    /// At a start: becomes the program that the cluster has switched to. Returns if there is no such other
    /// program here, which the node reports once it runs.
    pub fn give_way(&self) -> anyhow::Result<()> {
        let wanted = self.wanted(self.kept_order());
        let Some(wanted) = wanted.filter(|_| !handover::has_taken_over()) else { return Ok(()) };
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        match runtime.block_on(self.find(wanted)) {
            Ok(found) => Err(self.run_instead(found)),
            Err(_) => Ok(()),
        }
    }

    /// For a start that has found a store or a witness of this later `format`. Only a later program raises that, so
    /// the order was lost with the data folder. Returns if the next program cannot read it either.
    pub fn give_way_for(&self, format: u32) -> anyhow::Result<()> {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        match runtime.block_on(describe(&self.next)) {
            Ok(next) if next.store_format >= format && !handover::has_taken_over() => {
                Err(self.run_instead(Found(self.next.clone(), next)))
            }
            _ => Ok(()),
        }
    }

    fn run_instead(&self, found: Found) -> anyhow::Error {
        tracing::warn!(
            event = "InstalledProgramPassedOver",
            program = %found.0.display(),
            "the cluster has switched to {}: install that",
            found.1
        );
        handover::exec(&mut handover::announce(self, &found))
    }

    pub(super) async fn installed_program(&self) -> Option<Program> {
        describe(&self.installed).await.ok()
    }

    pub(super) async fn find(&self, wanted: Program) -> anyhow::Result<Found> {
        for path in [&self.next, &self.installed] {
            if describe(path).await.is_ok_and(|found| found == wanted) {
                return Ok(Found(path.clone(), wanted));
            }
        }
        bail!("neither {} nor {} is {wanted}", self.next.display(), self.installed.display())
    }

    /// Takes as long as compiling all the node's code. Dropping the future stops that.
    pub(super) async fn prepare(&self, slot: Slot) -> anyhow::Result<Program> {
        let path = if slot == Slot::Next { &self.next } else { &self.installed };
        let engine = torpor_cell::artifact::fingerprint().to_string();
        let prepare = async {
            let (next, running) = (describe(path).await?, this_program());
            // An order names two programs, so a third would not know that it must give way.
            if let Some(third) = self.installed_program().await
                && next != running
                && ![next, running].contains(&third)
            {
                let installed = self.installed.display();
                bail!("a restart would run {third}, so first install {running} as {installed}");
            }
            ask(path, &["prepare".as_ref(), self.file.as_ref(), engine.as_ref()]).await
        };
        prepare.await.with_context(|| path.display().to_string())
    }
}

async fn describe(path: &Path) -> anyhow::Result<Program> {
    let late = |_| anyhow!("it did not say what it is within {DESCRIBE_TIME_MAX:?}");
    tokio::time::timeout(DESCRIBE_TIME_MAX, ask(path, &["describe".as_ref()]))
        .await
        .map_err(late)?
}

async fn ask(path: &Path, arguments: &[&OsStr]) -> anyhow::Result<Program> {
    let mut command = tokio::process::Command::new(path);
    command.arg("internal").args(arguments).kill_on_drop(true);
    command.stdin(Stdio::null()).stdout(Stdio::piped()).stderr(Stdio::piped());
    let mut child = command.spawn().context("cannot run it")?;
    let (answer, cause, status) =
        tokio::join!(start_of(child.stdout.take()), start_of(child.stderr.take()), child.wait());
    let status = status?;
    ensure!(status.success(), "{} ({status})", cause?.trim());
    serde_json::from_str(&answer?).map_err(|_| anyhow!("it is no torpor of 0.4.0 or later"))
}

async fn start_of(output: Option<impl AsyncRead + Unpin>) -> io::Result<String> {
    let (mut output, mut bytes) = (output.expect("it is piped"), Vec::new());
    (&mut output).take(OUTPUT_BYTES_MAX).read_to_end(&mut bytes).await?;
    tokio::io::copy(&mut output, &mut tokio::io::sink()).await?;
    Ok(String::from_utf8_lossy(&bytes).into())
}
