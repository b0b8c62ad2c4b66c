//! A node's code: its transfers and its collection. Each takes time, and happens at one moment of it.

use std::collections::BTreeSet;
use std::time::Duration;

use torpor_core::code::in_use::InUse;
use torpor_core::code::repair::{CodeEffect, CodeEvent};
use torpor_core::event::{Event, RequestId};
use torpor_core::wire::Lane;
use torpor_model::Digest;
use torpor_state::disk::Naming;
use torpor_state::map::NodeId;

use crate::dice::{ms, secs, us};
use crate::rare::Rare;
use crate::trace::trace;
use crate::world::World;

/// For one component, on a node that compiles several at once.
const COMPILE_TIME: Duration = ms(20);

impl World {
    pub fn push_code(&mut self, node: NodeId, upload: RequestId, to: NodeId) {
        let components = self.clients.uploaded_by(upload).into_iter().collect();
        self.transfer(node, to, (components, to), move |stored| Event::CodePushed {
            upload,
            to,
            synced: !stored.is_empty(),
        });
    }

    pub fn fetch_code(&mut self, node: NodeId, component: Digest, from: NodeId) {
        self.obtain(node, (vec![component], Vec::new()), from, move |stored| Event::CodeFetched {
            component,
            synced: !stored.is_empty(),
        });
    }

    pub fn code_effect(&mut self, node: NodeId, effect: CodeEffect) {
        let [before, after] = [(); 2].map(|()| self.dice.scale(us(100), ms(20)));
        match effect {
            CodeEffect::Fetch { batch, components, from } => {
                let is_whole =
                    |it: &&Digest| self.machines[from].disk.contents().code.is_whole(**it);
                let offered: BTreeSet<_> = components.iter().filter(is_whole).copied().collect();
                let answers = self.can_transfer(node, from);
                let disk = self.machines[node].disk.clone();
                let given = offered
                    .iter()
                    .filter(|it| self.machines[from].disk.contents().code.can_give(**it))
                    .count();
                let fetched = move |obtained: Vec<Digest>| {
                    let has_uploads = offered.is_subset(&disk.contents().code.present);
                    let lacks_rest = answers && obtained.len() >= given && has_uploads;
                    Event::Code(CodeEvent::Fetched {
                        batch,
                        obtained,
                        lacks_rest,
                        runnable: Vec::new(),
                    })
                };
                let images =
                    if from == node { self.remakable(node, &components) } else { Vec::new() };
                self.obtain(node, (components, images), from, fetched);
            }
            CodeEffect::BeginCollection => self.after_in(node, before, move |world| {
                world.machines[node].disk.contents().code.claimed.clear();
                world.tell_after(node, after, Event::Code(CodeEvent::CollectionBegun));
            }),
            CodeEffect::Count(mut count) => self.after_in(node, before, move |world| {
                let Some(named) = world.named_code(node) else { return };
                let mut contents = world.machines[node].disk.contents();
                contents.code.is_complete = true;
                for naming in named.into_iter().filter(|it| !contents.code.has(it.component)) {
                    count.add(naming, |it| contents.code.present.contains(&it));
                }
                drop(contents);
                world.tell_after(node, after, Event::Code(CodeEvent::Counted(count)));
            }),
            CodeEffect::ReadBack => {
                self.after_in(node, before + self.setup.read_back_time, move |world| {
                    world.observer.work.read_backs += 1;
                    world.machines[node].disk.contents().code.scrub();
                    let store = &world.process(node).store;
                    match store.scrub_again().and_then(|room| store.scrub(u64::MAX).map(|()| room))
                    {
                        Ok(true) => world.tell_after(node, after, Event::Code(CodeEvent::ReadBack)),
                        Ok(false) => world.code_effect(node, CodeEffect::ReadBack),
                        Err(error) => world.disk_failed(node, &error),
                    }
                })
            }
            CodeEffect::Mark => self.after_in(node, before, move |world| {
                let Some(named) = world.named_code(node) else { return };
                let mut contents = world.machines[node].disk.contents();
                contents.code.marked = named.iter().map(|it| it.component).collect();
                let lacks_named = !named.iter().all(|it| contents.code.has(it.component));
                drop(contents);
                world.tell_after(node, after, Event::Code(CodeEvent::Marked { lacks_named }));
            }),
            CodeEffect::Sweep(in_use) => self.sweep(node, *in_use),
        }
    }

    /// None if the node has stopped, because it could not read them.
    fn named_code(&mut self, node: NodeId) -> Option<Vec<Naming>> {
        let mut named = Vec::new();
        let read = self.process(node).store.each_code(|it| named.push(it));
        read.inspect_err(|error| self.disk_failed(node, error)).ok().map(|()| named)
    }

    fn sweep(&mut self, node: NodeId, InUse { components: mut kept, listings }: InUse) {
        kept.extend(listings.iter().flat_map(|it| self.components.sites.parts_of(*it)));
        kept.extend(listings);
        let delay = self.dice.scale(us(100), ms(500));
        self.after_in(node, delay, move |world| {
            let dropped = world.machines[node].disk.contents().code.sweep(&kept);
            let freed = !dropped.is_empty();
            for component in dropped {
                trace!(world, "n{} collects {component:?}", node.0);
                world.reach(Rare::CodeCollected);
                world.observe_collection(node, component);
            }
            world.tell(node, Event::Code(CodeEvent::Collected { freed }));
        });
    }

