//! Closes the sockets that came by a custom domain, once that no longer leads to their service.
//!
//! No message depends on this, as each call is held to its name's lease.

use std::sync::{Arc, Mutex, MutexGuard, Weak};
use std::time::Duration;

use foldhash::HashMap;
use torpor_model::ServiceId;
use torpor_model::channel::Closure;
use torpor_model::domain::Host;

use crate::names::Names;
use crate::sockets::Mailbox;

const LOOK_AFTER: Duration = Duration::from_secs(5);

type Binding = (Host, ServiceId);

#[derive(Clone)]
pub(super) struct Domains {
    names: Names,
    /// Each has a task, which ends with its last socket.
    watched: Arc<Mutex<HashMap<Binding, Vec<Weak<Mailbox>>>>>,
}

impl Domains {
    pub fn new(names: Names) -> Domains {
        Domains { names, watched: Arc::default() }
    }

    pub fn watch(&self, host: Host, service: ServiceId, mailbox: &Arc<Mailbox>) {
        let mut watched = self.watched();
        let mailboxes = watched.entry((host, service)).or_insert_with_key(|binding| {
            tokio::spawn(self.clone().look_after(binding.clone()));
            Vec::new()
        });
        mailboxes.push(Arc::downgrade(mailbox));
    }

    async fn look_after(self, binding: Binding) {
        let (host, service) = &binding;
        loop {
            tokio::time::sleep(LOOK_AFTER).await;
            let row = Box::pin(self.names.ask(host, Some(service.tenant.clone()))).await;
            let has_moved = row.is_ok_and(|row| row.service.as_ref() != Some(service));
            let mut watched = self.watched();
            let mailboxes = watched.get_mut(&binding).expect("only this task removes it");
            mailboxes.retain(|it| it.strong_count() > 0);
            if has_moved || mailboxes.is_empty() {
                mailboxes.iter().filter_map(Weak::upgrade).for_each(|it| it.close(Closure::MOVED));
                watched.remove(&binding);
                return;
            }
        }
    }

    fn watched(&self) -> MutexGuard<'_, HashMap<Binding, Vec<Weak<Mailbox>>>> {
        self.watched.lock().expect("a panic ends the process")
    }
}
