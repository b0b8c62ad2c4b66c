//! A machine's disk, under the real store: two files behind a page cache, and the stored code.
//!
//! Only a sync makes a write durable. When the power fails, each unsynced write is kept, lost or
//! torn by sectors, whatever became of the writes before it.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::ops::Range;
use std::sync::{Arc, Mutex, MutexGuard};

use torpor_logs::MemoryFolder;
use torpor_model::Digest;
use torpor_store::{Blocks, Part};

use crate::dice::Dice;

const PAGE_BYTES: usize = 4096;
const SECTOR_BYTES: usize = 512;
const DISK_BYTES_USUAL: u64 = 1 << 40;

type Page = [u8; PAGE_BYTES];

/// A sparse file. Copies share their pages.
#[derive(Clone, Debug, Default)]
struct Image {
    pages: BTreeMap<usize, Arc<Page>>,
    len: u64,
}

#[derive(Clone, Debug, Default)]
pub struct File {
    durable: Image,
    cached: Image,
    /// Each page as it was after each write since the last sync.
    unsynced: Vec<(usize, Arc<Page>)>,
    /// The pages that have blocks.
    reserved: BTreeSet<u64>,
}

#[derive(Clone, Debug, Default)]
pub struct Code {
    /// The components that are here, whole or not.
    pub present: BTreeSet<Digest>,
    /// Their native code is unusable, and can be compiled again.
    pub uncompiled: BTreeSet<Digest>,
    /// One of two.
    pub engine: u64,
    /// Their native code is for the other.
    pub foreign: BTreeSet<Digest>,
    /// A fault removed or damaged all that was here of these.
    pub spoiled: BTreeSet<Digest>,
    /// Stored or asked about since a collection began.
    pub claimed: BTreeSet<Digest>,
    /// What rows named when a collection last read them.
    pub marked: BTreeSet<Digest>,
    /// The disk has room for the store, but for no more code.
    pub no_room: bool,
    /// As in the packs: it has been compared with some store's rows since it was made or got its engine.
    pub is_complete: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Trouble {
    PowerFails,
    SyncFails,
    /// Even blocks that were reserved cannot be written, as on a file system that copies on write.
    Full,
}

#[derive(Clone, Debug, Default)]
pub struct Contents {
    pub database: File,
    pub witness: File,
    /// Once it is adopted, its handle leads to the database.
    pub draft: Option<File>,
    /// The witness in memory, which lasts until the machine's next boot.
    pub memory: u64,
    pub code: Code,
    /// Of guests' lines, and of records of calls.
    pub logs: [MemoryFolder; 2],
    /// What goes wrong, after how many more operations that it applies to.
    pub trouble: Option<(Trouble, u64)>,
    /// What the database may take, if that is little.
    pub small_bytes: Option<u64>,
    /// What other files take of that.
    pub filled_bytes: u64,
}

#[derive(Clone, Debug, Default)]
pub struct Disk(Arc<Mutex<Contents>>);

impl Image {
    fn page(&self, number: usize) -> &Page {
        self.pages.get(&number).map_or(&[0; PAGE_BYTES], |page| page)
    }

    fn set_len(&mut self, len: u64) {
        assert!(len.is_multiple_of(PAGE_BYTES as u64), "the store's files are whole pages");
        self.pages.split_off(&(len as usize / PAGE_BYTES));
        self.len = len;
    }

    /// The number of the first page, if the range lies within the file.
    fn locate(&self, offset: u64, len: usize) -> io::Result<usize> {
        if offset + len as u64 > self.len {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
        Ok(offset as usize / PAGE_BYTES)
    }
}

fn pages(offset: u64, bytes: u64) -> Range<u64> {
    offset / PAGE_BYTES as u64..(offset + bytes).div_ceil(PAGE_BYTES as u64)
}

impl File {
    fn write(&mut self, offset: u64, data: &[u8]) -> io::Result<()> {
        assert!(offset.is_multiple_of(PAGE_BYTES as u64), "the store's writes start at a page");
        for (number, part) in
            (self.cached.locate(offset, data.len())?..).zip(data.chunks(PAGE_BYTES))
        {
            let mut page = Arc::new(*self.cached.page(number));
            Arc::make_mut(&mut page)[..part.len()].copy_from_slice(part);
            self.cached.pages.insert(number, page.clone());
            self.unsynced.push((number, page));
        }
        Ok(())
    }

