# A read gave up on relays that were only slow

**How it showed.** With [three full relays on one core](../cpu-overload.md), `bench` counted 146 to 1,650 saved frames as lost, and `recording verify` then found them all.

**Tracing it.** The driver was made to print how each of its reads ended. In two runs of three, three or four reads of about 480 failed with "no relay answered" after 3.2 to 3.7 s. No read was short without an error.
There were two causes.

- The reader gave a relay 3 s, once. A full relay takes the newest handshake first and drops those that have waited half a second, while QUIC doubles the pause between its tries. With 64 reads at a time, that is probably how a few lost at all three relays.
- The driver dropped the error, so the frames counted as lost with no word of why.

**Fix.** Silence for 3 s still makes a read go round a relay. But when no other will do, because no relay has answered or a saved frame is nowhere else, the silent ones are dialled afresh. A relay gets five such tries, and
five more after each frame that the read gains while it answers. A read with `--partial` does not wait for holders. `bench` names each read whose failure cost saved frames, with its error.

| Not chosen | Why |
|---|---|
| A timeout of 15 s | Every `verify` would wait that long for a holder that is down, and an old handshake tries ever more seldom |
| The driver reads again | Users' reads would fail as before |
| A limit on the time since the read last advanced | Each of a thousand takes on two dead relays would wait in turn |

Three more runs on the shared core then lost no frame.

**Cost.** A read that must fail, as at a wrong address or with every holder down, takes 16 s to say so where it took 3.

**Tests.** `relays_that_are_slow_to_take_a_readers_connection_only_make_the_read_slow` and the two after it, in `crates/recorder/tests/recording/reading.rs`.
