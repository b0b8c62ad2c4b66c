//! A setting that clients change and see, such as where a domain leads.
//!
//! Once a change is acknowledged, nothing that starts later may go by an earlier one.

use torpor_model::{Executed, Instant};

use super::ControlResult;

#[derive(Debug)]
pub struct Register<T>(Vec<Write<T>>);

#[derive(Debug)]
pub struct Write<T> {
    pub value: T,
    start: Instant,
    /// Never, unless it was acknowledged.
    pub end: Instant,
}

impl<T> Register<T> {
    pub fn new(value: T) -> Self {
        Register(vec![Write { value, start: Instant(0), end: Instant(0) }])
    }

    /// Returns the write's place.
    pub fn begin(&mut self, value: T, start: Instant) -> usize {
        self.0.push(Write { value, start, end: Instant::NEVER });
        self.0.len() - 1
    }

    pub fn acknowledge(&mut self, place: usize, now: Instant) {
        self.0[place].end = now;
    }

    /// For a write that is not repeated.
    pub fn end(&mut self, place: usize, result: &ControlResult, now: Instant) {
        match result {
            Ok(_) => self.acknowledge(place, now),
            Err(problem) if problem.executed == Executed::No => {
                self.0[place].start = Instant::NEVER
            }
            Err(_) => {}
        }
    }

    /// The writes that a request from `start` to `end` may go by.
    pub fn in_force(&self, start: Instant, end: Instant) -> impl Iterator<Item = &Write<T>> {
        let latest = self.0.iter().filter(|it| it.end <= start).map(|it| it.start).max();
        self.0.iter().filter(move |it| it.start <= end && Some(it.end) >= latest)
    }
}
