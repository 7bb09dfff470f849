# Tests that changed with the last fixes

A fault test may be replaced only by one as strict. A reader who wrote none of the changes read every change to an existing test from ddf9a781 to 4b1b9156, and ran nothing.
So these verdicts say what each test demands, and not that it passes.

## Eased

| Test | How |
|---|---|
| The six expected failures of cameras' clocks | They asked for sound in step, and no test now does for those streams. Nothing was put in step. For the slow clock, the jump and the late start, `ambiguous.rs` shows that no answer suits both readings, and sets a time for naming each, which is a sound replacement. Jitter of 0.1 s, long bursts and hidden losses have no such proof, since the only scattered twin has 0.2 s. Their older tests still allow 6 of 60 runs to be out of step |
| `known_issue_what_is_said_before_the_mark_falls_is_lost_if_its_stream_never_returns` | It asked for that talk to be recorded. Its successor only limits it to 2.5 s. The loss remains and exports now name it, but it has left the known issues, which gave it as 2 s |
| `with_measured_errors_all_in_view_is_covered_and_the_tiles_beside_it_are_kept_ready` | With the new planner, the plan must fill 75% of the link, where it had to fill 85%. It is no fault test |
| `the_focus_is_assured_the_top_level_only_if_there_is_no_middle_one` | It went with the planner's weights. No test of the planner is named for real pictures without a middle level |
| `an_order_waits_for_no_relay_that_has_drained_and_not_for_one_other`, now `an_order_does_not_wait_for_a_region_that_has_drained` | With one relay of a region drained and its other dead, a lock had to be confirmed. It must now stay pending. This gives up availability, and no right answer |
| `an_order_waits_for_two_relays_that_the_list_has_forgotten_until_one_is_given_up` | It now takes three silent relays to keep an order pending, and two must not. That follows [the rule of witnesses](hosts-and-witnesses.md), which has tests of its own |
| `a_quiet_call_costs_the_catalog_a_few_reads_a_minute_and_no_key` | It allows one key and 23 requests, where it allowed none and 22. The test of a pending lock expects that key too |
| `a_stay_that_outlasts_the_wait_for_its_relay_is_told_as_unheard_and_resumed` | The relay is now given up before the stay must end. Without that, a stay or a call may stay open for as long as its relay is silent. In return, new tests ask for one stay and one call through cuts of up to 50 minutes |
| The player's test of a voice's backlog | It no longer limits the delay to 160 ms, and asks for all 150 packets instead, as P191 does |
| `motion_is_followed_to_a_fraction_of_a_pixel` | Its limit is the same, but it tries only the encoder that the processor gets. Where that is our own, OpenH264 is no longer tried |

## Changed, but not shown to be cured

- **The tour's freeze** has the same seed and assertion, and must now pass, which is stricter. Its cause was never found, as its comment and the known issues say. No test shows it any more.
- **`viewers_do_not_freeze_before_a_slow_relay_is_left`** is unchanged. The known issues say that it fails at seed 143.

## Stricter

| Test | How |
|---|---|
| The expected failures of a second loss of the catalog, a relay that has a call alone, and an old lock from stopped clocks | The same steps and assertions must now pass. The two tests in which a guide undid the old lock gave way to ones in which it never appears |
| The expected failure of a call that is told as two | It must have one bill and four exact events, after a long cut too |
| The expected failures of a live pipe after a deletion, and of a recorded pipe's colours | The first also checks the pictures and the spool. The second is a case of `tags_of_h264_end_in_any_container` again |
| The expected failure of talk between two takes | Talk must be placed within 100 ms, not 500, and all of it must come |
| Speech that was held up | Listeners must get all of it, in order. The limit on a burst is now a pace: 21 packets, and then one every 16 ms |
| The recovery trials | None of 18 may be slow, where three could, and six hard seeds were added. Their limits and draws are the same. The expected failure searched 60 seeds, of which 40 are no longer run |
| Orders while two relays are down | They must be confirmed, for every neighbouring pair that has no part in the call. The old test expected them to be pending without a camera |
| The clock's random trials, and `is_in_step_or_named` | A slow clock has lost its allowance of over a second, and an error must be named within 6 s |
| A drain's export, and a move at the end of a long group of pictures | The first allows no repeated last picture. The second no longer waits for the sender to finish |
| A decoder gets the encoder's pictures | The same cases, for both encoders |

## As strict

- The tests that moved to `crates/control`, and those in which the wall clock was renamed, have the same assertions.
- The expected failure of relays that joined unseen has the same assertion. Its newcomers run 10 s longer, and two tests were added beside it.
- The test of an earlier release's folders strips a longer tail, since the stored memory has grown.
- The judge asks no more of a viewer than its budget allows, and takes a path's wandering delay off a frame's age. No older scenario has either. The links' new draws come last, so older seeds keep their links.
- No scenario and no test of congestion control changed. The one newly ignored test is a new, longer run of trials.
- The new trials of a death among overloaded relays allow any number of later freezes. Those have an expected failure.

## The promises

No promise's wording in [the list](../docs/dev/promise-list.md) changed, and P303 was added as amended. But these are weaker than their marks say.

| Rows | What is weaker |
|---|---|
| P45, P186, P190, P257, marked Mended | The breach that was found is mended. But [the promises](../docs/promises.md#who-is-in-and-the-date) dropped their known breach and gained conditions that no amendment allows. An order can be confirmed without holding for a take that began beyond a partition, in three cases. The API can lack a guide's lock for 20 s after the catalog's files are put back, which was a known issue of about a second. Neither is among the known issues |
| P186, marked Mended | An order still stays pending when the camera dies with a host, for which P260 is marked Broken |
| P114, marked Held | Without the catalog, a new take is shown only where most of its witnesses answer. Two relays used to be enough. No amendment allows that, and the independent check came before it |
| P270, P271, marked Mended | An end waits without limit for a relay that cannot report, until an operator gives that up or closes the call. The rows promise two minutes and 15 s |
| P191, marked Mended | Speech that was held up is heard whole only up to 10 s |

P8, P46 and P238 are marked Mended on their authors' tests, which is all that the mark claims. P124's Held rests on the check of whole clusters.
The list's totals are wrong: it says 44 Broken, 30 Mended and 19 Not checked, and its rows have 37, 37 and 20.

One new line refers to a document that the project does not have: [the check of whole clusters](check-of-whole-clusters.md) says that the list has what "the brief" promises. A search of the new lines found no issue number and no machine's path.

## Afterwards

These came after the reading above. Only the second has had a second reader.

- Five runs of two fault tests [became expected failures](bugs/a-small-relay-freezes-after-its-camera-returns.md#it-came-back), which eases both.
- The browsers' test of `serve` failed one run in six, since an export had another number of frames than was published. By reading, that is the still for the padding of the sound, which an export now leaves out.
  The test now allows that one frame, and asks that the sound span every published frame.
  The second reader finds that right, and a little less strict. The old assertion was wrong: the test's last camera is killed at any moment, so whether its sound outlasts its pictures is chance, and the product is right to leave that still out.
  The new one would also pass if an export dropped one real last picture and kept its sound. The test cannot tell the two apart, since it does not know what a killed camera had sent.
  `an_export_shows_its_last_picture_once_although_the_last_packet_of_sound_is_padded` does know, and asks for the exact count. So the suite as a whole is as strict.
- The promises that had gained conditions are marked as broken again, and the conditions have become known issues.
