# Slow clocks gave a take to another camera

Reports: none; left open by the fix of recording-2 and access-1.

**How it showed.** Another camera saved under a take's number on two relays whose clocks were behind, while no relay that knew of the take answered. Reads then returned its frames, with a remark.

**Cause.** Of two rivals, the take was the one that relays had seen first by their calendars.

**Fix.** No clock decides what is read. It takes two relays to save a frame, so a take whose home has asked all members but one, and heard of no rival, was first: it has a *proof*. A later camera can get none, since one of
the first's holders answers it. Relays that keep no manifest of the take are asked without being told of it. A take with a proof is read whatever its rivals are. Without one, a read fails if a rival has frames, or if relays
that could have one are out of reach. It names the cameras, and `--camera` reads either. Neither camera is turned away for the other's sake unless that one has a proof, or was known when it began.

Deriving the number from the camera's secret lost. A number has 53 bits and must grow with time, which leaves a dozen or two for a hash, and those are found by trying.

**Cost.** With over five relays, one more message to each other member for each take. A take that begins while two members are away has no proof until one is back, and meanwhile `--take` needs `--camera` too.

**Large clusters.** Asking a thousand relays at once about every take would keep them all dialling each other, so beyond 32 only the call's first eight are. A take made out of reach of those is missed. So such a proof does not count
while two members are silent, nor against a rival that was cut off, nor [in the archive alone](a-large-clusters-archive-gave-a-later-take.md).

**Tests.** `two_slow_clocks_do_not_put_a_later_camera_first_while_no_witness_answers`, `rivals_that_only_clocks_could_order_fail_the_read`, and `rivals::` in the recorder's tests.
