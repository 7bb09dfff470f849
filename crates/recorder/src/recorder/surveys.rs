//! Answering surveys, a few takes at each tick, so that no reader can hold up saving.

use std::collections::VecDeque;
use std::ops::Bound;

use panorelay_proto::access::Right;
use panorelay_proto::call::CallName;
use panorelay_proto::machine::{ConnId, Net};
use panorelay_proto::recording::{ArchiveAnswer, FrameSet, Key, Manifest, RecorderMessage};
use panorelay_proto::wire::{Refusal, misbehaved};

use super::Recorder;
use crate::params::params;
use crate::{ArchiveMode, ArchiveRequest};

/// The most listings that a relay has the archive make at once.
const MAX_LISTINGS: usize = 4;

/// The surveys that are under way, in the order of their next turns.
#[derive(Debug, Default)]
pub(super) struct Surveys {
    queue: VecDeque<PendingSurvey>,
    listings: usize,
}

#[derive(Debug)]
struct PendingSurvey {
    conn: ConnId,
    call: Option<CallName>,
    /// Whether the client entered by this relay, which then names the members and lists the archive.
    is_entry: bool,
    listing: Listing,
    /// The last of the relay's own takes that has been gone through.
    after: Option<Key>,
    /// The last call whose right was checked, and whether it may be read.
    checked: Option<(CallName, bool)>,
}

#[derive(Debug)]
enum Listing {
    Due,
    Asked,
    /// How it went, and the manifests that are still to be sent.
    Done(ArchiveAnswer, Vec<Manifest>),
}

impl Surveys {
    pub fn is_empty(&self) -> bool {
        self.queue.is_empty()
    }

    pub fn has(&self, conn: ConnId) -> bool {
        self.queue.iter().any(|survey| survey.conn == conn)
    }

    pub fn forget(&mut self, conn: ConnId) {
        self.queue.retain(|survey| survey.conn != conn);
    }
}

impl Recorder {
    /// Queues a survey whose right has been checked.
    pub(super) fn begin_survey(
        &mut self,
        conn: ConnId,
        call: Option<CallName>,
        is_entry: bool,
    ) -> Result<(), Refusal> {
        if self.surveys.has(conn) {
            return Err(misbehaved("one survey at a time"));
        }
        let listing = if is_entry && self.archiver.mode == ArchiveMode::Durable {
            Listing::Due
        } else {
            Listing::Done(ArchiveAnswer::NotAsked, Vec::new())
        };
        let survey = PendingSurvey { conn, call, is_entry, listing, after: None, checked: None };
        self.surveys.queue.push_back(survey);
        Ok(())
    }

    pub(super) fn on_listed(&mut self, conn: ConnId, listed: Result<Vec<Manifest>, String>) {
        self.surveys.listings -= 1;
        if let Some(survey) = self.surveys.queue.iter_mut().find(|survey| survey.conn == conn) {
            survey.listing = match listed {
                Ok(manifests) => Listing::Done(ArchiveAnswer::Listed, manifests),
                Err(_) => Listing::Done(ArchiveAnswer::Silent, Vec::new()),
            };
        }
    }

    /// Gives surveys their turns, until all have had one or the tick's allowance is spent.
    pub(super) fn tend_surveys(&mut self, net: &mut dyn Net) {
        let mut allowance = params().surveyed_per_tick;
        for _ in 0..self.surveys.queue.len() {
            let Some(mut survey) = self.surveys.queue.pop_front_if(|_| allowance > 0) else {
                break;
            };
            if matches!(survey.listing, Listing::Due) && self.surveys.listings < MAX_LISTINGS {
                self.surveys.listings += 1;
                self.archiver.requests.push(ArchiveRequest::List(survey.conn, survey.call.clone()));
                survey.listing = Listing::Asked;
            }
            if !self.advance_survey(&mut survey, &mut allowance, net) {
                self.surveys.queue.push_back(survey);
            }
        }
    }

    /// Sends the archive's takes and then the relay's own. Returns whether the survey is done.
    fn advance_survey(
        &self,
        survey: &mut PendingSurvey,
        allowance: &mut usize,
        net: &mut dyn Net,
    ) -> bool {
        let PendingSurvey { conn, ref call, is_entry, ref mut after, ref mut checked, .. } =
            *survey;
        let Listing::Done(archive, archived) = &mut survey.listing else { return false };
        let (first, last) = match call.as_ref().map(|call| Key::of_call(call).into_inner()) {
            Some((first, last)) => (Bound::Included(first), Bound::Included(last)),
            None => (Bound::Unbounded, Bound::Unbounded),
        };
        let mut own = self.tapes.range((after.clone().map_or(first, Bound::Excluded), last));
        while *allowance > 0 {
            *allowance -= 1;
            let (manifest, held, has_tail) = if let Some(manifest) = archived.pop() {
                (manifest, FrameSet::default(), false)
            } else if let Some((key, take)) = own.next() {
                *after = Some(key.clone());
                (take.manifest.clone(), take.held.clone(), take.has_tail)
            } else {
                let members = if is_entry { self.members.to_vec() } else { Vec::new() };
                let (relay, in_touch, archive) = (self.me, self.peers.in_touch, *archive);
                RecorderMessage::Surveyed { relay, members, in_touch, archive }.send(conn, net);
                return true;
            };
            checked.take_if(|(call, _)| *call != manifest.call);
            let &mut (_, may_read) = checked.get_or_insert_with(|| {
                let may_read =
                    call.is_some() || self.check(conn, Right::Read, &manifest.call).is_ok();
                (manifest.call.clone(), may_read)
            });
            if may_read {
                RecorderMessage::Found { manifest, held, has_tail }.send(conn, net);
            }
        }
        false
    }
}
