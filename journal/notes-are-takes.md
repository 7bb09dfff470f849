# Notes are takes, and messages are flooded

## The problem

An inspection left no findings, and nobody could type. A note had to last as a saved frame does: through two lost disks, a lost catalog and the move to the archive. It had to go with its recording at a deletion, an expiry, a fetch and an import.
An unrecorded call needed notes too, and their pictures could not go into etcd.

## Where a note is stored

These were compared on paper. Only the last was built.

| Option | Verdict |
|---|---|
| In the camera's next frame, as voices are | No note on a replay, on an unrecorded call or while the camera is away, and none could be changed or erased |
| Words in the call's record, pictures in the archive | Not every cluster has an archive. The record is copied to every node, and has no rule for going with a recording |
| A log of its own on three relays, as events have | It needs a second repair, rebuild, archive and erasure, each of which took the recorder many fixes |
| A take in the call itself, in the recording's stream | One tombstone would cover the recording and its notes. But every reader of a call would have to skip such takes: replay, export, ranks, a visit's length and state, `recording.finished`. An unrecorded call has no visit |
| **A take under a second name, `NAME@notes`** | Chosen. No reader of a call sees it, and the recorder is unchanged. The catalog gained three small rules |

The price is that deleting a recording and erasing its notes are two steps. So a note is hidden by its take's tombstone, which makes the first step the only one that readers see.

Three choices follow from fields that a manifest already had.

- **The take's number is that of the video's take.** Erasing a recording's notes then needs no note to be read, and works on the archive alone.
- **The stream is the note's id.** A deleted stream already covers takes that turn up later. That settles a change which races with a deletion, with no lock.
- **Words are a frame of their own,** so a listing of 2,000 notes reads no picture. The number of frames is fixed, so the catalog alone shows whether a version is whole.

A change copies the pictures into its new version. Leaving them in the first would save that, but the first version's words could then never be erased.

## How messages travel

| Option | Verdict |
|---|---|
| As signals, which are datagrams | A lost one is gone, and its sender cannot know |
| The ingest numbers them | It gives one order for all, which nobody asked for. 20,000 questions would all reach one relay before any could be refused, and the numbers would have to survive a change of homes |
| Through the catalog | A call would wait for etcd |
| **Each relay floods its board along both trees** | Chosen. A link that is new gets the board from the start, so a failover needs no step of its own |

Flooding in order keeps a sender's order only if its next message enters where the last one already is. After a failover that may not be so, and a viewer would then drop the earlier message as a repeat.
So a message names its sender's last confirmed one, and a relay ignores it until it has that.

A guide cannot read 20,000 questions, and they would be 5 MB on a link that has 230 kbit/s. Queueing them would confirm what is never read, so all but about 150 are refused, at their own relays.

Notes are written by HTTP and not on the call's connection. A photograph on that stream would hold up the guide's decisions, a replay has no room, and the player's WebAssembly would grow.

## What was measured

Each figure is of one run on a busy machine.

On three relays on loopback, the API confirmed a note without pictures in 0.7 s, and one with two of 3 MB in 1.2 s. It listed four notes in 42 ms. A notebook of 2,000 has not been tried.

`tour-questions`, cut to 2,000 viewers, at seed 611. The busiest relay dies 50 ms after all have asked.

| | All ask | Nobody asks |
|---|---|---|
| Frames displayed | 100.00% | 100.00% |
| Longest freeze | 103 ms | 120 ms |
| Turns sharp in 150 ms | 98.75% | 98.68% |

133 questions were confirmed, and the guide read each of them once, the last after 10 s. The other 1,866 were refused as `busy`. All 2,000 got the one that the guide showed.

With all 20,000, at a tenth of the bitrate and ten gazes a second (seed 612), the relay died 20 ms after the questions. 100.00% of frames were displayed, and the longest freeze was 141 ms.
Every asker was answered: 133 were confirmed and 19,866 refused. The run ended 6 s later, when the guide had been sent 88, and all 19,999 others the one that it showed. At the full bitrate, only the 2,000 were run.

## What went wrong

- News of a note was sent to the ingest once, and was lost if the homes were changing just then. Repeating it let old news overtake new, so it now has its version.
- An import names a take by its number and its first frame. Notes on one take that had the same snapshot, or none, so became one note, and the import said that all had been saved.
- A viewer that was put out stopped its timers, so its message under way was never answered. The test of removals waited for ever.
- Relays refuse a viewer's JSON that has over 320 commas and brackets, even within strings. A message of 500 commas would have cut its sender off, so the page escapes them.
- A browser prints a page's address on each sheet, and the report's had the owner's token. The page now takes it out.
- Reading a change back did not show that it would last. Two relays both wrote version 2, one was confirmed before the other was saved, and the greater key won: both got 200 in 8 of 30 tries, even with `version`.
  Changes now take turns by a claim in the catalog. A plain lock would let a paused holder save over its successor, so the claim also has the number being saved, and whoever takes it over saves a higher one.
- A change counted as a repeat only if the note already had its words, so a delayed request undid a later change. A note now keeps hashes of its last 32 requests.