    /// Makes the pages of one write durable, and no others.
    fn sync_part(&mut self, offset: u64, len: usize) {
        let numbers = offset as usize / PAGE_BYTES..(offset as usize + len).div_ceil(PAGE_BYTES);
        self.durable.pages.extend(self.unsynced.extract_if(.., |(it, _)| numbers.contains(it)));
        self.durable.len = self.durable.len.max((numbers.end * PAGE_BYTES) as u64);
    }

    fn sync(&mut self) {
        self.durable.pages.extend(self.unsynced.drain(..));
        self.durable.set_len(self.cached.len);
    }

    /// Empties the page cache, and returns whether a write was lost.
    fn drop_cache(&mut self, dice: &mut Dice) -> bool {
        let (kept_percent, tears) = (dice.pick(&[0, 50, 90, 100]), dice.percent(50));
        let mut lost = false;
        for (number, written) in self.unsynced.drain(..) {
            let mut page = *self.durable.page(number);
            let unit = if tears { SECTOR_BYTES } else { PAGE_BYTES };
            for (old, new) in page.chunks_mut(unit).zip(written.chunks(unit)) {
                if dice.percent(kept_percent) {
                    old.copy_from_slice(new);
                }
            }
            lost |= page != *written;
            self.durable.pages.insert(number, Arc::new(page));
        }
        self.durable.set_len(dice.pick(&[self.durable.len, self.cached.len]));
        self.cached = self.durable.clone();
        lost
    }

    /// Flips one of the first bits of a page, where a label, a root or a header would be.
    pub fn flip(&mut self, number: usize, dice: &mut Dice) {
        self.sync();
        let mut page = *self.durable.page(number);
        page[dice.number(0..=63) as usize] ^= 1 << dice.number(0..=7);
        self.durable.pages.insert(number, Arc::new(page));
        self.cached = self.durable.clone();
    }

    /// Cuts the file short, or spoils a bit, a sector or every page from some point on.
    pub fn damage(&mut self, dice: &mut Dice) {
        self.sync();
        let numbers: Vec<usize> = self.durable.pages.keys().copied().collect();
        let Some(any) = dice.choose(&numbers) else { return };
        // The label and the roots come first.
        let number = dice.pick(&[any, any, any, any, 0, 1, 2]).min(any);
        let mut page = *self.durable.page(number);
        let used = page.iter().rposition(|byte| *byte != 0).unwrap_or(0);
        let place = dice.number(0..=used as u64) as usize;
        match dice.number(0..=3) {
            0 => page[place] ^= 1 << dice.number(0..=7),
            1 => page[place / SECTOR_BYTES * SECTOR_BYTES..][..SECTOR_BYTES].fill(dice.any() as u8),
            2 => self.durable.set_len(((number + 1) * PAGE_BYTES) as u64),
            _ => drop(self.durable.pages.split_off(&number)),
        }
        self.durable.pages.insert(number, Arc::new(page));
        self.cached = self.durable.clone();
    }
}

impl Code {
    /// Whether it is usable, as far as its node knows.
    pub fn has(&self, component: Digest) -> bool {
        self.present.contains(&component) && !self.foreign.contains(&component)
    }

    pub fn is_whole(&self, component: Digest) -> bool {
        self.present.contains(&component) && !self.spoiled.contains(&component)
    }

    pub fn can_run(&self, component: Digest) -> bool {
        self.can_give(component) && !self.uncompiled.contains(&component)
    }

