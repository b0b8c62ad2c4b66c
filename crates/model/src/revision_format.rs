//! The positional encoding of a revision, which has six layouts.
//!
//! The first is the five fields that every revision has. It starts with the routes, of which there
//! is at least one. So an empty list can announce the second, which adds the secrets and the sticky
//! header, and two the third, which adds the credential headers. Three announce a revision that streams,
//! in which those are optional, and four one with files. A revision takes the first layout that holds it, and so
//! keeps the bytes, and the digest, that it always had.
//!
//! Five announce the last layout: the fifth, and then a list of [`Tagged`] fields. A new field needs only a new tag.

use std::collections::BTreeMap;
use std::fmt;
use std::sync::Arc;

use serde::de::{Error, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::call::job::JobSettings;
use crate::files::Pages;
use crate::{Digest, Limits, Revision, Route, Size};

/// Of the longest layout, its announcements included.
const FIELDS_MAX: usize = 16;

/// A field that differs from its default. Stored by position: add new ones at the end.
#[derive(Serialize, Deserialize)]
enum Tagged {
    Outcome(Size),
    Jobs(JobSettings),
    Images(BTreeMap<Digest, Digest>),
    /// Of each schedule.
    Attempts(Vec<u32>),
    WebSockets,
    /// Of the route at that place.
    Pages(usize, Pages),
}

impl Tagged {
    fn all_of(revision: &Revision) -> Vec<Tagged> {
        let Limits { memory: _, timeout: _, cpu: _, key_retention: _, outcome } = revision.limits;
        let attempts = || revision.schedules.iter().map(|it| it.attempts);
        let all = [
            (outcome != Limits::default().outcome).then_some(Tagged::Outcome(outcome)),
            revision.jobs.map(Tagged::Jobs),
            (!revision.images.is_empty()).then(|| Tagged::Images(revision.images.clone())),
            attempts().any(|it| it != 1).then(|| Tagged::Attempts(attempts().collect())),
            revision.websockets.then_some(Tagged::WebSockets),
        ];
        let pages = revision.routes.iter().enumerate().filter_map(|(place, route)| {
            let pages = &route.files.as_ref()?.pages;
            (*pages != Pages::default()).then(|| Tagged::Pages(place, pages.clone()))
        });
        all.into_iter().flatten().chain(pages).collect()
    }

    fn set_in(self, revision: &mut Revision) {
        match self {
            Tagged::Images(images) => revision.images = images,
            Tagged::Outcome(size) => revision.limits.outcome = size,
            Tagged::Attempts(all) => {
                revision.schedules.iter_mut().zip(all).for_each(|(it, count)| it.attempts = count)
            }
            Tagged::WebSockets => revision.websockets = true,
            Tagged::Jobs(settings) => revision.jobs = Some(settings),
            Tagged::Pages(place, pages) => {
                if let Some(files) = revision.routes.get_mut(place).and_then(|it| it.files.as_mut())
                {
                    Arc::make_mut(files).pages = pages;
                }
            }
        }
    }
}

impl Serialize for Revision {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        if to.is_human_readable() {
            return Revision::serialize(self, to);
        }
        let Revision {
            routes,
            limits,
            variables,
            capabilities,
            schedules,
            secrets,
            sticky_header,
            credential_headers,
            streaming,
            jobs: _,
            images: _,
            websockets: _,
        } = self;
        let first = (routes, limits, variables, capabilities, schedules);
        let announcement: &[Route] = &[];
        let second = (announcement, first, secrets, sticky_header);
        let fifth = || {
            let files = Vec::from_iter(routes.iter().map(|route| &route.files));
            ([announcement; 3], second, credential_headers, streaming, files)
        };
        let tagged = Tagged::all_of(self);
        match credential_headers {
            _ if !tagged.is_empty() => (announcement, fifth(), tagged).serialize(to),
            _ if routes.iter().any(|route| route.files.is_some()) => fifth().serialize(to),
            any if *streaming => (announcement, announcement, second, any).serialize(to),
            Some(headers) => (announcement, second, headers).serialize(to),
            None if secrets.0.is_empty() && sticky_header.is_none() => first.serialize(to),
            None => second.serialize(to),
        }
    }
}

impl<'de> Deserialize<'de> for Revision {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Revision, D::Error> {
        match from.is_human_readable() {
            true => Revision::deserialize(from),
            false => from.deserialize_tuple(FIELDS_MAX, Layouts),
        }
    }
}

struct Layouts;

impl<'de> Visitor<'de> for Layouts {
    type Value = Revision;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("a revision")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut fields: A) -> Result<Revision, A::Error> {
        let (mut layout, mut routes): (_, Vec<Route>) = (1, next(&mut fields)?);
        while routes.is_empty() && layout < 6 {
            (layout, routes) = (layout + 1, next(&mut fields)?);
        }
        if routes.is_empty() {
            return Err(Error::custom("a revision has no route"));
        }
        let (limits, variables, capabilities, schedules) = next(&mut fields)?;
        let (secrets, sticky_header) =
            if layout >= 2 { next(&mut fields)? } else { Default::default() };
        let credential_headers = match layout {
            3 => Some(next(&mut fields)?),
            4.. => next(&mut fields)?,
            _ => None,
        };
        let (streaming, files) =
            if layout >= 5 { next(&mut fields)? } else { (layout == 4, vec![]) };
        routes.iter_mut().zip(files).for_each(|(route, files)| route.files = files);
        let tagged: Vec<Tagged> = if layout == 6 { next(&mut fields)? } else { Vec::new() };
        let mut revision = Revision {
            routes,
            limits,
            variables,
            capabilities,
            schedules,
            secrets,
            sticky_header,
            credential_headers,
            streaming,
            jobs: None,
            images: BTreeMap::new(),
            websockets: false,
        };
        tagged.into_iter().for_each(|field| field.set_in(&mut revision));
        Ok(revision)
    }
}

pub(crate) fn next<'de, A: SeqAccess<'de>, T: Deserialize<'de>>(
    fields: &mut A,
) -> Result<T, A::Error> {
    fields.next_element()?.ok_or_else(|| Error::custom("a field is missing"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_revision_that_could_not_be_written_again_is_not_read() {
        let mut routeless = Revision::of(Digest::of(b"x"));
        (routeless.routes, routeless.sticky_header) = (Vec::new(), Some("x-user".into()));
        assert!(
            postcard::from_bytes::<Revision>(&postcard::to_stdvec(&routeless).unwrap()).is_err()
        );
    }

    #[test]
    fn all_layouts_survive_and_the_first_is_its_five_fields() {
        let plain = Revision::of(Digest::of(b"x"));
        let Revision { routes, limits, variables, capabilities, schedules, .. } = &plain;
        let five = postcard::to_stdvec(&(routes, limits, variables, capabilities, schedules));
        assert_eq!(postcard::to_stdvec(&plain), five);

        let sticky = Revision { sticky_header: Some("x-user".into()), ..plain.clone() };
        let named = Revision { credential_headers: Some(Vec::new()), ..sticky.clone() };
        let streaming = [&named, &plain].map(|it| Revision { streaming: true, ..it.clone() });
        let limits = Limits { outcome: Size(4096), ..plain.limits };
        let tagged = [&streaming[0], &plain].map(|it| Revision { limits, ..it.clone() });
        let jobs =
            Revision { jobs: Some(JobSettings::default()), websockets: true, ..plain.clone() };
        let all = (jobs, tagged, streaming, named, sticky, plain, 7_u8);
        assert_eq!(postcard::from_bytes(&postcard::to_stdvec(&all).unwrap()), Ok(all));
    }
}
