# A live call refused a message as not live

**Found by** an independent test of a whole cluster's record (audit-1).

**How it showed.** With one relay cut off or one home paused, `POST /messages` answered 409, which tells a back end not to try again.

**Cause.** A relay that had not found the call's homes within half a second said that there were none, and the API believed it.

**Fix.** The API then asks all relays who has had a part in the call, and sends the message through those. It answers 409 only if they agree and no silent relays could hide both homes, and otherwise 503.

**Cost.** A message to a call that is not live takes one more request to each relay.

**Test.** `one_relay_that_cannot_find_a_call_does_not_decide_that_it_is_not_live`, in `crates/server/src/messages.rs`.