    pub fn can_give(&self, component: Digest) -> bool {
        self.is_whole(component) && !self.foreign.contains(&component)
    }

    pub fn open_with(&mut self, engine: u64) {
        if std::mem::replace(&mut self.engine, engine) != engine {
            self.foreign = &self.present - &self.foreign;
            self.is_complete = false;
        }
    }

    pub fn store(&mut self, component: Digest) {
        self.present.insert(component);
        self.uncompiled.remove(&component);
        self.foreign.remove(&component);
        self.spoiled.remove(&component);
        self.claimed.insert(component);
    }

    /// As in the packs, what a reading finds damaged counts as absent from then on.
    pub fn scrub(&mut self) {
        self.present.retain(|it| !self.spoiled.contains(it));
    }

    /// Drops and returns all that is neither marked, claimed nor in use.
    pub fn sweep(&mut self, in_use: &BTreeSet<Digest>) -> Vec<Digest> {
        let unused = |it: &Digest| {
            ![&self.marked, &self.claimed, in_use].iter().any(|kept| kept.contains(it))
        };
        self.present.extract_if(.., unused).collect()
    }
}

impl Contents {
    /// Returns whether a write was lost.
    pub fn drop_cache(&mut self, dice: &mut Dice) -> bool {
        self.logs.iter().for_each(|it| it.cut_power(|unsynced| unsynced / 2));
        self.database.drop_cache(dice) | self.witness.drop_cache(dice)
    }

    pub fn sync(&mut self) {
        self.database.sync();
        self.witness.sync();
    }

    fn file(&mut self, part: Part) -> &mut File {
        match part {
            Part::Database => &mut self.database,
            Part::Witness => &mut self.witness,
            Part::Draft => self.draft.as_mut().unwrap_or(&mut self.database),
        }
    }

    fn blocks(&self) -> Blocks {
        let files = self.draft.iter().chain([&self.database]);
        let held = files.map(|file| (file.reserved.len() * PAGE_BYTES) as u64).sum();
        let total = self.small_bytes.unwrap_or(DISK_BYTES_USUAL);
        let available = total.saturating_sub(held + self.filled_bytes);
        Blocks { total, available, held }
    }

    /// Something else takes all that is available.
    pub fn fill(&mut self) {
        self.filled_bytes += self.blocks().available;
    }

    /// Counts an operation that is open to `danger`, and to a failure of the power.
    fn attempt(&mut self, danger: Trouble) -> io::Result<()> {
        match &mut self.trouble {
            Some((trouble, left)) if [danger, Trouble::PowerFails].contains(trouble) => {
                let error = || io::Error::other(format!("{trouble:?}"));
                left.checked_sub(1).map(|fewer| *left = fewer).ok_or_else(error)
            }
            _ => Ok(()),
        }
    }
}

impl Disk {
    pub fn contents(&self) -> MutexGuard<'_, Contents> {
        self.0.lock().expect("a panic ends the run")
    }
}

impl torpor_store::Disk for Disk {
    fn open(&self, part: Part) -> io::Result<Box<dyn torpor_store::File>> {
        let mut contents = self.contents();
        if part == Part::Draft {
            contents.draft.get_or_insert_default();
        }
        contents.file(part).sync();
        Ok(Box::new(Handle(self.clone(), part)))
    }

    fn set_aside(&self) -> io::Result<()> {
        let mut contents = self.contents();
        contents.attempt(Trouble::SyncFails)?;
        contents.database = File::default();
        Ok(())
    }

    fn adopt_draft(&self) -> io::Result<()> {
        let mut contents = self.contents();
        contents.attempt(Trouble::SyncFails)?;
        contents.database = contents.draft.take().expect("a draft was opened");
        Ok(())
    }

    fn remembered(&self) -> io::Result<u64> {
        Ok(self.contents().memory)
    }

    fn remember(&self, commits: u64) -> io::Result<()> {
        self.contents().memory = commits;
        Ok(())
    }

