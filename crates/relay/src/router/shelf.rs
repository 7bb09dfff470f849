//! The messages of calls that have no router any longer. A call that is empty for a while finds them again.

use panorelay_proto::call::CallName;
use panorelay_proto::decisions::Run;
use panorelay_proto::post::KeptMessages;
use panorelay_proto::units::Time;
use rustc_hash::FxHashMap;

use super::CallRouter;
use crate::board::{Board, kept_since_ms};
use crate::clock::CallClock;

#[derive(Default)]
pub(crate) struct Shelf(FxHashMap<CallName, (Board, CallClock, Run)>);

impl Shelf {
    /// Takes the messages of a router that is being dropped. Its notes would miss their changes here.
    pub fn put(&mut self, router: &mut CallRouter) {
        let mut board = std::mem::take(&mut router.posts.board);
        board.forget_notes();
        if let Some(clock) = router.posts.clock.filter(|_| board.messages().next().is_some()) {
            self.0.insert(router.call.name.clone(), (board, clock, router.keeper.decisions.run()));
        }
    }

    /// Gives a new router its call's messages.
    pub fn furnish(&mut self, mut router: CallRouter) -> CallRouter {
        if let Some((board, clock, _)) = self.0.remove(&router.call.name) {
            (router.posts.board, router.posts.clock) = (board, Some(clock));
        }
        router
    }

    pub fn kept_messages(&self, call: &CallName) -> Option<KeptMessages> {
        let (board, _, run) = self.0.get(call)?;
        Some(board.kept_messages(*run))
    }

    pub fn forget_old(&mut self, now: Time) {
        self.0.retain(|_, (board, clock, run)| {
            board.forget_before(kept_since_ms(clock.ms(now), *run));
            board.messages().next().is_some()
        });
    }
}
