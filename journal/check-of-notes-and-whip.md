# A check of notes, messages and Go live

The checker wrote none of this code. It worked from the guides, on three relays in three zones with etcd and an ingest, and with real Chromium. Pictures were 768 wide, and everything shared four cores of a machine whose load was near 190.
The runs under faults are of 5d09600f. The inspection, the tour and the race of two changes were repeated on that of 08597d68.

## What was promised, and what the record shows

| Promise | Result |
|---|---|
| A confirmed note and its pictures last through lost relays and a lost catalog | Held for 212 notes from the API and 26 from a browser |
| A confirmed change lasts, and with `version` the second of two is refused | [Broken](#two-changes-at-once) |
| A request with an `Idempotency-Key` acts once | Held for new notes and messages, and [broken for changes](#a-change-that-is-sent-again) |
| A deleted note stays deleted, also with its recording, and is erased | Held. No relay listed one or served its picture, and no file on a relay's disk had its text |
| A listing fails if any note may be missing | Held in 917 listings. Those during a rebuild got 503 |
| If a note cannot be saved, the player says so and keeps the text | Held with one relay left, after 32 s. A second try saved it once |
| `note.saved` and `note.deleted` follow within seconds | Held without faults. [Some are late, and some never come](#events-of-notes) |
| A message comes at most once and in its sender's order, or the sender is told | Held for 623 messages and three readers. Nine were refused aloud, and reached nobody |
| In a call of over 40, a viewer writes only to the guides, who can show the question | Held with 45 viewers, as the asker's relay was killed. A latecomer read both public messages |
| Text stays text | Held in the player, the report, its PDF and the visit's page. The CSV puts an apostrophe before `=`, `@` and `-`, in authors too |
| A report's link opens its note's moment and direction | Held |
| Go live's recording is whole, and the visit's page tells what happened | Held through the death of two relays, which the page names. [Its sharpness is wrong](#the-sharpness-of-the-cameras-own-stream) |

## The runs under faults

There were two, of about two and a half minutes of load each. Each call had a writer that added, changed or deleted a note about every two seconds at a random relay, with two pictures of its own.
The API and three browsers sent messages. In the second run a browser also wrote notes, and one more call had no recording. A reader at each relay compared listings with what had been confirmed before they began.

1. Each relay in turn was killed for 6 s, and then paused for 4 or 13 s.
2. Two relays in turn came back with an empty disk.
3. The third was killed, and a recording with notes was deleted. Then the catalog was lost, the third came back with a disk from before the deletion, and the catalog was restored.
4. With the load ended, all relays were killed, the catalog and one disk were lost, and the catalog was restored again.

After the last two steps, every picture from the API was read from each relay and compared byte for byte. Adding a note took a median of 1.0 s, and at most 14 s.
Five of the refused messages got 429 and two got `busy`. News of notes shares their allowance, and the load was near it. The other two got 503 while the catalog was empty.

## What broke

### Two changes at once

Two `PATCH` requests with `version: 1` went to two relays, 0 to 100 ms apart. Both got 200 in 19 of 60 tries, and the first one's text was gone. No fault is needed.
Without `version`, a change of the text and one of the photograph both got 200 in two of three tries, and the old text stood.
Both relays write version 2. Each reads the note back, but the first does so before the second has saved, and then the greater key wins.

### A change that is sent again

`PATCH` ignored `Idempotency-Key`. A change without `version` went to a paused relay, and then with the same key to another. A second change was confirmed.
When the relay woke, it made the first change again and erased the second, in two of three tries. Repeating the request by hand did the same.

### Events of notes

A note and a recording were deleted, and the catalog was lost at once. After its restoration the notes stayed deleted, but no `note.deleted` came within 40 s.
In the two long runs 16 and 25 notes never got theirs, and the second's events said `may_be_short: false`. All were on the deleted recording. No `note.saved` was missing for a note that stood.

While relays died one after another, the events of notes paused for 16 to 31 s. So the deletions that lost their event were made up to 24 s before the catalog's loss.

### The sharpness of the camera's own stream

The one viewer of a clean call had a sharpness of 40% in one minute and 0 in the next, which means the base alone. The earlier build gave 61% and 91%.
By reading, the meter counts only tiles, and a viewer who is passed the camera's own stream is sent none. Beside viewers on tiles, that viewer would also be found `viewer_soft`. That was not run.

### Small things

- The player said "The note is not saved: the note is not saved: that takes two relays…".
- In the report, a note without pictures still keeps to a narrow column, so a long one takes more than a page.

## After the fixes

ad048cf3 has the changes of a note take turns and know their repeats, and mends the doubled words. The races and the second run under faults were repeated on a build with it.

| Check | Result |
|---|---|
| Two changes with one `version` | One got 409 in all 36 tries, and the other stood |
| The text and the photograph at once | Both stood, in all three |
| A change that is sent again, by hand or by a relay that wakes | The later change stood, in all four |
| The run under faults | Held for 122 notes from the API, 24 from a browser and 311 messages, of which six were refused aloud |
| `note.deleted` after a lost catalog | Still missing, for 14 notes |

The fix's author found one gap by reading, which nobody has run. Claims are lost with the catalog, so a change that is paused across that loss can still replace a later one. It is not itself confirmed.

Both were mended later.

- **`note.deleted`.** A record was marked only when it turned into a tombstone. A rebuilt catalog is given the tombstone with no record before it, so the lost mark was never made again. Any new tombstone is now marked, and the keeper already tells nothing twice.
- **The late change.** Its number was reserved only in the claim. It is now reserved by a take, which outlasts the catalog, at the cost of a second save for each change.
  Ordering versions by the catalog's epoch would have been cheaper, but epochs are random numbers, and none is known to be later once the catalog is lost. Ordering them by their dates would have trusted clocks.

A later check found that a client which hung up left its claim behind, and that each of its retries began the ten seconds anew. A change now runs in a task of its own, and is dropped only if its client has gone when its turn comes.

3dd6286e counts the camera's own stream as sharp. It was read, and not run.

## The order of the owner's messages

A later check sent three messages by the API, moved the call to relays that lacked them, and sent a fourth. Every relay then listed 4, 1, 2, 3 for good. A viewer's message names its previous one, but each request of the API stands alone.
Boards now keep the owner's messages by date, which mends listings and latecomers once the earlier ones have come.

Until then the new first home lists what it has, and a viewer there reads the fourth first. Relays cannot tell that a board is whole: no message marks its end, and during a partition nobody on that side knows of the others.
The camera would have to carry the date of the owner's last message to its new homes, which changes the protocol. Waiting for a fixed time would only have made both rarer.

## Not tried

An archive, expiry, importing notes, webhooks, locks and mutes, network partitions, more than 45 viewers, other browsers, OBS, and a real camera.
Go live's first try failed, since Chromium sends no media from a network namespace that has only its loopback. It worked once that had a link.

## Fault tests that have changed since 605af8db

These verdicts come from reading the differences up to 3dd6286e. No test was run for them.

| Test | Change | Verdict |
|---|---|---|
| `an_edge_of_a_huge_call_asks_for_standbys_at_its_share_of_the_pace_and_waits_for_slow_homes` | Deleted with the pace that it tested. `partners.rs` replaces it | Stricter for viewers: each of 1,400 must have a standby within 300 ms, in the right zone and with all links cut, where the old test had them wait for the homes. Less strict in one respect, which is below |
| `known_issue_homes_feed_every_relay_if_each_has_a_zone_of_its_own` | Now `homes_feed_few_relays_if_each_rack_is_a_zone` | Stricter. It keeps the old cluster and the unchanged `assert_sound`, and adds four clusters and two kills |
| `viewers_of_a_small_full_relay_do_not_freeze_just_after_their_camera_returns` | Takes back the four timings of its expected failure | Stricter: all 160, with the same limit |
| `viewers_do_not_freeze_before_a_slow_relay_is_left` | Takes back seed 143 likewise | Stricter: all 600 runs, with the same limit |
| The two trials of events' copies, in `copying.rs` | Their assertions have moved into functions, and an archivist runs | As strict, with the same seeds and faults |
| The tests in `finishing.rs` and `storing.rs` | They leave out the log's new minutes | As strict, since back ends are not told of those |
| `every_connection_is_played_or_handed_back_and_a_drain_ends` | Standbys are added | Stricter. They draw from a copy of the generator, so the old trials are the same |
| `every_picture_is_saved_waiting_or_deleted_whatever_fails` | Its model knows standbys, which only a new test turns on | As strict |
| `no_window_holds_more_than_the_limit…` | The relay changes now and then | Stricter. Its new draws change each seed's sequence, with the same 50 seeds and limit |
| `scenarios/cluster/event.toml` | The killed relays stay dead, and the run is 48 s longer | Harder for standbys and seats, but it no longer has relays return under 100,000 viewers |
| `owner.test.ts`, of a call that is opened again | Waits for the first "mic on" | Slightly less strict. It used to fail on two, which was a race. Polling for a count of one would be as strict |
| Tests of the relay, media, ingest and transport that build changed types | New fields and arguments | As strict |

The old test of standbys also bounded the pace from above, at 190 to 230 in two seconds. `a_shard_answers_all_who_ask_at_once_at_the_pace_that_handshakes_allow` has only the lower bound, so it would pass with no pace at all. It has since been given an upper bound too.
What now protects a home is `session.seat_changes_per_second`, which no test names. `large_ledgers.rs` tests that a slow report gives no wrong answer.

Three changes are not to fault tests:

- A newcomer's burst under a budget was asserted to be 465,000 bytes, and is now over 400,000.
- Eight tests of planning for real pictures left `plan/tests.rs` with their planner, and the tests of courses replace them. Three keep their names, and the rest were not matched one by one.
- The judge scores the camera's own picture as a constant 48.13 dB and as the top grade, and its check by drawing skips such frames. Its checks of order, mixing and decoding still apply to them.
