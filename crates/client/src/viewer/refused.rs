//! What a viewer makes of a refusal.
//!
//! It gives up only when a guide has put it out, or when its token, call or version is not good and
//! the dialer finds that the refusal stands. At a call that is locked against it or has been ended, it
//! asks to be admitted again. Any other refusal costs it one connection.

use panorelay_proto::machine::{ConnId, Net};
use panorelay_proto::units::{Time, TimeDelta};
use panorelay_proto::wire::{Message, Reason, Refusal};

use super::Viewer;
use super::candidate::Candidate;
use super::output::Output;
use crate::dialer::{self, is_brief};

impl Viewer {
    /// Takes the word that the guide is being asked to let it in, and answers with its present name.
    pub(super) fn on_knocking(&mut self, now: Time, conn: ConnId, net: &mut dyn Net) {
        self.signaling.dialer.on_accepted();
        self.signaling.dialer.be_patient(now);
        net.send(conn, Message::Presence(self.signaling.presence.clone()));
        if !self.is_knocking {
            let refusal =
                Refusal::new(Reason::Locked, "the call is locked, and its guide is being asked");
            self.report(Refusal { retry_ms: Some(rest_ms()), ..refusal });
            self.is_knocking = true;
        }
    }

    /// Takes a refusal of its request to be admitted.
    pub(super) fn on_attempt_refused(
        &mut self,
        now: Time,
        conn: ConnId,
        mut refusal: Refusal,
        net: &mut dyn Net,
    ) {
        if refusal.reason == Reason::Full && refusal.retry_ms.is_none() {
            refusal.retry_ms = Some(self.signaling.draw_retry_ms());
        }
        let dialer = &mut self.signaling.dialer;
        let Some(peer) = dialer.peer(conn) else { return };
        dialer.give_up(now, conn, net);
        // That the call is full or locked is the word of its home, whichever relay passes it on.
        if refusal.retry_ms.is_some() && !is_brief(&refusal) {
            dialer.on_accepted();
        } else if refusal.reason != Reason::Removed && !dialer.on_refused(now, peer, &refusal) {
            return;
        }
        self.obey(now, refusal, net);
    }

    pub(super) fn on_candidate_refused(
        &mut self,
        now: Time,
        index: usize,
        refusal: Refusal,
        net: &mut dyn Net,
    ) {
        let Candidate { peer, welcomed_at, .. } = self.pool.candidates[index];
        self.lose(now, index, net);
        // A relay that has served the viewer until now may be the only one, and is dialled again.
        let is_worth_redialling = welcomed_at.is_some() && refusal.reason == Reason::Misbehaved;
        let peer = peer.filter(|_| !is_worth_redialling && !self.is_served());
        let is_decided = matches!(refusal.reason, Reason::Locked | Reason::Ended);
        if refusal.reason == Reason::Removed
            || (is_decided && !self.is_served())
            || peer.is_some_and(|peer| self.signaling.dialer.on_refused(now, peer, &refusal))
        {
            self.obey(now, refusal, net);
        }
    }

    /// Tells the program of a refusal on which no other relay has had its say, so that a page can
    /// get a fresh token. The viewer goes on trying, unless it is a command that never got in.
    pub(super) fn review_refusals(&mut self, now: Time, net: &mut dyn Net) {
        let refusal = self.signaling.dialer.take_overdue_refusal(now);
        let Some(refusal) = refusal.filter(|_| !self.is_served()) else { return };
        let has_started = self.signaling.ticket.is_some() || self.takes.has_notice();
        if refusal.retry_ms.is_none() && !has_started && !self.signaling.dialer.is_probing() {
            return self.obey(now, refusal, net);
        }
        let retry_ms = refusal.retry_ms.or(Some(rest_ms()));
        self.report(Refusal { retry_ms, ..refusal });
    }

    /// Whether a relay that has welcomed the viewer still answers.
    pub(super) fn is_served(&self) -> bool {
        self.pool.candidates.iter().any(|it| it.welcomed_at.is_some() && it.state.is_answering())
    }

    /// Leaves, or waits for as long as it is told. It keeps its ticket, which may yet be good. A page
    /// that has been removed stays open, so it goes on asking in case that is undone.
    fn obey(&mut self, now: Time, refusal: Refusal, net: &mut dyn Net) {
        let is_removed_page =
            refusal.reason == Reason::Removed && self.signaling.dialer.is_probing();
        let retry_ms = match refusal.reason {
            // It has yet to knock.
            Reason::Locked if self.signaling.ticket.is_some() => Some(0),
            _ => refusal.retry_ms.or(is_removed_page.then(rest_ms)),
        };
        // A standby may put it out first, and its edge would then take it to have fallen silent.
        if refusal.reason == Reason::Removed {
            self.say_farewell(Message::Leave, net);
        }
        if matches!(refusal.reason, Reason::Locked | Reason::Ended | Reason::Removed) {
            self.pool.close_where(|_| true, net);
            self.signaling.become_newcomer();
            self.room.on_put_out();
            self.outputs.extend(self.posts.give_up().map(Output::Room));
            self.experience.excuse();
        }
        self.report(refusal);
        match retry_ms {
            Some(retry_ms) => self.signaling.pause(now + TimeDelta::ms(retry_ms.into()), net),
            None => self.leave(net),
        }
    }

    fn report(&mut self, refusal: Refusal) {
        self.takes.on_refused();
        self.is_knocking = false;
        self.outputs.push(if self.signaling.was_admitted {
            Output::Dropped(refusal)
        } else {
            Output::Refused(refusal)
        });
    }
}

/// When to try again, if no relay has said.
fn rest_ms() -> u32 {
    dialer::params::params().second_opinion_timeout.as_ms() as u32
}
