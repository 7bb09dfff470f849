# A close did not end the wait for a bill

**Found by** an independent test of embedding in a site (site-5).

**How it showed.** A viewer and its relay vanished together. `call.ended` came 102 s after the call was closed.

**Cause.** The keeper told the ledger of a close only if the camera was lost. Once the camera had finished, a stay waited for two minutes of its relay's silence.

**Fix.** The keeper also reports the close of a call whose end waits for such a stay, which then ends as `unheard`.

**Test.** `a_closed_call_does_not_wait_for_the_silent_relay_of_a_viewer`, in `crates/server/src/events/tests/storing.rs`.
