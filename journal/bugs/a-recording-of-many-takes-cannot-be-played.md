# A recording of over about 4,200 takes cannot be played, and nothing says why

**Found by.** an independent test of the recording core (takes-6). It is open.

**How it showed.** A recording of over about 4,200 takes cannot be played, and nothing says why.

**What it takes.** A camera begins a take every two minutes for six days.

**Cause.** The test read the code of a322ce73, and points to `crates/relay/src/replay/mod.rs:330`, `crates/transport/src/websocket/peer.rs:26`, `crates/proto/src/wire/message.rs:651`.

**Fix.** None has been tried.

**Test.** `known_issue_a_recording_of_many_takes_cannot_be_played`, which is expected to fail.
