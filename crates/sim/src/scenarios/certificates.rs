//! Orders for certificates. The script is each node's driver and the authority, and is slow at the worst moments.

use std::time::Duration;

use torpor_core::control::{CertificateRequest, ControlReply, ControlRequest, DomainRequest};
use torpor_model::certificate::{CertificateFacts, CertificateName, Source};
use torpor_model::domain::Host;
use torpor_model::{Digest, Problem, ServiceId};
use torpor_state::certificates::{
    CLAIM_TIME, Certificate, CertificateChange, CertificateQuery, CertificateReply, Edit,
    ORDER_GAP, ORDERS_AT_ONCE, OrderClaim, OrderStep,
};
use torpor_state::map::{GroupId, Hash, NodeId};

use super::load::add_tenant;
use super::placement::change_members;
use crate::churn;
use crate::clock::true_unix_ms;
use crate::dice::{ms, secs};
use crate::faults::Fault;
use crate::world::{Script, World, failure};

/// A lapsed claim, the pause after it, and an election.
const SOON: Duration = secs(30);
const LIFETIME: Duration = secs(90);

pub fn play(world: &mut World) -> Script {
    world.wait_until_ready()?;
    let first = add_tenant(world, "first", 1)?.remove(0);
    let second = add_tenant(world, "second", 1)?.remove(0);
    match world.plan.seed % 4 {
        0 => change_of_owner(world, &first, &second),
        1 => renewal(world, &first),
        2 => crowd(world, &first, &second),
        _ => clocks_set_back(world, &first),
    }
}

fn change_of_owner(world: &mut World, first: &ServiceId, second: &ServiceId) -> Script {
    let host = new_host(world);
    bind(world, first, &host)?;
    let (node, abandoned) = claim(world, SOON)?;
    let fault = world.dice.pick(&[Fault::Crash, Fault::PowerLoss, Fault::Freeze]);
    world.strike(fault, node, secs(5));
    world.run_for(secs(6));
    let (_, outdated) = claim(world, SOON)?;
    issue(world, &abandoned)?;
    expect(world, &host, None, "an order that another node has taken over")?;

    bind(world, second, &host)?;
    issue(world, &outdated)?;
    upload(world, first, &host)?;
    expect(world, &host, None, "the earlier owner")?;

    let (_, overtaken) = claim(world, SOON)?;
    let own = upload(world, second, &host)?;
    issue(world, &overtaken)?;
    expect(world, &host, Some(&own), "an order that began before an upload")?;
    forbid_claims(world, CLAIM_TIME * 2, "an uploaded certificate")?;

    bind(world, first, &host)?;
    expect(world, &host, None, "the earlier owner's upload")?;
    let (_, last) = claim(world, SOON)?;
    let issued = issue(world, &last)?;
    expect(world, &host, Some(&issued), "the last order")
}

/// The due time goes through moves and splits, beside a clock that is a day ahead.
fn renewal(world: &mut World, service: &ServiceId) -> Script {
    let host = new_host(world);
    bind(world, service, &host)?;
    let ((_, slow), since) = (claim(world, SOON)?, world.now);
    for _ in 0..6 {
        forbid_claims(world, CLAIM_TIME / 4, "an order that is under way")?;
        report(world, &slow.after(world.now - since), OrderStep::Working)?;
    }
    report(world, &slow.after(world.now - since), OrderStep::Failed("no".into()))?;
    forbid_claims(world, secs(3), "an order that has just failed")?;
    let (node, order) = claim(world, SOON)?;
    let (issued, due) = (issue(world, &order)?, world.now + LIFETIME * 2 / 3);
    world.machines[node].clock.set_wall_error(86_400_000);
    forbid_claims(world, secs(5), "a fresh certificate, by one wrong clock")?;
    world.machines[node].clock.put_right();

    let founders = world.nodes().count();
    (founders + 1..=founders + 3).try_for_each(|it| change_members(world, churn::join(it)))?;
    change_members(world, churn::drain(node))?;
    world.wait_until_placed()?;
    forbid_claims(world, (due - world.now).saturating_sub(secs(3)), "a fresh certificate")?;
    let (_, order) = claim(world, SOON)?;
    expect(world, &host, Some(&issued), "a move")?;
    let renewed = issue(world, &order)?;
    expect(world, &host, Some(&renewed), "a renewal")
}

/// Each way in which an order ends while all clocks are far ahead, before they are put right.
fn clocks_set_back(world: &mut World, service: &ServiceId) -> Script {
    let host = new_host(world);
    bind(world, service, &host)?;
    let (_, first) = claim(world, SOON)?;
    issue(world, &first)?;
    for ending in ["failed", "abandoned", "issued"] {
        let nodes = Vec::from_iter(world.nodes());
        nodes.iter().for_each(|it| world.machines[*it].clock.set_wall_error(8_640_000_000));
        let (_, order) = claim(world, SOON)?;
        match ending {
            "failed" => report(world, &order, OrderStep::Failed("no".into()))?,
            "issued" => _ = issue(world, &order)?,
            _ => {}
        }
        if ending == "issued" {
            forbid_claims(world, secs(8), "a fresh certificate, by wrong clocks")?;
        }
        nodes.iter().for_each(|it| world.machines[*it].clock.put_right());
        if ending == "issued" {
            forbid_claims(world, LIFETIME / 3, "a certificate that is still fresh")?;
        }
        let (_, order) = claim(world, SOON + CLAIM_TIME * 2)?;
        let renewed = issue(world, &order)?;
        expect(world, &host, Some(&renewed), "clocks that were set back")?;
    }
    Ok(())
}

