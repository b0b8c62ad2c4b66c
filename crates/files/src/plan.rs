//! Which parts a deploy must upload. A file that an earlier listing has stays where it is.
//!
//! A part lasts while any file in it does. So that this cannot waste room without end, files leave
//! parts that are mostly unused once the waste outweighs the site, or once the parts are too many.

use std::collections::BTreeMap;
use std::ops::Range;

use torpor_model::Digest;

use crate::listing::{Content, File, Listing, PART_BYTES_MAX, PARTS_MAX, Part};

/// So much waste is never worth an upload.
const WASTE_BYTES_ALLOWED: u64 = 64 << 20;

/// Some bytes of a file.
#[derive(Clone, Debug)]
pub struct Segment {
    pub path: String,
    pub range: Range<u64>,
}

pub struct Plan<'a> {
    /// Each has these segments, end to end.
    pub new_parts: Vec<Vec<Segment>>,
    files: &'a BTreeMap<String, Content>,
    places: Places<Home>,
}

/// For each segment, its part and its offset there.
type Places<P> = BTreeMap<Content, Vec<(P, u32)>>;

#[derive(Clone, Copy)]
enum Home {
    Old(Part),
    New(usize),
}

impl Segment {
    pub fn bytes(&self) -> u64 {
        self.range.end - self.range.start
    }
}