    fn obtain(
        &mut self,
        node: NodeId,
        (mut components, remakable): (Vec<Digest>, Vec<Digest>),
        from: NodeId,
        report: impl FnOnce(Vec<Digest>) -> Event + 'static,
    ) {
        components.retain(|it| {
            let is_absent = !self.machines[node].disk.contents().code.present.contains(it);
            let code = &self.machines[from].disk.contents().code;
            code.can_give(*it)
                || remakable.contains(it)
                || ((from == node || is_absent) && code.is_whole(*it))
        });
        if components.is_empty() {
            let delay = self.link_delay();
            return self.tell_after(node, delay, report(components));
        }
        if from != node {
            self.reach(Rare::CodeFetchedFromPeer);
        }
        self.transfer(node, from, (components, node), report);
    }

    /// Stores components on one of `node` and `peer`, if they can talk, and reports to `node`.
    fn transfer(
        &mut self,
        node: NodeId,
        peer: NodeId,
        (mut components, receiver): (Vec<Digest>, NodeId),
        report: impl FnOnce(Vec<Digest>) -> Event + 'static,
    ) {
        let delay = self.setup.code_time + self.link_delay() + self.disk_delay(receiver, true) * 2;
        let source = if receiver == node { peer } else { node };
        let compiled = self.compile(&components, source, receiver);
        let delay = delay + COMPILE_TIME * compiled.len() as u32;
        self.after_in(node, delay, move |world| {
            // An upload comes from its client, and anything else from a disk that must last as long.
            if receiver == node && peer != node {
                components.retain(|it| world.machines[peer].disk.contents().code.is_whole(*it));
            }
            if components.is_empty() || !world.can_transfer(node, peer) || !world.fits(receiver) {
                components.clear();
            }
            for &component in &components {
                world.machines[receiver].disk.contents().code.store(component);
                world.observer.code_stored(receiver, component);
            }
            // A peer without native code has given only the upload.
            components.retain(|it| {
                let is_bare =
                    source != node && !world.machines[source].disk.contents().code.can_give(*it);
                world.machines[receiver]
                    .disk
                    .contents()
                    .code
                    .foreign
                    .extend(is_bare.then_some(*it));
                !is_bare
            });
            let synced = !components.is_empty() && world.can_transfer(node, peer);
            let delay = if synced { world.link_delay() } else { world.dice.scale(ms(1), secs(1)) };
            let event = report(if synced { components } else { Vec::new() });
            // Subleases fetch their code singly. A node may also get the same bytes as another shard's replica.
            if let Event::CodeFetched { component, synced: true } = event
                && compiled.contains(&component)
                && world.observer.sublet.contains(&(node, component))
            {
                let engine = world.machines[node].disk.contents().code.engine;
                world.observer.sublet_compiles.push((node, component, engine));
            }
            world.tell_after(node, delay, event);
        });
    }

    /// The components of which the receiver must make native code for its engine.
    fn compile(&mut self, components: &[Digest], source: NodeId, receiver: NodeId) -> Vec<Digest> {
        let engine = self.machines[source].disk.contents().code.engine;
        let contents = self.machines[receiver].disk.contents();
        let (code, is_own) = (&contents.code, source == receiver);
        let is_compiled = |it: &&Digest| match is_own {
            true => code.foreign.contains(it),
            false => engine != code.engine && !code.can_give(**it),
        };
        let compiled = Vec::from_iter(components.iter().filter(is_compiled).copied());
        drop(contents);
        for &component in &compiled {
            trace!(self, "n{} compiles {component:?} from n{}", receiver.0, source.0);
            let is_rebuilt = is_own && !self.is_ahead_of_replicas(receiver, component);
            self.reach(if is_rebuilt { Rare::OwnCopyCompiled } else { Rare::ForeignCopyCompiled });
        }
        compiled
    }

    /// Whether the node has the component for a sublease, and no replica has made code of it for its engine.
    fn is_ahead_of_replicas(&self, node: NodeId, component: Digest) -> bool {
        let is_sublet = |node| self.observer.sublet.contains(&(node, component));
        let engine = self.machines[node].disk.contents().code.engine;
        let has_code = |other: NodeId| {
            let code = &self.machines[other].disk.contents().code;
            code.engine == engine && code.can_give(component)
        };
        is_sublet(node) && !self.nodes().any(|other| !is_sublet(other) && has_code(other))
    }

    /// Whether the node's disk takes code. The node learns that too.
    fn fits(&mut self, node: NodeId) -> bool {
        let contents = self.machines[node].disk.contents();
        let full = contents.code.no_room || matches!(contents.trouble, Some((_, 0)));
        drop(contents);
        if full && self.machines[node].process.is_some() {
            self.tell(node, Event::Code(CodeEvent::Refused));
        }
        !full
    }

    fn can_transfer(&mut self, node: NodeId, peer: NodeId) -> bool {
        let stopped = |from, to| self.network.stops(from, to, Lane::Log);
        let open = self.machines[peer].is_awake() && !stopped(node, peer) && !stopped(peer, node);
        node == peer || (open && !self.dice.percent(self.setup.weather.loss_percent))
    }
}
