# Of two relays, the one whose link flapped kept becoming the ingest

Reports: none; found beside [the messages that were held up](held-up-messages-ended-a-cameras-take.md), in trial 10032000573.

**Fixed but for the first second.**

**How it showed.** With two relays, one of whose links was up for 76 ms in every 409, the camera changed its ingest five times a second, and had the bad one for most of the time.
Nobody froze, but viewers had only the base for as long as that lasted.

**Cause.** The sound relay had lost its only peer, and said that it was cut off. The other could not get that said, since its stream stood still. So it ranked higher whenever one of its answers came through.

**Tried first.** Where there is no third relay to turn to, a home that has been silent or late within the last second, while the ingest answered, does not take over from an ingest that is merely cut off.
It still does at once from one that is silent or late itself.

| 72 trials with two relays and a flapping link | Bare | Stall, ms a minute | Longest freeze | In that trial: bare |
|---|---|---|---|---|
| Before | 16.6% | 57 | 145 ms | 38% |
| After | 13.6% | 50 | 148 ms | 7% |

**Undone,** since it made viewers freeze in `far_viewers_on_twice_the_base_seldom_freeze_in_pauses_and_heavy_loss`, where relays pause again and again. A freeze is worse than a blurred picture.
It probably only moved those seeds: that test then allowed no freeze, and on 30 others 5 runs had one with the change and 9 without.

**Other costs of that.** If one of two relays really is cut off just after the other was late, tiles move up to a second later. One of those trials got worse, from 42% bare to 85% (10032000120): its relays have 20 Mbit/s,
and the viewers now shared theirs with the recording. In it the camera still changed back twice, for under 60 ms.
In 160 other trials with two relays, half of them on rough links, the bare share was the same on the whole (18.6%): 10 were better by over 2 points and 9 worse, and none broke a promise.

**Fix.** The same, but only from a home's second lapse within a second, so that a single pause is treated as before (`camera/lapses.rs`).

| Two relays, on fresh seeds | Changes of home in a run | Bare | Stall, ms a minute | Longest freeze |
|---|---|---|---|---|
| 200 runs with a flapping link, before | 12.5 | 17.8% | 64 | 158 ms |
| After | 2.8 | 8.9% | 30 | 141 ms |

**Cost.** If one of two relays really is cut off just after the other has lapsed twice, tiles move up to a second later.

**What is left.** Until the second lapse has been seen, the camera still goes back once or twice.

**Tests.** `of_two_relays_the_sound_one_stays_the_ingest_once_the_others_link_has_flapped_twice`, in `crates/lab/tests/recording.rs`.
`known_issue_of_two_relays_the_one_whose_link_flaps_keeps_becoming_the_ingest` there allows no going back, and is expected to fail.
