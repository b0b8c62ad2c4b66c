use torpor_model::call::job::AttemptResult;
use torpor_model::{Code, ServiceId};
use torpor_state::jobs::{Prospect, Verdict};

use super::*;

const NOW: Instant = Instant(1);
const NOW_MS: u64 = 1_000_000;

fn named(tenant: &str, number: u64) -> ServiceId {
    ServiceId { tenant: tenant.parse().unwrap(), service: format!("s{number}").parse().unwrap() }
}

/// Gives it each page that it asks for, of an index in which no two rows have the same time.
fn read(dispatcher: &mut Dispatcher, index: &BTreeMap<u64, ServiceId>) {
    while let Some((from, until_ms, limit)) = dispatcher.next_page(NOW) {
        let rows = index.range(from.unix_ms..=until_ms).take(limit);
        let services = Vec::from_iter(rows.map(|(unix_ms, id)| (*unix_ms, id.clone())));
        let rest = services.last().map_or(from.unix_ms, |(unix_ms, _)| unix_ms + 1);
        let next = index.range(rest..).next().map(|(unix_ms, _)| IndexPlace::at(*unix_ms));
        dispatcher.page(IndexPage { services, next }, NOW);
    }
}

#[test]
fn a_tenant_with_more_backlogs_than_fit_hides_no_other_and_loses_none_of_its_own() {
    let mut index = BTreeMap::from_iter((0..80_000).map(|it| (it, named("large", it))));
    index.insert(NOW_MS, named("small", 0));
    let mut dispatcher = Dispatcher::default();
    dispatcher.set_clock(Some(WallInterval::at(NOW_MS)), NOW);
    dispatcher.read_index_again();
    read(&mut dispatcher, &index);
    assert!(dispatcher.services.contains_key(&named("small", 0)));
    assert!(dispatcher.services.len() < index.len());

    let sent = (named("other", 0), Prospect { due: 1, concurrency: 1, ..Prospect::default() });
    dispatcher.learn(Outlook { prospects: vec![sent], ..Outlook::default() }, NOW);
    assert!(dispatcher.services.contains_key(&named("other", 0)));

    // Each visit finds that its service has nothing left.
    let token = |_| Token { incarnation: torpor_state::Incarnation(1), number: 0 };
    let times = BTreeMap::from_iter(index.iter().map(|(unix_ms, id)| (id.clone(), *unix_ms)));
    while let Some(command) = dispatcher.command(1024, token, || None, NOW) {
        let visited = command.visits.into_iter().map(|it| (it.service, Prospect::default()));
        let prospects = Vec::from_iter(visited);
        prospects.iter().filter_map(|(id, _)| times.get(id)).for_each(|it| _ = index.remove(it));
        dispatcher.applied(Outlook { prospects, ..Outlook::default() }, NOW);
        read(&mut dispatcher, &index);
    }
    assert_eq!(index.len(), 0);
}

#[test]
fn jobs_that_are_blocked_do_not_pause_their_service() {
    let prospect = Prospect { due: 100, concurrency: 100, ..Prospect::default() };
    let mut service = Service::default();
    service.prospect = prospect;
    let wanted = service.wants(NOW, NOW_MS);
    let result = AttemptResult::of_problem(&Code::NotFound.because("no route"), None);
    (0..50).for_each(|_| service.count(&Verdict::Blocked(result.clone()), NOW));
    assert!(service.wants(NOW, NOW_MS) >= wanted);
}
