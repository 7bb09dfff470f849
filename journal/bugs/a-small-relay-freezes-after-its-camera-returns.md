# A small relay froze its viewers just after their camera returned

**Found by.** The trial of seed 20000088, when seat reports grew by a few bytes.

**How it showed.** After an outage of the camera of 7 s, a viewer showed one picture and then none for 521 ms, or its first came up to 0.7 s late. With the outage's end varied, 59 of 160 runs had a freeze.

**Cause.** The first guess was the order in which viewers are served. The packets showed otherwise. The camera has 256 tiles, and its return changes every entry of the track catalog, which then has 21 kB. The ingest has 3 Mbit/s, and sent that to three relays at once, outside its pacer. The copies waited so long in its own queue that they were sent again. In half a second it offered 200 kB of catalogs and 29 kB of lists of watched tracks, and for 260 ms none of the base. Besides, each feed repeated part of its keyframe in case it had been lost, while others had yet to get theirs.

**Fix.** A catalog or a list of watched tracks that takes over 4 ms of a shard's egress waits while any base does, and is charged at once, so that one goes at a time. A feed that has had to wait for the egress repeats only what was lost.

| Change, on 80 of those runs | Runs with a freeze | Gaps over 300 ms |
|---|---|---|
| None | 24 | 500 |
| No repeats alone | 14 | 438 |
| Catalogs wait | 0 | 39 |
| Catalogs and lists wait | 0 | 11 |
| All three | 0 | 1 |

Having a catalog also wait for the base on its own trunk gained nothing, and was left out.

**Test.** `viewers_of_a_small_full_relay_do_not_freeze_just_after_their_camera_returns`.

**Cost.** While a small relay's bases wait, the relays below it hear of changed tracks a tick or more later.

## It came back

Four of the 160 timings froze a viewer again: 115, 230, 235 and 240 ms. None did at ddf9a781, and the same four did at 6d5face4, before the changes to failovers and playout. The messages that name a take's hosts were the first suspect.
For a while those four had an expected failure. [The cause](five-thin-margins.md) was not the hosts' messages, but lists of watched tracks that had piled up during the outage. All 160 timings are asserted again.
