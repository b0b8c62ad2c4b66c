//! Clients who open streams of every kind, whatever their service's revision is by then.

use torpor_model::Instant;

use crate::dice::{ms, secs, us};
use crate::files::LARGE_FILE;
use crate::streams::{Behaviour, StreamDraft, Writing};
use crate::world::World;

impl World {
    pub(super) fn plan_streams(&mut self, end: Instant) {
        if self.setup.workload.streaming_percent + self.setup.workload.site_percent > 0 {
            self.recur(ms(300), end, World::open_any_stream);
        }
    }

    fn open_any_stream(&mut self) {
        let Some(entry) = self.workload_entry() else { return };
        let (workload, service, callee) =
            (self.setup.workload, self.any_service(), self.any_service());
        let writing = Writing {
            pieces: self.dice.number(1..=12),
            piece_bytes: self.dice.pick(&[100, 3000, 20_000]),
            pause: self.dice.scale(ms(1), ms(400)),
            declares_length: self.dice.percent(50),
            disowns: self.dice.percent(10),
        };
        let (guests, files) = (workload.streaming_percent.into(), workload.site_percent.into());
        let behaviour = self.dice.weighted(&[
            (guests, Behaviour::Writes(writing)),
            (guests, Behaviour::Echoes),
            (guests, Behaviour::Relays(callee.service, writing)),
            (guests, Behaviour::Uploads(writing)),
            (guests, Behaviour::Connects(writing)),
            (files, Behaviour::Downloads(LARGE_FILE)),
        ]);
        let draft = StreamDraft {
            service,
            upload_bytes: if let Behaviour::Echoes = behaviour {
                self.dice.number(1..=60_000)
            } else {
                0
            },
            behaviour,
            read_pause: self.dice.scale(us(500), ms(250)),
            room_bytes: self.dice.pick(&[1 << 16, usize::MAX]),
        };
        let call = self.open_stream(entry, draft);
        if self.dice.percent(workload.hang_up_percent) {
            let patience = self.dice.scale(us(50), secs(2));
            self.after(patience, move |world| world.leave_stream(call));
        }
    }
}
