# Checks of the first fixes after 0.5

All of these ran on one machine of 32 cores at a load of 60 to 500, so none says anything about timing.

## New tests of 0.5

Three independent tests of the unchanged a322ce73 found 25 bugs. Each has [an entry](bugs/README.md).

| Test | Found | What held |
|---|---|---|
| Far regions and power cuts | 6 | Four seeded runs of a whole cluster, with two regions or 16 power cuts, lost no saved frame, note or change, and had no short read. Three were void for timing. The checker got new faults and no new rules, and missed four doctored records |
| Voices, tours and WebSockets | 11 | Voices through each fault of a tiler while the camera sends; 90 questions at once; SRT at 600 ms with 10% of loss; RTMPS on a thin link. Four runs were partly void |
| The operator's tools | 8, of which one was known | Eight runs with three members of etcd and 156 steps had no short or altered read. Four more failed on the test's own errors |

## Tests of the fixes

Four more tests read the changes, and tried to break them. They found 11 regressions, none of which was in a release, and five gaps or costs.

| Test | Regressions | Others |
|---|---|---|
| Deletions, ends and notes | Two erased a spooled visit, and two brought back what had been deleted | |
| The stream log, the pool and WHIP | Three in WHIP, and one that held up every export of a live call | Two gaps in the fixes |
| Access, clocks and links | One fast clock erased recordings, and events. Two relays shut each other out | |
| Events and the upgrade | | A page's `may_be_short`, usage that a second loss of the catalog drops, and that one new relay stops an old cluster's events |

The mends of those regressions were checked by their scripts and new tests, and have had no independent test of their own. Nor have the changes to the pages, or to housekeeping and known losses.

**What went wrong.** Six of the regressions lost data, and four of those came from a new rule that let something be erased, or dated, on weaker evidence than before. Each author's own trials passed.
Two tests of clocks had been changed to fit the new rule, and so hid one. Commit 2283bd98 undid five earlier commits by accident, and f14ad8a1 put them back.

## Changed tests

An independent reading of every test that had changed by 4b686939 called two eased, both about a slow clock. One has its slow relay again, and the other passes by the lead that was put back.
It called five slightly eased. Those of WHIP and of the recorder's visits were made strict again. The recorder's test of deleting a running take, and two of the catalog, now wait for the camera or writer to go, as the new rule demands.
A second independent reading, of the final tests, found these still less strict than in 0.5:

- `every_ticket_that_it_gives_a_viewer_is_good_at_another_relay` waits 2 s between joins. A slow relay's tickets now seem past their date, so their bearer is admitted anew, and not in quick succession.
- The test of a cut-off slow relay's newcomer now expects a refusal. The successor that keeps the old outcome has "had heard no other" in its name, and cuts nothing off.
- The recorder's `reading.rs` no longer deletes under a connected camera, and the catalog's `saving.rs` not just after a commit. The recorder's `visits.rs` deletes by a raw message, and not through the reader.
- The stream log's model tiler hangs up at any hole, and nothing asserts that a hole had a cause. The browsers' `pool.ts` no longer checks a drain.

Many of the new tests were never run without their fixes, since a build took up to nine minutes. Their bugs' scripts were, with few exceptions: that of leads-1 did not fail on a322ce73 in three runs.

## Tests that failed on busy cores

A whole run of the suites on f3727b33 had two real failures, which were mended: a test's receipt lacked a new field, and the player was 205 bytes over its size. Three more are put down to the load, by reading, and have [since been mended](bugs/tests-that-raced-with-their-relays.md):

- `a_lost_catalog_takes_neither_events_nor_the_bill_of_a_call_that_is_under_way` expects 30 frames of `--duration-s 1`, which counts from the program's start, and got 29.
- `an_orderly_stop_leaves_every_saved_frame_in_the_archive_and_no_other_archive_will_do` found something in the wrong archive's folder. It waits for only one relay to be bound to its archive, so the other can probably write there first.
- *A voice is heard in a browser that has no decoder for it* heard a tone 32 Hz off, where it allows 30.

## Leads that nobody has followed

- One overloaded run with a backlog larger than any spool exported without pictures 390 to 479 and 510 to 539, and named no gap. Three others were whole. It has since been [traced and mended](bugs/a-full-spools-stills-displaced-saved-pictures.md).
- Outages of a whole cluster of about 4 s are billed as `live_seconds`.
- An ingest asks etcd once for each camera, in a row, so from about 25 cameras at 150 ms its entry in the pool should lapse.
- All three copies of the events can lie in etcd's region. At 280 ms a note's change takes longer than its claim lasts.
- A file from `fetch --take B --take A` imported as two misdated recordings, and an import that was killed, expired and run again left a remainder that is called `whole`.
- After a killed camera and then an end, no `call.ended` came within 36 s.
- WHIP counted 21 of 30 lost pictures when the first ten never arrived.
- A slow rebuild tells the operator to upgrade relays that are already new.
- By the code, `usage.added` of 0.5 is left out of a visit's page, or counted for another visit.
- By the code, a viewer cannot write for up to a minute once its relays lack its last message.
