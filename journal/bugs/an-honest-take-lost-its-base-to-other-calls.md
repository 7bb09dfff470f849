# An honest take lost its base to other calls

Reports: none; found while attacking the fix of [one call's share](one-call-took-the-egress-of-all.md).

**How it showed.** When a tour came to the same relays, a take with a base of 2.5 Mbit/s, or with a top level of 120, stopped recording its tiles. So did one whose low level was
three times what it had declared, as a real encoder's is on noise. A camera of ordinary size that caught up on a minute at three times the pace lost 9 of its 24 admitted viewers.

**Cause.** One verdict, *oversized*, put a call's recording and base at stake. It was passed on large takes that the cluster had accepted, on any one level, and on bytes a second, which are high whenever a camera catches up.

**Fix.** ([`excess.rs`](../../crates/relay/src/excess.rs)) A take far above 8K is refused at its start, with the egress that it needs, if the cluster less its largest relay has none that large. Otherwise it is
like any call: it gives up only unrecorded tiles, and newcomers are refused. The recording is at stake only if the recorded levels together are in excess, and the base only if the base is.
Frames count at their own pace until they are 80 s ahead of time.

A running take is never refused, and only the camera says whether its take runs. So one that is too large for every relay, and claims to be running, gives way as before.
An honest take comes to that only if it began on an earlier release, or if all relays that were large enough, two at least, are gone.

**Cost.** A recorded take of over 150 Mbit/s needs relays of 1.6 times what it may record, even alone. Once accepted it can fill them, as a tour can.
A hostile camera that races through frames can cost other calls tiles until it is 80 s ahead.

**Tests.** `crates/relay/tests/cluster/honest_takes.rs`.
