//! Collection leaves what is damaged and what is being read.

use std::fs;
use std::os::unix::fs::FileExt;

use torpor_model::Digest;
use torpor_model::files::part_name;

use super::storing::{PART_BYTES, assert_served, collect_hastily, find, reader, wait_for_copies};
use super::{manifest, noise, write};
use crate::harness::{Cluster, Flow, wait_until};

#[test]
fn the_only_copy_of_a_part_is_made_whole_after_a_bit_of_its_header_flips() {
    a_part_outlives_flips_in_its_header(4);
}

#[test]
fn the_only_copy_of_a_part_is_made_whole_after_many_bits_of_its_header_flip() {
    a_part_outlives_flips_in_its_header(0xff);
}

fn a_part_outlives_flips_in_its_header(bits: u8) {
    let (cluster, page) = (Cluster::start(1), noise(1, PART_BYTES));
    manifest(&cluster, "");
    write(&cluster, "page", &page);
    cluster.change(&["deploy"]);
    let (found, reader) = (find(&cluster, 0, &page).unwrap(), reader(&cluster, 0));
    let pack = fs::File::options().read(true).write(true).open(reader.pack_path(found.pack));
    let (pack, mut byte) = (pack.unwrap(), [0]);
    pack.read_exact_at(&mut byte, found.offset + 20).unwrap();
    pack.write_all_at(&[byte[0] ^ bits], found.offset + 20).unwrap();

    let digest = Digest::of(&page);
    cluster.control(0, &format!("S/site/parts/{digest}")).once().unwrap();
    wait_until("the repair", || reader.record(part_name(digest)).is_ok());
    assert_served(&cluster, "/page", &page);
}

#[test]
fn a_download_outlasts_the_prune_and_the_collection_of_its_generation() {
    let mut cluster = Cluster::start(1);
    let (unused, film) = (noise(1, PART_BYTES), noise(2, 10 * PART_BYTES));
    manifest(&cluster, "");
    for bytes in [&noise(3, 80), &unused, &film] {
        write(&cluster, "film", bytes);
        cluster.change(&["deploy"]);
    }
    collect_hastily(&mut cluster);
    let mut download = Flow::admitted(&cluster.call(0, "site", "/film"), Flow::finish);
    cluster.change(&["rollback", "--to", "1"]);
    cluster.cli(&["prune", "site", "--keep", "1"]).ok();
    wait_for_copies(&cluster, &unused, 0);
    assert!(download.read_to_end() == (film.clone(), true));
    wait_for_copies(&cluster, &film[..PART_BYTES], 0);
}