    fn code_needs_check(&self) -> bool {
        !self.contents().code.is_complete
    }

    fn has_code(&self, component: Digest) -> bool {
        let code = &mut self.contents().code;
        code.claimed.insert(component);
        code.has(component)
    }
}

#[derive(Debug)]
struct Handle(Disk, Part);

impl Handle {
    fn change(
        &self,
        danger: Trouble,
        change: impl FnOnce(&mut File) -> io::Result<()>,
    ) -> io::Result<()> {
        let mut contents = self.0.contents();
        contents.attempt(danger)?;
        change(contents.file(self.1))
    }
}

impl torpor_store::File for Handle {
    fn size(&self) -> io::Result<u64> {
        Ok(self.0.contents().file(self.1).cached.len)
    }

    fn read(&self, offset: u64, out: &mut [u8]) -> io::Result<()> {
        let mut contents = self.0.contents();
        let image = &contents.file(self.1).cached;
        let (mut number, mut rest) = (image.locate(offset, out.len())?, out);
        let mut skipped = offset as usize % PAGE_BYTES;
        while let Some(part) = rest.split_off_mut(..rest.len().min(PAGE_BYTES - skipped))
            && !part.is_empty()
        {
            part.copy_from_slice(&image.page(number)[skipped..][..part.len()]);
            (number, skipped) = (number + 1, 0);
        }
        Ok(())
    }

    fn resize(&self, len: u64) -> io::Result<()> {
        self.change(Trouble::Full, |file| {
            file.cached.set_len(len);
            file.reserved.split_off(&(len / PAGE_BYTES as u64));
            Ok(())
        })
    }

    fn sync(&self) -> io::Result<()> {
        self.change(Trouble::SyncFails, |file| {
            file.sync();
            Ok(())
        })
    }

    fn write_durably(&self, offset: u64, data: &[u8]) -> io::Result<()> {
        self.write(offset, data)?;
        self.change(Trouble::SyncFails, |file| {
            file.sync_part(offset, data.len());
            Ok(())
        })
    }

    fn reserve(&self, offset: u64, bytes: u64) -> io::Result<bool> {
        let mut contents = self.0.contents();
        let (available, pages) = (contents.blocks().available, pages(offset, bytes));
        let reserved = &mut contents.file(self.1).reserved;
        let lacking = pages.clone().count() - reserved.range(pages.clone()).count();
        let fits = (lacking * PAGE_BYTES) as u64 <= available;
        reserved.extend(pages.filter(|_| fits));
        Ok(fits)
    }

    fn blocks(&self) -> io::Result<Blocks> {
        Ok(self.0.contents().blocks())
    }

    fn discard(&self, offset: u64, bytes: u64) {
        let mut contents = self.0.contents();
        let file = contents.file(self.1);
        let held: Vec<_> = file.reserved.extract_if(pages(offset, bytes), |_| true).collect();
        for page in held {
            let _cut_short = file.write(page * PAGE_BYTES as u64, &[0; PAGE_BYTES]);
        }
    }

    fn write(&self, offset: u64, data: &[u8]) -> io::Result<()> {
        self.change(Trouble::Full, |file| file.write(offset, data))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_power_loss_spares_synced_writes_and_keeps_loses_or_tears_the_rest() {
        let mut fates = BTreeSet::new();
        for seed in 0..100 {
            let mut file = File::default();
            file.cached.set_len(2 * PAGE_BYTES as u64);
            file.write(0, &[1; 2 * PAGE_BYTES]).unwrap();
            file.sync();
            file.write(0, &[2; PAGE_BYTES]).unwrap();
            let lost = file.drop_cache(&mut Dice::new(seed));
            assert_eq!(file.cached.page(1), &[1; PAGE_BYTES]);
            assert_eq!(lost, file.cached.page(0).contains(&1));
            fates.insert(BTreeSet::from(*file.cached.page(0)));
        }
        assert_eq!(fates, [[1].into(), [2].into(), [1, 2].into()].into());
    }
}
