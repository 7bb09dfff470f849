//! How fast a recorder reads what the holders of one call's tokens send.
//!
//! A message is paid for when its length is known, before it is read. Until the call can afford it,
//! nothing more is taken from the stream, so QUIC's flow control holds the sender back. Connections
//! are served in the order in which they have paid, and none is refused.

use std::collections::BTreeMap;

use panorelay_proto::access::Right;
use panorelay_proto::call::CallName;
use panorelay_proto::recording::RecorderMessage;
use panorelay_proto::units::{Time, TimeDelta};
use panorelay_proto::wire::Message;

/// The receive window of a paced connection: the usual manifests of some seconds.
pub(super) const WINDOW_BYTES: u32 = 128 << 10;
/// 4 MB a second, which take under a tenth of a core to parse.
const BYTES_A_MICROSECOND: u32 = 4;
/// Allows over 10,000 reads a second.
const MESSAGE_COST: TimeDelta = TimeDelta(50);
/// What any message but a read costs besides, since it may check a token or go through a manifest.
/// A camera sends under 100 a second.
const DEAR_MESSAGE_COST: TimeDelta = TimeDelta::ms(2);
const BURST: TimeDelta = TimeDelta::ms(1000);
/// What connections have paid for and never sent is forgotten after this long. It is enough for
/// the longest message from each of those that a recorder accepts of one call.
const MAX_DEBT: TimeDelta = TimeDelta::ms(70_000);

/// Who pays: all that have proved one right over one call. So no reader can delay the camera.
type Payer = (Right, Option<CallName>);

/// Token buckets in the form of GCRA: for each payer, when its bucket will be full again.
#[derive(Default)]
pub(super) struct Budgets(BTreeMap<Payer, Time>);

impl Budgets {
    /// Charges a payer, and says when it will have afforded that.
    fn charge(&mut self, now: Time, payer: &Payer, cost: TimeDelta) -> Time {
        if !self.0.contains_key(payer) {
            self.0.retain(|_, full_at| *full_at > now);
        }
        let full_at = self.0.entry(payer.clone()).or_insert(now);
        *full_at = (now.max(*full_at) + cost).min(now + MAX_DEBT);
        *full_at - BURST
    }
}

/// One connection's place in its call's queue.
pub(super) struct Pace {
    payer: Payer,
    /// What its last message has cost beyond what was paid for it.
    owed: TimeDelta,
    /// When the next message may be read, if that has been paid for.
    paid: Option<Time>,
}

impl Pace {
    /// The pace for a connection that began with this message, if it needs one. Nothing is charged
    /// until a second comes, by when the recorder has checked the claim.
    pub fn after(first: &Message) -> Option<Self> {
        let Message::Recording(first) = first else { return None };
        let RecorderMessage::Hello(hello) = &**first else { return None };
        let payer = (hello.right, hello.call.clone());
        (hello.right != Right::Peer).then_some(Self { payer, owed: TimeDelta::ZERO, paid: None })
    }

    /// When the next message, of `len` bytes, may be read.
    pub fn turn(&mut self, now: Time, len: u32, budgets: &mut Budgets) -> Time {
        let cost = MESSAGE_COST + self.owed + TimeDelta((len / BYTES_A_MICROSECOND).into());
        *self.paid.get_or_insert_with(|| budgets.charge(now, &self.payer, cost))
    }

    pub fn on_read(&mut self, message: &Message) {
        let is_cheap = matches!(message, Message::Recording(it) if matches!(**it, RecorderMessage::Read { .. }));
        (self.paid, self.owed) = (None, if is_cheap { TimeDelta::ZERO } else { DEAR_MESSAGE_COST });
    }
}
