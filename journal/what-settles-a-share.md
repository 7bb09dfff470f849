# What settles a share

**Problem.** [The one log](one-log.md) held under random faults, yet testers lost input four ways without a word: [a deleted call](bugs/deleting-a-call-erased-what-had-arrived.md),
[a full spool](bugs/a-front-dropped-what-a-tiler-never-saved.md), [a stall at an end](bugs/an-end-erased-a-fronts-last-second.md) and [a large backlog](bugs/a-large-backlog-made-a-recording-unreadable.md).
In each, something inferred that pictures were no longer needed: from the call's record, from an empty folder, or from a margin of 1.5 s. The trials had none of those faults.

**Rule.** A front lets go of pictures for a relay's receipt or a tombstone, or else counts them. Whatever else a tiler does, it gets the share back.

## The options

| Question | Option | Outcome |
|---|---|---|
| When is a live share saved? | Keep asking the spool, and mend each case | Rejected. A take's folder also goes when its frames are given up, or when another take has its number |
| | Only by receipts | **Chosen.** What a tiler leaves in its spool at its end is now recorded by the front's loan too. An export has it once |
| When is a backlog saved? | Receipts from the publisher that saves the spool | Not built. That may be another process, if ingests share a folder |
| | Its folder had all of it, and the log and its takes have gone without being set aside | **Chosen.** It is still an inference, and is wrong if the spool's disk damages those frames before they are sent |
| A backlog does not fit | The tiler keeps the part that does, and says so | Rejected. Its folder ends at any byte, and sound can come long after its pictures |
| | All or nothing, and the front halves the loan | **Chosen.** A log's reader already gets the sound of its pictures. With spools of 2 MB, 20 s took two refused rounds and then parts of 2 to 3 s, at about 5 s each |
| In which order are takes read? | The front hands out take numbers | Rejected. Numbers also decide which camera is live, among ingests that do not know of each other |
| | The catalog ranks by the stream's time | Rejected. A rank is given once, and a late take may find no free one between its neighbours |
| | Readers exchange the ranks of one stream's takes | **Chosen.** It changes nothing stored, and lifts the limit on backlogs' numbers |
| Is a recording whole? | The front says in the catalog that it has a backlog | Rejected. That word comes up to 2 s late |
| | A spool has more, and the stream has a hole or no live camera | **Chosen.** Both are in the listing |
| Which holes does a live recording wait for? | Any, since its own log is always in a spool | Chosen first, and wrong: [a camera's own gap](bugs/a-cameras-own-gap-stopped-exports.md) is never filled |
| | The front tells the catalog up to which time all is saved | Rejected. That is a write for each call every 2 s |
| | The front names the take up to which all is saved | **Chosen.** It changes once for each take, needs no new format, and only makes readers wait when it is late |
| A tiler gives frames up | It hangs up at once | Rejected. While relays are down and spools are full, each new take would do the same |
| | It hangs up once a later frame is saved | **Chosen** |

## Wrong guesses

- The single picture that an end lost was put down to the margin. It was a last frame without a picture of its own, which the tiler reported as saved.
- The first cure for that looked at the newest picture when the receipt was made. A tiler reads on for a moment after an end, so it has to be the newest at the end. The trial showed that at its seventh seed.
- Taking a loan back did not close its link, and the link kept the front's log open. The recording then stayed unfinished until the stranded tiler gave up.
