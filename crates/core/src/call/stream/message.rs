//! The [frames](Frame) of a call's bodies, between its entry and its holder.
//!
//! Only large data takes [`Lane::Bodies`], so an event never waits behind a download. The frames of a body
//! are numbered, and their receiver puts them back in order. A lost one is never sent again: its link has
//! broken, which ends the call.

use serde::{Deserialize, Serialize};
use torpor_model::Instant;
use torpor_model::call::Reply;
use torpor_model::stream::{FREE_BYTES, Frame};

use crate::wire::Lane;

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

    pub(crate) fn frame_mut(&mut self) -> Option<&mut Frame> {
        if let Self::ToHolder(_, it) | Self::ToEntry(_, it) = self { Some(it) } else { None }
    }
}
