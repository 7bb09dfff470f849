//! What the shards of one relay say to each other. They share nothing else that changes.

use std::sync::Arc;

use super::egress::{Summary, Usage};
use crate::call::{CallName, Homes};
use crate::machine::ConnId;
use crate::member::Place;
use crate::outlet::Tracks;
use crate::take::Take;
use crate::unit::Unit;
use crate::wire::{Shift, Wish};

/// What one shard of a relay says to another. The driver carries it, reliably and in order.
#[derive(Debug)]
pub struct Mail(pub(super) Letter);

#[derive(Debug)]
pub(super) enum Letter {
    /// To the first shard: what a shard would send.
    Usage(usize, Usage),
    /// From the first shard: what each may send.
    Summary(Arc<Summary>),
    /// To a call's anchor: a shard's audience; none once it has gone.
    Interest(CallName, usize, Option<Box<Interest>>),
    /// To a call's anchor: a viewer needs seats.
    Ask(CallName, Ask),
    /// From an anchor: the outcome.
    Answer(ConnId, Answer),
    /// From an anchor to each shard with an audience.
    Homes(CallName, Arc<Homes>),
    /// Likewise: how long media takes from the ingest's region, in milliseconds.
    Detour(CallName, u16),
    /// Likewise: whether no other relay answers it.
    CutOff(CallName, bool),
    /// From an anchor to one such shard: one of its viewers should move.
    Shift(CallName, Shift),
    /// From an anchor to each: new units.
    Units(CallName, Arc<[Arc<Unit>]>),
}

/// One shard's audience for one call.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(super) struct Interest {
    pub viewers: u32,
    pub watched: Tracks,
}

/// A viewer's request for seats, and where to send the answer.
#[derive(Clone, Debug)]
pub(super) struct Ask {
    pub shard: usize,
    pub conn: ConnId,
    pub newcomer: bool,
    pub wish: Wish,
}

#[derive(Debug)]
pub(super) enum Answer {
    /// None, for a newcomer, means that the cluster is full.
    Seats(Vec<Place>, Option<Box<Take>>),
    /// No home has answered.
    Nobody,
}
