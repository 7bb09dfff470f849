# One token could flood a recorder

Reports: none; found by reading, while mending relay-3.

**How it showed.** A recorder parsed messages of 1 MiB at any rate, on up to 4,096 connections of one token. It did so for a stranger too, for 10 s, if the first message was not a hello.
Readers that took nothing could each leave 128 MiB in memory. And readers that kept asking filled the outbox, so that no replica of any call was ordered.

**Cause.** Every limit was on one connection, and none on a rate.

**Fix.** All who have proved one right over one call share one allowance, so a reader cannot delay the camera.

- A message is paid for by its length before it is read ([`pace.rs`](../../crates/transport/src/transport/pace.rs)). Meanwhile QUIC's flow control holds the sender back, so nothing is refused. A camera's frames do not come this way.
- Reads wait while 64 MiB are on their way to the call's readers ([`clients.rs`](../../crates/recorder/src/inbound/clients.rs)). Those have one turn in the outbox together, and do not count against replicas.
- They may have 256 connections. One more reader is refused as `full`, and one more camera closes the oldest.
- A first message must be a hello.

**Cost.** One call's readers get about 13,000 frames a second from each relay.

**Tests.** All of `crates/transport/tests/transport/pace.rs` and `crates/recorder/tests/recording/floods.rs`.
