# Saving paused when a home failed in part

Reports: none; found by the outside check.

With a home's recorder cut off, its link throttled or its disk failing, saving paused for 2 to 3.2 s. With a network that came and went it paused for as long as the fault, and so it did, in the simulator, with a recorder that could speak but not hear.

The camera left a home only when that had synced nothing for 2 s. The move then came on top. And a home that synced a stray frame now and then, or synced all and confirmed none, was never left.

It now judges by the result. If nothing has been saved for 0.9 s, and all that time one home has had and confirmed the next frame's chains while the other has not, it leaves the other. A fault of the uplink holds both up, and so blames neither.
Nor is a home blamed during a rescue, or before it has held a saved frame, since it may have long chains to take in. Under `--record=top`, an ingest is also left when frames that used to get through reach neither home for as long,
though both answer, and its trunk carries under half the recording. Without that last condition, a camera that was only behind moved just before a failure, and trial 6000700210 paused for 4.1 s.
That may be the uplink's fault, so it shares the backoff of [slow homes](the-camera-stayed-with-a-slow-home.md), from 8 s to five minutes, which grows unless saving catches up
within 3 s. Where it cannot, the next throttled ingest is left [on other evidence](saving-paused-when-ingests-were-throttled-in-turn.md). With a backoff of its own, an uplink that swung about the recording's bitrate changed homes ten times in three minutes, and now does six or seven.

In the simulator, over thirteen kinds of fault on either home, the longest pause fell from 6.2 s to 1.7 s, at RTTs of up to 120 ms. It costs a change of home, and a fourth copy, where a disk stalls for one to two seconds.

Tests: `saving_pauses_for_under_two_seconds_when_a_home_fails_only_in_part`, `..._when_a_homes_recorder_or_disk_fails`, `..._when_a_home_is_throttled`, `..._when_one_ingest_after_another_is_throttled`, `..._when_a_homes_network_comes_and_goes`.
