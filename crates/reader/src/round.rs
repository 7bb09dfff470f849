//! One question, put to several relays at once or to any one of them.

use std::collections::BTreeSet;

use panorelay_proto::machine::Net;
use panorelay_proto::member::RelayId;
use panorelay_proto::recording::{Found, ListRequest, Listed, RecorderMessage};
use panorelay_proto::units::{Time, TimeDelta};

use crate::links::{Answer, Links, Question, Reply};

/// Once the answers so far would do, a relay that has yet to say anything gets this much longer.
const GRACE: TimeDelta = TimeDelta::ms(500);

/// A question for each of several relays.
#[derive(Debug)]
pub(crate) struct Round {
    question: Question,
    /// The relays that have neither answered nor been found to be down.
    pub waiting: BTreeSet<RelayId>,
    /// Since when the answers would do.
    enough_since: Option<Time>,
}

impl Round {
    pub fn new(question: Question, relays: impl IntoIterator<Item = RelayId>) -> Self {
        Self { question, waiting: relays.into_iter().collect(), enough_since: None }
    }

    /// The answers that have come since the last call.
    pub fn poll(
        &mut self,
        now: Time,
        links: &mut Links,
        net: &mut dyn Net,
    ) -> Vec<(RelayId, Answer)> {
        let mut answers = Vec::new();
        self.waiting.retain(|&relay| match links.ask(now, relay, &self.question, net) {
            Reply::Waiting => true,
            Reply::Down => false,
            Reply::Done(answer) => {
                answers.push((relay, answer));
                false
            }
        });
        answers
    }

    /// Whether no more answers are worth waiting for. `is_enough` says whether those so far would do.
    pub fn is_over(&mut self, now: Time, links: &Links, is_enough: bool) -> bool {
        self.enough_since = self.enough_since.or(Some(now)).filter(|_| is_enough);
        let is_impatient = self.enough_since.is_some_and(|since| now - since >= GRACE);
        self.waiting.iter().all(|&relay| is_impatient && !links.has_spoken(relay))
    }
}

/// A listing that any one of several relays can make. If that goes down, the next is asked.
#[derive(Debug)]
pub(crate) struct AnyLister {
    question: Question,
    relay: Option<RelayId>,
}

impl AnyLister {
    pub fn new(request: ListRequest, links: &mut Links) -> Self {
        Self { question: links.question(RecorderMessage::List(request)), relay: None }
    }

    /// Whether the question has been put to some relay.
    pub fn has_relay(&self) -> bool {
        self.relay.is_some()
    }

    /// It is [`Reply::Down`] once every relay that `will_do` is.
    pub fn poll(
        &mut self,
        now: Time,
        links: &mut Links,
        will_do: impl Fn(RelayId) -> bool,
        net: &mut dyn Net,
    ) -> Reply<(Vec<Found>, Box<Listed>)> {
        loop {
            let relay = match self.relay.map_or_else(|| links.any(now, &will_do, net), Reply::Done)
            {
                Reply::Done(relay) => *self.relay.insert(relay),
                Reply::Waiting => return Reply::Waiting,
                Reply::Down => return Reply::Down,
            };
            match links.ask(now, relay, &self.question, net) {
                Reply::Done(Answer::Listed(found, listed)) => return Reply::Done((found, listed)),
                Reply::Waiting => return Reply::Waiting,
                Reply::Down | Reply::Done(Answer::Deleted(_)) => self.relay = None,
            }
        }
    }
}