/// One tenant's many names in a shard wait for their turns, and another's goes ahead of them.
fn crowd(world: &mut World, many: &ServiceId, modest: &ServiceId) -> Script {
    let own = new_host(world);
    let mut crowd = Vec::new();
    while crowd.len() <= ORDERS_AT_ONCE as usize {
        let host = new_host(world);
        crowd.extend((shard_of(world, &host) == shard_of(world, &own)).then_some(host));
    }
    crowd.iter().try_for_each(|host| bind(world, many, host))?;
    for _ in 0..ORDERS_AT_ONCE {
        let (_, order) = claim(world, SOON)?;
        report(world, &order, OrderStep::Issued(certificate(Source::Acme, 0, u64::MAX / 2)))?;
    }
    forbid_claims(world, secs(5), "a tenant beyond its share")?;
    bind(world, modest, &own)?;
    let (_, order) = claim(world, secs(5))?;
    let issued = issue(world, &order)?;
    expect(world, &own, Some(&issued), "another tenant's crowd")?;
    match claim(world, ORDER_GAP + SOON)? {
        (_, order) if crowd.contains(&order.host) => Ok(()),
        (_, order) => Err(failure("WrongOrder", format_args!("{order:?} passed a name's turn"))),
    }
}

fn new_host(world: &mut World) -> Host {
    format!("n{}-{}.test", world.next_id(), world.dice.number(0..=9999)).parse().expect("a name")
}

fn shard_of(world: &World, host: &Host) -> GroupId {
    world.map.shard_of(Hash::of_host(host))
}

fn bind(world: &mut World, service: &ServiceId, host: &Host) -> Script {
    let (service, host, key) = (service.clone(), host.clone(), Some(world.new_key()));
    let bind = DomainRequest::Bind {
        service,
        host,
        is_proven: true,
        takes_over: true,
        key,
        author: Default::default(),
    };
    let bound = world.ask(None, &ControlRequest::Domain(bind))?;
    bound.map(drop).map_err(|problem| failure("NoProgress", problem))
}

fn ask(
    world: &mut World,
    entry: Option<NodeId>,
    request: CertificateRequest,
) -> Script<Result<CertificateReply, Problem>> {
    let entry = entry.or_else(|| world.any_entry()).expect("a node is up");
    let request = ControlRequest::Certificates(request);
    Ok(world.wait_on(SOON, |world, then| world.control(entry, request, then))?.map(|it| match it {
        ControlReply::Certificates(reply) => *reply,
        other => panic!("{other:?} is not about certificates"),
    }))
}

/// Asks every node for work, as its driver does.
fn look_for_claim(world: &mut World, span: Duration) -> Script<Option<(NodeId, OrderClaim)>> {
    let end = world.now + span;
    while world.now < end {
        for node in world.up_nodes() {
            if let Ok(CertificateReply::Claimed(claim)) =
                ask(world, Some(node), CertificateRequest::Claim)?
            {
                return Ok(Some((node, claim)));
            }
        }
        world.run_for(ms(500));
    }
    Ok(None)
}

fn claim(world: &mut World, within: Duration) -> Script<(NodeId, OrderClaim)> {
    look_for_claim(world, within)?.ok_or_else(|| failure("NoProgress", "no node takes the order"))
}

fn forbid_claims(world: &mut World, span: Duration, what: &str) -> Script {
    look_for_claim(world, span)?.map_or(Ok(()), |claim| {
        Err(failure("WrongOrder", format_args!("{claim:?} was made for {what}")))
    })
}

/// What comes of it shows in the name's certificate.
fn report(world: &mut World, claim: &OrderClaim, step: OrderStep) -> Script {
    ask(world, None, CertificateChange::Order(claim.clone(), step).into()).map(drop)
}

fn certificate(source: Source, number: u64, expires_unix_ms: u64) -> Certificate {
    let digest = Digest::of(&number.to_be_bytes());
    let facts = CertificateFacts { source, digest, starts_unix_ms: 0, expires_unix_ms };
    Certificate { facts, chain: vec![vec![0; 2000].into()], key: Default::default() }
}

fn issue(world: &mut World, claim: &OrderClaim) -> Script<Certificate> {
    let made = certificate(Source::Acme, world.next_id(), true_unix_ms(world.now + LIFETIME));
    report(world, claim, OrderStep::Issued(made.clone())).map(|()| made)
}

fn upload(world: &mut World, by: &ServiceId, host: &Host) -> Script<Certificate> {
    let made = certificate(Source::Tenant, world.next_id(), 0);
    let (name, by) = (CertificateName::exact(host.clone()), Some(by.tenant.clone()));
    let change = CertificateChange::Edit {
        name,
        by,
        edit: Edit::Put(made.clone()),
        author: Default::default(),
    };
    ask(world, None, change.into()).map(|_| made)
}

fn expect(world: &mut World, host: &Host, wanted: Option<&Certificate>, after: &str) -> Script {
    let query = CertificateQuery::Certificate(CertificateName::exact(host.clone()));
    let found = world.persist(|world| {
        Ok(ask(world, None, CertificateRequest::Read(query.clone()))?.map_err(|it| it.to_string()))
    })?;
    match found == wanted.cloned().map_or(CertificateReply::Nothing, CertificateReply::Certificate)
    {
        true => Ok(()),
        false => Err(failure("WrongCertificate", format_args!("{host} has one through {after}"))),
    }
}
