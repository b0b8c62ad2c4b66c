//! Who gets a load's calls. Each app has its share of them. Its active copies divide that share by
//! Zipf's law, from the lowest number down, and its routes divide it evenly.

use rand::Rng;
use rand::seq::IndexedRandom;
use rand_distr::Zipf;

use super::catalog::Service;

pub struct Traffic {
    /// The active copies of each app.
    pub apps: Vec<Vec<Service>>,
}

impl Traffic {
    /// A service, and the number of one of its app's calls.
    pub fn draw(&self, random: &mut impl Rng) -> (&Service, usize) {
        let copies = self.apps.choose_weighted(random, |it| it[0].app.percent);
        let copies = copies.expect("each has a share");
        let rank = random.sample(Zipf::new(copies.len() as f64, 1.0).expect("it has a copy"));
        let service = &copies[rank as usize - 1];
        (service, random.random_range(0..service.app.calls.len()))
    }

    pub fn busiest_first(&self) -> Vec<Service> {
        busiest_first(self.apps.concat())
    }
}

/// This also mixes the apps evenly.
pub fn busiest_first(mut services: Vec<Service>) -> Vec<Service> {
    let pause = |it: &Service| f64::from(it.number + 1) / f64::from(it.app.percent);
    services.sort_by(|a, b| pause(a).total_cmp(&pause(b)));
    services
}
