//! The [frames](Frame) of a call's bodies, between its entry and its holder.
//!
//! Only large data takes [`Lane::Bodies`], so an event never waits behind a download. The frames of a body
//! are numbered, and their receiver puts them back in order. A lost one is never sent again: its link has
//! broken, which ends the call.

use serde::{Deserialize, Serialize};
use torpor_model::Instant;
use torpor_model::call::Reply;
use torpor_model::stream::{FREE_BYTES, Frame};
use torpor_state::map::{Hash, NodeId};

use crate::event::RequestId;
use crate::io::Io;
use crate::wire::{CallMessage, Lane};

/// Instants are on the receiver's clock.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum StreamMessage {
    ToHolder(u64, Frame),
    ToEntry(u64, Frame),
    /// The call's result follows once the reader has taken the rest.
    Head {
        reply: Box<Reply>,
        fence: Instant,
    },
    /// The request's body was to follow, but its revision takes only whole ones. Nothing has run.
    WantWhole,
    /// Becomes a [`Frame::Fence`] at the entry.
    Fence(Instant),
}

impl StreamMessage {
    pub(crate) fn lane(&self) -> Lane {
        match self {
            Self::ToHolder(_, Frame::Data(bytes)) | Self::ToEntry(_, Frame::Data(bytes))
                if bytes.len() > FREE_BYTES =>
            {
                Lane::Bodies
            }
            _ => Lane::Calls,
        }
    }

    pub(in crate::call) fn send(mut self, to: NodeId, id: RequestId, tenant: Hash, io: &mut Io) {
        let takes_turn = to != io.config.node && self.lane() == Lane::Bodies;
        let bytes = self.frame_mut().map_or(0, |frame| frame.cost());
        let message = CallMessage::Stream { id, message: self };
        match takes_turn {
            true => io.bodies.send_in_turn(to, (tenant, message, bytes), &mut io.peers, io.now),
            false => io.send(to, message),
        }
    }

    pub(crate) fn frame_mut(&mut self) -> Option<&mut Frame> {
        if let Self::ToHolder(_, it) | Self::ToEntry(_, it) = self { Some(it) } else { None }
    }
}
