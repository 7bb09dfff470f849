# How strict the tests are

**The problem.** Reviews had named tests that were eased and never restored. Others failed now and then on busy cores. And most tests that came with the fixes after 2852a385 had never run without those fixes.
All of this was done on 5482f52e by someone who wrote none of those tests, on one machine of 32 cores at a load of 50 to 210.

## Tests that had been eased

| Test | Now | Outcome |
|---|---|---|
| The count of exported frames in `serve.test.ts` | It must equal the published count again. A fifth camera, whose sound ends early, closes the take, so no still for padding can end it. `export/tail.rs` leaves such a still out on purpose | Passes |
| The burst of a newcomer's budget | Exactly 848,939 bytes. It had to be 465,000 once, and then only over 400,000 | Passes |
| A voice's backlog | A new test holds a second of speech up. All of it must be played, and the delay must fall back to 160 ms. The old limit was kept by dropping speech | Passes |
| Motion to a fraction of a pixel | It tries OpenH264 again | Passes |
| A slow relay's tickets, without a wait of 2 s between joins | An expected failure, beside the test that waits | [Fails](bugs/a-slow-relays-ticket-is-refused-in-quick-succession.md) |
| The newcomer of a slow relay that is cut off | Not restored. Its ticket cannot be told from one that is really eleven minutes old, and the old answer let an expired ticket excuse an expired token. The successor's name no longer claims a cut | |
| A deletion under a connected camera, and one just after a commit | The old steps are back, as new tests. They must be refused, as the present rule says, and must cost no frame | Pass |
| The weeks of visits | They run twice: with deletions through the reader, and by one raw message | Pass |
| The stream log's model tiler | It must see a hole if, and only if, a frame is saved behind one that it gave up | Passes |
| The browsers' pool | After the export every ingest must drain, and the recording must not grow | Passes |

Three remain as they were:

- **The freezes of a tour and of a full cluster** have no test that shows them. Their seeds have shifted, and the full cluster's was never traced.
- **The freeze after leaving a slow relay** has none either. Several hundred more seeds gave gaps of at most 474 ms.
- **Eight tests of the planner** went with the planner that they tested. Its successor's tests were not compared with them.

## A review of recent changes to tests

| Change | Verdict |
|---|---|
| `room.test.ts` takes the median of nine readings of a tone | As strict. The 30 Hz are unchanged, and the tone must now be heard nine times |
| `visit.test.ts` waits for a card and a page | As strict |
| `visit.test.ts` looks for "stayed" only in the guide's row | Eased. The viewer's row is checked again |
| Tests of backlogs turn off the move from a tiler without relays | Eased: nothing then counted the pictures with the default setting. The two tests of that move now do |
| An unended take's expiry after two drains is an expected failure again | Its fix was taken back, and the known issues say so |
| H.264 must give noise at 640x480 only 23 dB | It stays. The old 30 dB needed frames larger than their level allows |
| The trials of a death name the seeds that may freeze later, and those of the stream log check every loan's number | Stricter |

The other changes in the 45 commits before 5482f52e only add tests, cases or steps, or replace one with its equal.

## Tests that failed on busy cores

The browsers' suite and the real-time suite each ran once, side by side on five cores. Two of the first's 276 tests failed, and one of the second's 1,468. The tests of notes' moments ran three more times at a low priority, and two failed once each.

| Test | Cause | Mend |
|---|---|---|
| A note after a reconnection | Saving lagged by seconds, so the frame that it took for the second connection's was the first's | The first connection has 30 pictures, and the note is on the 48th |
| A note on the present | Saving caught up, although the test had put that off for 15 minutes. It also passed while nothing was listed | Saving goes in steps of 6 s, and a note must be 2 s ahead of a listing that is read after it |
| A fetched frame has 33 units | The camera changed its level, after which frames carry ancestors | From such a change on, only a frame's own units count |
| A snapshot's name | The camera had stalled for 4 s, and the name rightly said so | The test counts from the last stall |
| A crash within a pipe's fragment | It read a live log's files at different moments. That is by reading, since it did not fail in four runs | Two readings in a row must agree |
| Sound at speed 2 | [A bug](bugs/a-replay-at-speed-2-is-silent-on-a-slow-page.md) | None |

**Wrong guess.** The silence at speed 2 was first put down to a loudspeaker that had yet to start. It stayed when the test waited for that.

## Tests without their fixes

Each fix was put behind an environment variable in one build that was never committed, and its named tests ran with that fix alone turned off. Some fixes were turned off both in their rule and where that is used.

| Area | Turned off | Its test |
|---|---|---|
| Recorder | A disputed tombstone; an import during a rebuild; an import's next take; lapsed receipts; a take without frames; a note of three frames; unconfirmed frames behind a hole; a note's region | Fails |
| Recorder | Asking holders to report again | **Passed.** The model's repair changed a manifest, which caused a report. It now fails |
| Recorder | A note on the present, but for the fallback to the clock | **Passed.** It now fails |
| Recorder | Where an unconfirmed take begins, in an export's order | **Passed.** A new test fails |
| Recorder | The export's use of the frames that it reads | **Passes.** Only the order itself is tested |
| Ingests | The sync of a backlog's numbers; a front that waits on; a standby for a tiler without relays; the rule for a stream that has come back | Fails |
| Ingests | Giving up a stuck tiler | **Passed**, since it tried only the rule. A new test fails |
| Ingests | The spool's use of a log at rest | **Passed** likewise. A new test of real processes fails |
| Ingests | The feed's notice that a stream has come back | **Passes.** Only the rule is tested |
| Admission | The process's load; the window of requests; a move within a zone | Fails |
| Admission | A shard's taking of the process's load | **Passed.** A new test fails. Nothing tests that the relay's process hands it over |
| Congestion | An overflowing buffer; a burst for a gap; catching up; an uplink's own losses; ancestors by track; an edge that has run dry | Fails |
| Congestion | Sharing a policer between two trunks; queueing behind the second; not blaming a sound home for a policer | **Pass**, each by itself, in the tests that came with them. Those bound means over seeds, and other parts of the same commit keep them within their bounds |

So 21 of 32 were noticed at first, and 27 are now. Most that were missed had a test of their rule, and none of the line that applies it.