impl<'a> Plan<'a> {
    /// `earlier` are listings of the same service. The first that has a file says where it is.
    pub fn new(files: &'a BTreeMap<String, Content>, earlier: &[Listing]) -> Plan<'a> {
        let mut known = Places::new();
        for Listing { parts, files } in earlier {
            for file in files.values() {
                let places = file.at.iter().map(|&(part, offset)| (parts[part as usize], offset));
                known.entry(file.content()).or_insert_with(|| places.collect());
            }
        }
        let mut kept = Places::from_iter(files.values().filter_map(|it| known.remove_entry(it)));
        let waste = uses(&kept).into_iter().map(|it| u64::from(it.0.size).saturating_sub(it.1));
        if waste.sum::<u64>() > WASTE_BYTES_ALLOWED.max(files.values().map(|it| it.size).sum()) {
            vacate(&mut kept, |part, used| 2 * used < part.size.into());
        }
        for used_min in [PART_BYTES_MAX as u64 / 8, PART_BYTES_MAX as u64 / 2, u64::MAX] {
            let plan = Plan::around(files, &kept);
            if uses(&kept).len() + plan.new_parts.len() <= PARTS_MAX {
                return plan;
            }
            vacate(&mut kept, |_, used| used < used_min);
        }
        Plan::around(files, &kept)
    }

    /// Packs all that is not `kept`, in the order of the paths.
    fn around(files: &'a BTreeMap<String, Content>, kept: &Places<Part>) -> Plan<'a> {
        let (mut new_parts, mut places) = (Vec::<Vec<Segment>>::new(), Places::new());
        // The part that takes short segments, and its length.
        let mut open = None::<(usize, u64)>;
        let mut place = |segment: Segment| {
            let bytes = segment.bytes();
            let fitting = open.filter(|(_, length)| length + bytes <= PART_BYTES_MAX as u64);
            let (part, offset) = fitting.unwrap_or_else(|| {
                new_parts.push(Vec::new());
                (new_parts.len() - 1, 0)
            });
            if fitting.is_some() || bytes < PART_BYTES_MAX as u64 {
                open = Some((part, offset + bytes));
            }
            new_parts[part].push(segment);
            (Home::New(part), offset as u32)
        };
        for (path, content) in files {
            places.entry(*content).or_insert_with(|| match kept.get(content) {
                Some(old) => old.iter().map(|&(part, offset)| (Home::Old(part), offset)).collect(),
                None => {
                    let segment = |range| Segment { path: path.clone(), range };
                    content.segments().map(segment).map(&mut place).collect()
                }
            });
        }
        Plan { new_parts, files, places }
    }

    pub fn new_bytes(&self) -> u64 {
        self.new_parts.iter().flatten().map(Segment::bytes).sum()
    }

    /// `digests` are those of the new parts.
    pub fn listing(&self, digests: &[Digest]) -> Listing {
        let size =
            |segments: &Vec<Segment>| segments.iter().map(Segment::bytes).sum::<u64>() as u32;
        let sizes = Vec::from_iter(self.new_parts.iter().map(size));
        let (mut parts, mut numbers) = (Vec::new(), BTreeMap::new());
        let mut number = |home| {
            let part = match home {
                Home::Old(part) => part,
                Home::New(part) => Part { digest: digests[part], size: sizes[part] },
            };
            *numbers.entry(part.digest).or_insert_with(|| {
                parts.push(part);
                parts.len() as u32 - 1
            })
        };
        let file = |(path, content): (&String, &Content)| {
            let at = self.places[content].iter().map(|&(home, offset)| (number(home), offset));
            (path.clone(), File { digest: content.digest, size: content.size, at: at.collect() })
        };
        let files = self.files.iter().map(file).collect();
        Listing { parts, files }
    }
}

/// How many bytes of each part are in use.
fn uses(kept: &Places<Part>) -> BTreeMap<Part, u64> {
    let mut uses = BTreeMap::new();
    for (content, places) in kept {
        for (segment, (part, _)) in content.segments().zip(places) {
            *uses.entry(*part).or_default() += segment.end - segment.start;
        }
    }
    uses
}

/// Gives up the files that lie in any part which is `sparse`.
fn vacate(kept: &mut Places<Part>, sparse: impl Fn(&Part, u64) -> bool) {
    let uses = uses(kept);
    kept.retain(|_, places| !places.iter().any(|(part, _)| sparse(part, uses[part])));
}

#[cfg(test)]
mod tests {
    use super::*;

    type Site = BTreeMap<String, Content>;

    fn file(name: impl ToString, size: u64) -> (String, Content) {
        (name.to_string(), Content { digest: Digest::of(name.to_string().as_bytes()), size })
    }

    /// Replaces `listing`, and returns the bytes that it took.
    fn deploy(site: &Site, listing: &mut Listing) -> u64 {
        let plan = Plan::new(site, std::slice::from_ref(listing));
        let digests = plan.new_parts.iter().map(|it| Digest::of(format!("{it:?}").as_bytes()));
        *listing = Listing::parse(&plan.listing(&Vec::from_iter(digests)).to_json()).unwrap();
        plan.new_bytes()
    }

    #[test]
    fn only_new_content_is_uploaded_and_only_once() {
        let mut site = Site::from_iter((0..1000).map(|name| file(name, 20_000)));
        site.extend([file("empty", 0), file("film", 50_000_000)]);
        site.insert("copy".into(), site["film"]);
        let listing = &mut Listing::default();
        assert_eq!((deploy(&site, listing), listing.parts.len()), (70_000_000, 17));
        let first = listing.clone();
        assert_eq!((deploy(&site, listing), &*listing), (0, &first));

        let moved = site.remove("7").unwrap();
        site.extend([("moved".into(), moved), file("new", 5)]);
        assert_eq!(deploy(&site, listing), 5);
    }

    #[test]
    fn waste_and_the_number_of_parts_are_bounded() {
        let mut site = Site::from_iter((0..1000).map(|name| file(name, 1 << 20)));
        let listing = &mut Listing::default();
        deploy(&site, listing);
        site.retain(|name, _| name.ends_with('0'));
        assert!(deploy(&site, listing) > 0 && listing.parts.len() < 30);

        // As after as many deploys, each of which added one file.
        let site = Site::from_iter((0..=PARTS_MAX).map(|name| file(name, 9)));
        *listing = Listing::default();
        for (place, (path, &Content { digest, size })) in (0..).zip(site.iter().skip(1)) {
            listing.parts.push(Part { digest, size: 9 });
            listing.files.insert(path.clone(), File { digest, size, at: vec![(place, 0)] });
        }
        deploy(&site, listing);
        assert_eq!(listing.parts.len(), 1);
    }
}
