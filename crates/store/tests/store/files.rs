//! What an operator can do to real folders.

use std::fs;
use std::path::PathBuf;
use std::sync::Arc;

use tempfile::TempDir;
use torpor_core::map::NodeId;
use torpor_core::state::DiskError;
use torpor_model::Digest;
use torpor_store::{Condition, OpenError, Opened, Options, Part, RealDisk, Store};

use crate::model::*;

struct Home(TempDir);

impl Home {
    fn founded() -> (Home, Content) {
        let home = Home(tempfile::tempdir().unwrap());
        let content = run_script(&home.found().unwrap().store);
        (home, content)
    }

    fn path(&self, name: &str) -> PathBuf {
        self.0.path().join(name)
    }

    fn disk(&self) -> Result<Arc<RealDisk>, OpenError> {
        RealDisk::new(&self.path("data"), &self.path("witness"), |_| false).map(Arc::new)
    }

    fn found(&self) -> Result<Opened, OpenError> {
        Store::found(self.disk()?, &options(), &map())
    }

    fn open(&self, options: Options) -> Result<Opened, OpenError> {
        Store::open(self.disk()?, &options)
    }

    fn bytes(&self) -> [Vec<u8>; 2] {
        ["data/store", "witness"].map(|name| fs::read(self.path(name)).unwrap())
    }
}

#[test]
fn a_folder_serves_one_store_at_a_time() {
    let (home, right) = Home::founded();
    let first = home.open(options()).unwrap();
    assert!(matches!(home.open(options()), Err(OpenError::InUse(_))));
    drop(first);
    let second = home.open(options()).unwrap();
    assert_eq!((&second.condition, content(&second)), (&Condition::Intact, right));
}

#[test]
fn a_missing_folder_is_a_lost_disk_and_cannot_be_founded_again() {
    let (home, _) = Home::founded();
    let before = home.bytes();
    assert!(matches!(home.found(), Err(OpenError::Exists)));
    assert!(home.bytes() == before);

    fs::remove_dir_all(home.path("data")).unwrap();
    assert!(matches!(home.found(), Err(OpenError::Exists)));
    let opened = home.open(options()).unwrap();
    assert_eq!((opened.condition, opened.recovered), (Condition::Fresh, Default::default()));
}

#[test]
fn the_files_of_another_node_or_cluster_are_refused_untouched() {
    let (home, _) = Home::founded();
    let before = home.bytes();
    let strangers = [
        Options { node: NodeId(2), ..options() },
        Options { cluster: Digest::of(b"other"), ..options() },
    ];
    for stranger in strangers {
        let refusal = home.open(stranger).err().unwrap();
        assert!(refusal.to_string().starts_with("the database belongs to node 1 of"), "{refusal}");
        assert!(home.bytes() == before);
    }
    fs::remove_dir_all(home.path("data")).unwrap();
    assert!(matches!(home.open(strangers[0]), Err(OpenError::Foreign { part: Part::Witness, .. })));
    assert_eq!(home.bytes()[1], before[1]);
}

#[test]
fn a_witness_inside_the_data_folder_is_refused() {
    let home = Home(tempfile::tempdir().unwrap());
    let disk = RealDisk::new(&home.path("data"), &home.path("data/witness"), |_| false);
    assert!(matches!(disk, Err(OpenError::WitnessInside { .. })));
    assert!(!home.path("data").exists());
}

#[test]
fn a_file_that_cannot_be_opened_is_named_and_nothing_is_set_aside() {
    let (home, _) = Home::founded();
    fs::remove_file(home.path("witness")).unwrap();
    fs::create_dir(home.path("witness")).unwrap();
    let Err(OpenError::Disk(DiskError::Failed(cause))) = home.open(options()) else {
        panic!("the store opened without its witness");
    };
    assert!(cause.contains("/witness"), "{cause}");
    assert!(!home.path("data/store.damaged").exists());
}
