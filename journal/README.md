# The journal

One entry for each design decision: the problem, the options with their numbers, and what failed. An entry tells how things
stood when it was written, so its figures, and the names of files and tests, may be older than those in [docs/](../docs).
Entries *in italics* describe a design that has been replaced. They stay for what they measured.

New here? Read [ways into a tile](ways-into-a-tile.md), [the planner](planner.md), [congestion control](congestion-control.md) and
[placement](placement.md): the rest hangs on those four.

## Sharp after a turn

| Entry | Decided |
|---|---|
| [Ways into a tile](ways-into-a-tile.md) | Chains from the relay's cache, and no keyframes on request |
| [The planner](planner.md) | One knapsack, which weighs a tile's worth against its bytes |
| *[The first two planners](earlier-planners.md)* | Rank by deadline; plan by when a tile is needed |
| [Playout](playout.md) | One steady clock, and a delay that follows the link |
| [Delivery](delivery.md) | Datagrams and retransmission, with parity on long paths |
| [Congestion control](congestion-control.md) | Measure capacity from each burst, and search only for a share of it |

## Through a failure

| Entry | Decided |
|---|---|
| [Placement](placement.md) | The camera chooses its homes, so relays never have to agree |
| [The viewer's failover](viewer-failover.md) | A pool of candidates and one pure selection, as in ICE |
| *[Failover, the first rounds](failover.md)* | When to doubt a relay, on falling links and after an outage |
| [One urgency](one-urgency.md) | The base's loss recovery follows how near the viewer is to running out |
| [The base first](the-base-first.md) | Everything else on a link gives way to the base, and what that costs |
| [Sharp again within a second](sharp-again.md) | Live units before old chains; how a home finds that it is cut off |
| [Change of ingest](change-of-ingest.md) | The second home takes over within 50 ms, and the missed frames are replayed |
| *[Large keyframes of the base](base-keyframes.md)* | Halve them, and bound the frames that sharpen them |
| [Membership](membership.md) | etcd advises, and a missing member fades |

## Room for everyone

| Entry | Decided |
|---|---|
| [Admission](admission.md) | The ingest decides once, and no relay refuses a ticket |
| [Load balancing](load-balancing.md) | Draw edges from the lighter half, migrate viewers, keep to regions |
| [CPU overload](cpu-overload.md) | Admit by the measured CPU that cannot be shed |
| [A seat is a lease](seats-as-leases.md) | Two classes of feed, and no ages |
| [A lock names its seats](seats-and-locks.md) | Numbered seats in place of clocks |
| [Runs of a call](runs-of-a-call.md) | The room is in the catalog, and no wall clock ends a run |

## Recording

| Entry | Decided |
|---|---|
| [Who counts, and who copies](recording-two-copies.md) | The camera counts two replicas at one moment; nobody coordinates repair |
| *[Replication against live video](replication-priorities.md)* | A third replica of everything, and the camera's help after a loss |
| [One bucket, one queue](one-bucket-one-queue.md) | A relay's threads share one token bucket with strict priority; saved frames go before new ones |
| [The archive](archive.md) | Relays are a write-ahead log in front of object storage |
| [Recording what the uplink carries](recording-fit.md) | The level may change, and the frames after a change carry their chains |
| [The catalog](catalog.md) | One record of what is saved, with one key of progress for each relay |
| [Its stores](catalog-stores.md) | etcd's transactions, also on an embedded database |
| [The recorder on the catalog](recorder-on-the-catalog.md) | Compare a take only when something has happened to it |
| [Reading by the catalog](reading-by-the-catalog.md) | A read owes what the catalog says |
| [Names on disk](names-on-disk.md) | Takes are named by their cameras, and old files stay where they are |
| [Receipts and zones](camera-receipts-and-zones.md) | The camera carries receipts, and keeps its homes in two zones |

## The relay as a process

| Entry | Decided |
|---|---|
| [The transport](transport.md) | QUIC without its congestion control, and a fast path beside quinn |
| [What a viewer costs](relay-cost.md) | Fewer cache misses, and fewer bursts when a core is short |
| [Tokens and keys](access.md) | Shared secrets, and certificates that never need renewing |
| [Five crates, and `Params`](crates-and-params.md) | Split by role; constants that an experiment can set |

## Cameras

| Entry | Decided |
|---|---|
| [Encoding](video-encoding.md) | One OpenH264 for each track, steered from outside |
| [The ladder](picture-ladder.md) | Each track picks its own size and keyframes |
| [Still footage](still-footage.md) | Chains of up to 512 frames that a take declares, and larger keyframes where they are rare |
| [AV1](av1.md) | libaom, with one reference for each frame |
| [Thin uplinks](thin-uplinks.md) | Leave out whole tracks |
| [The spool](camera-spool.md) | Frames wait on the camera's disk until two relays hold them |
| [A backlog behind live](backlog-behind-live.md) | Earlier frames and takes go to the recorder alone |
| [One clock](one-clock.md) | One rule for timestamps, and a new take to jump over a backlog |
| [One conversion path](one-conversion-path.md) | ffmpeg only decodes |
| [FLV as Matroska](flv-as-matroska.md) | RTMP's newer codecs work with an older ffmpeg |
| [SRT's passphrase](srt-passphrase.md) | It is the end of the stream key |
| [Ingest](ingest.md) | Libraries for RTMP and SRT, one take across a dropout, an adaptive jitter buffer |
| [The built-in scene](built-in-scene.md) | Trace the rays once, and loop the encoded units |

## Browsers

| Entry | Decided |
|---|---|
| [One viewer, as WebAssembly](browser-wasm.md) | No second viewer in TypeScript |
| [The player](browser-threads.md) | Three threads; decode after composing; soften seams; stretch sound |
| [What a device can decode](device-limits.md) | The viewer reports its limits, and the planner obeys |
| [Outages in a browser](browser-outages.md) | Probe by HTTP before dialling |
| [Talking back](room.md) | Voices and pointers as soft state, through both homes |
| [True pages](true-pages.md) | A page claims only what it has heard |

## Measuring

| Entry | Holds |
|---|---|
| [Earlier versions](earlier-versions.md) | What the first version and later ones measured |
| [The judge](judge.md) | Its own geometry, a recount, and measures for the eye |
| [Measuring the picture](footage.md) | A loop of real units, tables of error, and rivals |
| [The simulator](simulator.md) | Packets without bytes, windows of time, and the link shaper |
| [The load driver](load-driver.md) | 20,000 real viewers on one machine |
| [At scale](at-scale.md) | Runs of 20,000 viewers, and on 16 to 56 relay machines |

## Looking for what is wrong

| Entry | Holds |
|---|---|
| [Random trials](random-trials.md) | What they found, and how near misses find rare freezes |
| [The promises at their limits](limits-of-the-promises.md) | The runs that set each condition, and the trials that still fail |
| [Fuzzing](fuzzing.md) | Targets, runs and findings |
| [A checker written apart from the judge](outside-check.md) | Each round of it, and a verdict on every test that was changed |
| [A check of the catalog](check-of-the-catalogs-procedures.md) | The operator's procedures, under load and faults |
| [A check of the cameras](check-of-the-cameras.md) | Odd streams, stalls and crashes |
| [A check of the room](check-of-the-room.md) | Ways back into a locked or ended call |

## Bugs

One entry for each: how it showed, its cause, the fix and its test. The numbers are those of the review of commit caaae12.
What is still open is in the [known issues](../docs/known-issues.md).

### Recording

- [A cut-off relay answered for the cluster](bug-a-cut-off-relay-answered-for-the-cluster.md): recording-1
- [Another camera replaced a take's frames](bug-another-camera-replaced-a-takes-frames.md): recording-2, access-1
- [A recording expired by its camera's date](bug-recording-expired-by-the-cameras-date.md): recording-3, archive-5, archive-18
- [Recovery cut logs that it could not read](bug-recovery-cut-logs-that-it-could-not-read.md): recording-4
- [Tombstones used up the takes](bug-tombstones-used-up-the-takes.md): recording-5
- [One damaged take hung every command](bug-one-damaged-take-hung-every-command.md): recording-6
- [A camera that sent no frames filled memory and disks](bug-manifests-filled-memory-and-disks.md): recording-7
- [A hung disk counted as a replica](bug-a-hung-disk-counted-as-a-replica.md): recording-8
- [A payload passed for a tombstone](bug-a-payload-passed-for-a-tombstone.md): recording-9
- [An old disk answered before it had caught up](bug-an-old-disk-answered-before-it-had-caught-up.md): recording-10
- [A passing read error was for ever](bug-a-passing-read-error-was-for-ever.md): recording-11
- [One message spoiled a take that had ended](bug-one-message-spoiled-an-ended-take.md): recording-12, access-5
- [A parked holder died unnoticed](bug-a-parked-holder-died-unnoticed.md): recording-13
- [Frames were saved without their chains](bug-frames-were-saved-without-their-chains.md): recording-14
- [A far parent was altered on disk](bug-a-far-parent-was-altered-on-disk.md): recording-15
- [One refusal stopped every read](bug-one-refusal-stopped-every-read.md): recording-16
- [`fetch` replaced a pipe and left a hidden file, and `list` refused a good token](bug-small-faults-of-fetch-and-list.md): recording-17

### The archive and export

- [Relays dropped frames that were in one relay's private folder](bug-archive-folder-not-shared.md): archive-1
- [Relays dropped frames for a folder on another relay's disk](bug-archive-on-one-relays-disk.md): archive-2
- [Relays archived beneath a mount point](bug-archive-unmounted.md): archive-3
- [An upload replaced frames that were in the archive](bug-archive-objects-overwritten.md): archive-4
- [Another camera added to a take that only the archive knew](bug-another-camera-added-to-an-archived-take.md): archive-4
- [Export dropped frames after a change of frame rate](bug-export-dropped-frames.md): archive-6
- [`serve` deleted a recording that was still being made](bug-serve-deleted-a-running-recording.md): archive-7
- [One upload could exhaust a relay's memory](bug-upload-exhausted-memory.md): archive-8
- [Nothing could be deleted from a full archive, and no relay could start](bug-full-archive.md): archive-9
- [A hung archive folder made every command wait for ever](bug-hung-archive-folder.md): archive-10
- [A take without frames never ended](bug-take-without-frames-never-ended.md): archive-11
- [An orderly stop left saved frames out of the archive](bug-stop-left-frames-unarchived.md): archive-12
- [A deleted recording's MP4 could still be downloaded](bug-mp4-outlived-its-recording.md): archive-13
- [A deletion left video in a half-written upload](bug-deletion-left-unfinished-upload.md): archive-14
- [After a change of archive, recordings were listed as whole and could not be read](bug-archive-changed.md): archive-15
- [The archive passed a reopened take for whole](bug-archive-reopened-take.md): archive-16
- [One damaged manifest made a whole call unreadable](bug-damaged-archive-manifest.md): archive-17
- [A call of many short takes could not be fetched from the archive](bug-many-takes-out-of-reach.md): archive-19
- [An object that took over 30 s to upload never arrived](bug-slow-upload-never-arrived.md): archive-21
- [Export said "Wrote" of a file that was not on disk](bug-export-was-not-synced.md): archive-22, recording-17
- [Export cut a gap to 10 s, and said that it had not](bug-export-cut-gaps-in-silence.md): archive-23

### Hostile peers

- [Two layouts under one take number killed a relay](bug-two-layouts-under-one-take-number.md): relay-1
- [WebSocket pings had no limit](bug-websocket-pings-had-no-limit.md): relay-2, relay-12
- [Strangers' messages froze a shard](bug-strangers-messages-froze-a-shard.md): relay-3
- [One address held every handshake](bug-one-address-held-every-handshake.md): relay-4
- [Path challenges amplified traffic](bug-path-challenges-amplified-traffic.md): relay-5
- [A camera's catalog cut every link between relays](bug-a-catalog-cut-every-link.md): relay-6
- [A take that was only declared filled the cluster](bug-a-declared-take-filled-the-cluster.md): relay-7
- [Tiny fragments made a shard zero huge units](bug-tiny-fragments-zeroed-huge-units.md): relay-8
- [Long chains stalled a shard](bug-long-chains-stalled-a-shard.md): relay-9
- [Snapshots kept a call's video for ever](bug-snapshots-pinned-video.md): relay-10
- [Tickets that were collected and then used at once froze another call](bug-hoarded-tickets-froze-others.md): relay-11
- [One packet ended segmentation offload](bug-one-packet-ended-offload.md): relay-13

### Access

- [Spare tickets got a viewer past the lock and a revocation](bug-spare-tickets-pass-the-lock.md): access-2
- [A viewer could watch or talk without being on the guide's list](bug-viewers-missing-from-the-guides-list.md): access-3
- [A removed viewer kept watching, and a removed guide was obeyed](bug-removed-viewer-kept-watching.md): access-4
- [A camera's ticket outlived the revocation of its token, and its key](bug-camera-ticket-outlived-its-token.md): access-6
- [A slip in a `revoked` line became a signing key](bug-slip-in-key-file-became-a-key.md): access-7
- [`serve` never read its key file again](bug-serve-ignored-its-key-file.md): access-8
- [An idle connection to a recorder outlived its token and its key](bug-recorder-connection-outlived-its-token.md): access-9
- [A stream key bought the guide's rights](bug-stream-key-made-a-guide.md): access-10
- [One viewer kept every newcomer out by asking to move](bug-moves-kept-newcomers-out.md): access-11
- [One call's deletions stopped the recording of all](bug-one-calls-deletions-stopped-all-recording.md): access-12
- [The lock and the removals were lost when relays or the camera restarted](bug-lock-lost-in-restarts.md): access-13
- [A new ingest admitted newcomers to a locked call](bug-new-ingest-ignored-the-lock.md): access-14
- [After a change of keys the owner's page gave dead links](bug-dead-links-after-new-keys.md): access-15, archive-20
- [Replacing a key made a listener of the guide](bug-new-key-demoted-the-guide.md): access-16
- [A newcomer that waited for the camera was admitted with a revoked token](bug-waiting-outlived-revocation.md): access-17
- [A WebSocket viewer's token was in the log](bug-token-in-the-trace-log.md): access-18
- [After 256 removals the first was forgotten, and muting did nothing](bug-old-removals-forgotten.md): access-19

### Viewers and clusters

- [A viewer was thrown out when one of two relays died](bug-viewer-thrown-out-when-one-of-two-relays-dies.md): cluster-1, player-1
- [Clients that pinned relays lost each one that restarted](bug-pinned-relays-lost-by-a-restart.md): cluster-2
- [One relay with a wrong clock or key turned clients away](bug-one-faulty-relay-turned-clients-away.md): cluster-3
- [A relay without a member list answered for the cluster](bug-a-relay-without-members-answered-for-the-cluster.md): cluster-4, recording-10
- [A viewer with a good token was denied after ten minutes asleep](bug-viewer-denied-after-sleep.md): player-2
- [After one of two relays was down, Chromium got no standby](bug-browser-without-standby-after-a-reboot.md): player-3
- ["The call has ended" covered a live picture](bug-ended-over-a-live-take.md): player-4
- [Voices fell behind without limit on a slow page](bug-voices-fell-behind-on-a-slow-page.md): player-5
- [A guide who muted everyone was thrown out](bug-guide-thrown-out-for-muting-everyone.md): player-6
- [With one of two relays down, a guide saw a dead camera as sending](bug-dead-camera-shown-as-sending.md): player-7
- [A viewer who waited for the camera was denied when its token expired](bug-token-expired-while-waiting.md): player-8
- [A viewer that the page restarted knew only the page's relay](bug-restarted-viewer-forgot-its-relays.md): player-9
- [An open page ignored a camera whose calendar was behind](bug-page-ignored-an-earlier-take.md): player-10
- [One bad value from the embedding page made the viewer panic for ever](bug-bad-value-panicked-the-viewer.md): player-11
- [The microphone stayed open out of a call](bug-microphone-stayed-open.md): player-12
- [Without a camera, a relay's failure silenced voices for over 800 ms](bug-voices-stopped-without-a-camera.md): player-13
- [A named viewer who waited for the camera was told that the call was full](bug-full-while-waiting.md): player-14
- [A hidden tab of Firefox turned to `connecting`](bug-hidden-firefox-said-connecting.md): player-15

### Freezes, voices and saving under load

- [Viewers who shared a link flooded it, and lost the base](bug-viewers-on-one-link-flooded-it.md): freeze-1, promises-4
- [After a short pause of the edge, two relays sent the same frames](bug-two-relays-sent-the-same-frames.md): freeze-2
- [A new relay resent a large frame that the viewer nearly had](bug-a-new-relay-resent-a-large-frame.md): freeze-3
- [A lost packet of the base waited for parity that was never sent](bug-a-lost-packet-waited-for-parity.md): freeze-4
- [A second copy and the recorders' messages took a thin uplink from the base](bug-a-thin-uplink-froze-every-viewer.md): freeze-5, promises-7
- [A recorder's copies pushed the base out of the network card](bug-a-recorders-copies-overflowed-the-card.md): freeze-6
- [A small home was promised more relays than it could feed](bug-a-small-home-was-promised-too-much.md): freeze-7
- [Tiles outside the view outshone the focus too often](bug-tiles-outside-the-view-outshine-the-focus.md): freeze-8, promises-8
- [Voices took a full relay's egress from the base](bug-voices-took-the-egress-from-the-base.md): promises-1
- [The camera stayed with a slow home](bug-the-camera-stayed-with-a-slow-home.md): promises-2
- [A late answer made frames look lost](bug-a-late-answer-made-frames-look-lost.md): promises-3
- [Voices took a thin link from the base](bug-voices-took-a-thin-link-from-the-base.md): promises-5
- [Small relays admitted more than they could carry through a failure](bug-small-relays-admitted-too-many.md): promises-6
- [Voices stopped for 600 ms when a home was cut off](bug-voices-stopped-at-a-partition.md): promises-9

### Cameras

- [A noisy picture overflowed the H.264 encoder's buffer](bug-noise-overflowed-the-encoders-buffer.md): ingest-1
- [One SRT packet stopped every call of an ingest](bug-one-srt-packet-stopped-every-call.md): ingest-2
- [A little drift put sound seconds late](bug-drift-put-sound-seconds-late.md): ingest-3
- [A camera could fill the ingest's memory while it was probed](bug-probing-kept-every-byte.md): ingest-4
- [A small stream made ffprobe or ffmpeg take gigabytes](bug-ffmpeg-had-no-memory-limit.md): ingest-5
- [A jump in timestamps froze the call](bug-a-jump-in-timestamps-froze-the-call.md): ingest-6
- [Sound was skipped with repeated pictures](bug-sound-was-skipped-with-repeated-pictures.md): ingest-7
- [A drain dropped what had arrived, and reported success](bug-a-drain-dropped-what-had-arrived.md): ingest-8
- [A new stream key's `--record` was ignored](bug-a-new-keys-record-flag-was-ignored.md): ingest-9
- [After a key was replaced, a call could not survive a relay's failure](bug-a-call-kept-a-dead-token.md): ingest-10
- [Absent sound gave no picture, and late sound was never heard](bug-late-or-absent-sound.md): ingest-11
- [A stream whose metadata was not stamped 0 was refused as having no H.264](bug-metadata-not-at-zero.md): ingest-12
- [SRT took 2 s to give a picture, and 10 s from between keyframes](bug-srt-was-slow-to-start.md): ingest-13
- [The first half second set the frame rate for good](bug-the-first-half-second-set-the-frame-rate.md): ingest-14
- [With every relay dead, the status said `live` and had no problem](bug-live-without-any-relay.md): ingest-15
- [Sound was over 50 ms ahead at 48 and 50 frames/s](bug-sound-led-at-50-frames.md): ingest-16
- [One lost packet failed an SRT connection](bug-srt-handshake-was-not-repeated.md): ingest-17
- [A long SRT latency lost frames on a clean link](bug-long-srt-latency-lost-frames.md): ingest-18
- [A hung ffprobe blocked its call and the drain for good](bug-a-hung-ffprobe-blocked-its-call.md): ingest-19
- [Ctrl-C on a waiting `publish` left ffmpeg holding the port](bug-publish-left-ffmpeg-behind.md): ingest-20
- [Two-byte datagrams kept SRT cameras out](bug-two-byte-datagrams-locked-srt.md): ingest-21
- [A narrowed call reserved and reported a width that it did not have](bug-cores-for-a-width-never-used.md): ingest-22
- [Sound that changed its format fell seconds behind](bug-sound-that-changed-format-fell-behind.md): ingest-23

### Found since the review

- [A `chown` was taken for a backup](bug-a-chown-was-taken-for-a-backup.md)
- [A backup passed for the relay's own disk](bug-a-backup-passed-for-the-relays-own-disk.md)
- [A bad value for `throttle` stopped the picture](bug-a-bad-throttle-stopped-the-picture.md)
- [A bundle of no voices was accepted](bug-a-bundle-of-no-voices-was-accepted.md)
- [A call's two clocks put a lock and an entry in the wrong order](bug-two-clocks-misordered-a-lock-and-an-entry.md)
- [A camera floods a shaper with a large bucket](bug-a-camera-floods-a-shaper-with-a-large-bucket.md)
- [A camera stayed slow for good after its ingest had been throttled](bug-a-camera-stayed-slow-after-a-throttled-ingest.md)
- [A camera that caught up was thrown out](bug-a-camera-that-caught-up-was-thrown-out.md)
- [A camera took a wide uplink for a thin one, and sent no tiles](bug-a-camera-takes-a-wide-uplink-for-a-thin-one.md)
- [A camera whose token was revoked said only that no relay answers](bug-a-revoked-camera-blamed-the-network.md)
- [A certificate's mended chain was not reloaded](bug-a-mended-chain-was-not-reloaded.md)
- [A clock that turned coarse put sound out of step](bug-a-clock-that-turned-coarse-put-sound-out-of-step.md)
- [A deleted take stayed in an archive](bug-deleted-take-stayed-in-an-archive.md)
- [A disk that had healed was slow to give its frames back](bug-a-healed-disk-was-slow-to-give-its-frames-back.md)
- [A distant stop overflowed frame numbers](bug-a-distant-stop-overflowed-frame-numbers.md)
- [A drain discarded a camera's last pictures, and reported success](bug-a-drain-discarded-a-cameras-last-pictures.md)
- [A drain gave up on a camera that was far ahead](bug-a-drain-gave-up-on-a-camera-far-ahead.md)
- [A drain that was cut short passed for an orderly one](bug-a-drain-that-was-cut-short-passed-for-an-orderly-one.md)
- [A false frame was fetched beside true copies](bug-a-false-frame-was-fetched-beside-true-copies.md)
- [A fast camera's bursts were thinned to one picture](bug-a-fast-cameras-bursts-were-thinned-to-one-picture.md)
- [A fast camera's thinning was counted as dropped](bug-a-fast-cameras-thinning-was-counted-as-dropped.md)
- [A fetch mixed copies that differ](bug-a-fetch-mixed-copies-that-differ.md)
- [A firewall made relays seem stopped](bug-a-firewall-made-relays-seem-stopped.md)
- [A flood of handshakes kept relays from linking](bug-a-flood-kept-relays-from-linking.md)
- [A forgotten home let a take be ended early](bug-a-forgotten-home-let-a-take-be-ended-early.md)
- [A frame rate that was a little too low dropped pictures for the whole take](bug-a-frame-rate-too-low-dropped-pictures.md)
- [A full archive could not delete a take that it kept apart](bug-a-full-archive-kept-a-take-that-was-apart.md)
- [A gaze storm raised a small call's egress by over a half](bug-a-storm-raised-a-small-calls-egress.md)
- [A guide was not told that a cut held up its decision](bug-a-guide-was-not-told-that-a-cut-held-up-its-decision.md)
- [A herd was held back by a declared base](bug-a-herd-was-held-back-by-a-declared-base.md)
- [A home that came back from isolation admitted newcomers to a locked call](bug-a-returning-home-admitted-past-the-lock.md)
- [A hung disk hung every read](bug-a-hung-disk-hung-every-read.md)
- [A hung disk kept a drain from ending](bug-a-hung-disk-kept-a-drain-from-ending.md)
- [A jump or a long loss put sound that came far behind out of step](bug-a-jump-put-lagging-sound-out-of-step.md)
- [A large cluster's archive gave a later take](bug-a-large-clusters-archive-gave-a-later-take.md)
- [A later camera reached the archive first](bug-a-later-camera-reached-the-archive-first.md)
- [A list that was edited while relays were stopped hid a take](bug-a-list-that-was-edited-while-relays-were-stopped-hid-a-take.md)
- [A listing came before etcd's stamps](bug-a-listing-came-before-etcds-stamps.md)
- [A listing was newer in its standing than in its takes](bug-a-listing-was-newer-in-its-standing-than-its-takes.md)
- [A lock was dropped while the player loaded](bug-a-lock-was-dropped-while-the-player-loaded.md)
- [A log that was put back alone passed for the relay's own](bug-a-log-that-was-put-back-alone-passed-for-the-relays-own.md)
- [A loss after a drain failed reads for good](bug-a-loss-after-a-drain-failed-reads-for-good.md)
- [A lost first sector hid a whole log](bug-a-lost-first-sector-hid-a-log.md)
- [A made-up take failed its call's reads](bug-a-made-up-take-failed-its-calls-reads.md)
- [A new clock made some relays forget a running call's lock and removals](bug-a-new-clock-made-relays-forget-a-removal.md)
- [A new home waited twice for the briefing of a dead relay](bug-a-new-home-waited-twice-for-a-briefing.md)
- [A new relay at a lost one's address slowed repair](bug-a-new-relay-at-an-old-address-slowed-repair.md)
- [A new take waited for a relay that had stopped](bug-a-new-take-waited-for-a-stopped-relay.md)
- [A new take was never saved beside a sick relay](bug-a-new-take-was-never-saved-beside-a-sick-relay.md)
- [A page dropped part of a slow camera's sound](bug-slow-cameras-sound-was-dropped.md)
- [A page stalled for 0.8 s after an ingest's drain](bug-a-page-stalled-after-an-ingests-drain.md)
- [A partial read gave a forged frame](bug-a-partial-read-gave-a-forged-frame.md)
- [A paused relay believed old heartbeats](bug-a-paused-relay-believed-old-heartbeats.md)
- [A paused relay held up every page of `serve`](bug-a-paused-relay-held-up-every-page.md)
- [A paused relay put a guide's old decisions over its newer ones](bug-a-paused-relay-replayed-old-decisions.md)
- [A presumed end passed for the take's while its homes were away](bug-a-presumed-end-passed-while-its-homes-were-away.md)
- [A reader went by an old member list](bug-a-reader-went-by-an-old-member-list.md)
- [A relay closed a folder that all users share](bug-a-relay-closed-a-shared-folder.md)
- [A relay that had been paused locked a later call of the same name](bug-a-paused-relay-locked-a-later-call.md)
- [A relay that had left could record again unseen](bug-a-relay-that-had-left-could-record-again-unseen.md)
- [A relay that was cut off fed a removed viewer](bug-a-cut-off-relay-fed-a-removed-viewer.md)
- [A relay that was cut off made a lapsed ticket pass the lock](bug-a-cut-off-relay-renewed-a-lapsed-ticket.md)
- [A relay that was cut off obeyed a removed guide](bug-a-cut-off-relay-obeyed-a-removed-guide.md)
- [A relay that was listed late never caught up](bug-a-relay-that-was-listed-late-never-caught-up.md)
- [A relay was "ready" before it had read its disk](bug-a-relay-was-ready-before-it-had-read-its-disk.md)
- [A relay whose calendar was ahead took no camera](bug-a-relay-that-was-ahead-took-no-camera.md)
- [A relay whose reads failed said "drained"](bug-a-relay-whose-reads-failed-said-drained.md)
- [A relay with a stopped thread said that it was ready](bug-ready-with-a-stopped-thread.md)
- [A removed home took a take's end with it](bug-a-removed-home-took-a-takes-end-with-it.md)
- [A removed relay recorded where no read looked](bug-a-removed-relay-recorded-where-no-read-looked.md)
- [A replaced home was not given its take's end](bug-a-replaced-home-was-not-given-its-takes-end.md)
- [A restarted local relay found its port taken](bug-a-restarted-local-relay-found-its-port-taken.md)
- [A restored relay caught up with an old member list](bug-a-restored-relay-caught-up-with-an-old-member-list.md)
- [A return to a call that was known to be locked was not judged again when a cut ended](bug-a-return-to-a-locked-call-was-not-judged-again.md)
- [A ruling was lost if the guide's connections both failed just after it](bug-ruling-died-with-its-relays.md)
- [A second camera made a running take seem over](bug-a-second-camera-made-a-running-take-over.md)
- [A shared policer left one viewer too little for a keyframe](bug-a-shared-policer-left-too-little-for-a-keyframe.md)
- [A short jump in one track put the sound out of step](bug-a-short-jump-put-sound-out-of-step.md)
- [A short take was never saved](bug-a-short-take-was-never-saved.md)
- [A slow clock cost pictures without a count](bug-a-slow-clock-cost-pictures-without-a-count.md)
- [A snapshot lifted a doubt before it was caught out](bug-a-snapshot-lifted-a-doubt-before-it-was-caught-out.md)
- [A snapshot passed for the relay's own disk](bug-a-snapshot-passed-for-the-relays-own-disk.md)
- [A snapshot without takes passed for a new disk](bug-a-snapshot-without-takes-passed-for-a-new-disk.md)
- [A speaker could put five times its share into bundles](bug-a-speaker-could-overfill-bundles.md)
- [A step back among held-up pictures put sound out of step](bug-a-step-back-among-held-up-pictures-put-sound-out-of-step.md)
- [A step back put late sound out of step](bug-a-step-back-put-late-sound-out-of-step.md)
- [A stream that grew to 8K ran out of memory](bug-a-stream-that-grew-ran-out-of-memory.md)
- [A switch in the settings file stopped the relay](bug-a-switch-in-the-file-stopped-the-relay.md)
- [A take that was begun in a short cut was missed](bug-a-take-begun-in-a-short-cut-was-missed.md)
- [A take that was set apart was never proven](bug-a-take-that-was-set-apart-was-never-proven.md)
- [A take was called deleted while an archive in doubt kept it](bug-deleted-while-an-archive-in-doubt-kept-it.md)
- [A take whose manifests were missing from the archive was left out in silence](bug-archived-take-without-manifests.md)
- [A take with damaged manifests could not be deleted](bug-a-take-with-damaged-manifests-could-not-be-deleted.md)
- [A third connection discarded the second](bug-a-third-connection-discarded-the-second.md)
- [A third copy was not made after overlapping cuts](bug-a-third-copy-was-not-made-after-overlapping-cuts.md)
- [A throttled home restarted the camera's patience](bug-a-throttled-home-restarted-the-cameras-patience.md)
- [A throttled ingest froze its viewers](bug-a-throttled-ingest-freezes-its-viewers.md)
- [A tick a little longer than a frame cost pictures](bug-a-tick-a-little-longer-than-a-frame-cost-pictures.md)
- [A ticket from a relay whose calendar was behind kept a camera from failing over](bug-a-slow-calendar-dated-tickets-early.md)
- [A ticket that was kept from an earlier visit passed the lock for ten minutes](bug-a-kept-ticket-passed-a-later-lock.md)
- [A viewer that had followed a lower take froze when the first camera came back](bug-returning-camera-was-ignored.md)
- [A viewer that waited for the camera never said that it was lost](bug-a-waiting-viewer-was-never-lost.md)
- [A witness answered before it had synced](bug-a-witness-answered-before-it-had-synced.md)
- [After a long sleep, a page said that its connection was lost when only the camera was](bug-lost-after-sleep-without-a-camera.md)
- [After eighty rulings no relay read the guide's ticket, nor the camera's](bug-eighty-rulings-made-tickets-unreadable.md)
- [An empty disk answered for a relay that was down](bug-an-empty-disk-answered-for-a-relay-that-was-down.md)
- [An empty home called frames lost](bug-an-empty-home-called-frames-lost.md)
- [An empty take passed for two lost disks](bug-an-empty-take-passed-for-two-lost-disks.md)
- [An export left out the only copy of a picture](bug-an-export-left-out-the-only-copy-of-a-picture.md)
- [An honest take lost its base to other calls](bug-an-honest-take-lost-its-base-to-other-calls.md)
- [An ingest's first call could be thrown out by every relay](bug-a-first-frame-had-a-negative-time.md)
- [An old entry on the roll was believed](bug-an-old-entry-on-the-roll-was-believed.md)
- [An upgrade on a full disk was taken for a backup](bug-an-upgrade-on-a-full-disk-was-taken-for-a-backup.md)
- [An upgraded home counted old disk changes again](bug-an-upgraded-home-counted-old-disk-changes-again.md)
- [Asking to move got a thief a ticket under the next key](bug-a-move-outlived-a-leaked-key.md)
- [Bytes sent by WebSocket were not charged to the egress](bug-websocket-bytes-were-not-charged.md)
- [Changing codecs kept an ingest busy](bug-changing-codecs-kept-an-ingest-busy.md)
- [Collected tickets displaced viewers who were watching](bug-collected-tickets-displaced-viewers.md)
- [Collected tickets took the room for a second failover, and of a viewer whose edge answered only relays](bug-collected-tickets-took-the-room-for-a-second-failover.md)
- [Drained relays took their recordings with them](bug-drained-relays-took-their-recordings-with-them.md)
- [During an upgrade, old relays refused the tickets of new ones](bug-old-relays-refused-new-tickets.md)
- [Expiry kept visits in silence](bug-expiry-kept-visits-in-silence.md)
- [Far viewers on twice the base froze when their edge paused](bug-far-viewers-on-twice-the-base-froze.md)
- [Far viewers on wide links had a thin link's delay](bug-far-viewers-on-wide-links-had-a-thin-links-delay.md)
- [Four voices did not fit beside the base on a thin link](bug-voices-do-not-fit-on-a-thin-link.md)
- [Half a minute's absence put a viewer out of a locked call](bug-an-absence-cost-a-place-in-a-locked-call.md)
- [Half of an office could not load the page](bug-half-of-an-office-could-not-load-the-page.md)
- [Homes that joined beyond a cut lost their disks unseen](bug-homes-that-joined-beyond-a-cut-lost-their-disks-unseen.md)
- [Jitter made a newcomer cut its share, and a lone viewer was told of a crowd](bug-jitter-made-a-newcomer-cut-its-share.md)
- [Jittery timestamps chopped the sound](bug-jittery-timestamps-chopped-the-sound.md)
- [Long chains kept a core busy](bug-long-chains-kept-a-core-busy.md)
- [Lost frames without a receipt were called never saved](bug-lost-frames-without-a-receipt-were-called-never-saved.md)
- [Made-up relays swamped the recorders](bug-made-up-relays-swamped-the-recorders.md)
- [Many addresses took every handshake](bug-many-addresses-took-every-handshake.md)
- [Messages kept a very thin uplink's buffer full](bug-messages-kept-a-very-thin-uplink-full.md)
- [Messages that were held up ended a camera's take](bug-held-up-messages-ended-a-cameras-take.md)
- [No relay could start while its archive's share gave errors](bug-failing-share-stopped-a-start.md)
- [Of two relays, the one whose link flapped kept becoming the ingest](bug-a-flapping-relay-kept-becoming-the-ingest.md)
- [Old frames got past the base's limit](bug-old-frames-passed-the-bases-limit.md)
- [On thin and crowded links the playout delay left no time for repairs](bug-the-delay-left-no-time-for-repairs.md)
- [On twice the base a first picture was shown with nothing behind it](bug-a-first-picture-had-nothing-behind-it.md)
- [One bad file in the archive put intact frames and takes out of reach](bug-one-bad-file-in-the-archive.md)
- [One bad unit made a recording impossible to export](bug-one-bad-unit-failed-an-export.md)
- [One call took the egress of all](bug-one-call-took-the-egress-of-all.md)
- [One call's snapshots stalled a shard](bug-snapshots-stalled-a-shard.md)
- [One old member list failed every read](bug-one-old-member-list-failed-every-read.md)
- [One shared timestamp gave a wrong rate](bug-one-shared-timestamp-gave-a-wrong-rate.md)
- [One stray timestamp put the sound out of step for good](bug-one-stray-timestamp-put-sound-out-of-step.md)
- [One survivor answered for four stopped relays](bug-one-survivor-answered-for-four.md)
- [One take could change the export of another](bug-a-take-could-change-the-export-of-another.md)
- [One ticket made a call too large to list anyone](bug-one-ticket-made-a-call-large.md)
- [One token could flood a recorder](bug-one-token-could-flood-a-recorder.md)
- [One unreadable disk kept takes from the archive](bug-one-unreadable-disk-kept-takes-from-the-archive.md)
- [Other users of the machine could read recordings](bug-recordings-readable-by-other-users.md)
- [Pictures that kept sharing their timestamps were dropped](bug-pictures-that-shared-timestamps-were-dropped.md)
- [Pictures that were stamped late put the next out of step](bug-late-pictures-put-the-next-out-of-step.md)
- [Pictures whose timestamps jitter were dropped](bug-odd-streams-lose-pictures.md)
- [Probes hid an edge that could not hear its viewer](bug-probes-hid-an-edge-that-could-not-hear.md)
- [Punctual pictures were skipped after a long wait](bug-punctual-pictures-were-skipped-after-a-long-wait.md)
- [RTMP set memory aside for sixteen long messages](bug-rtmp-set-memory-aside-for-sixteen-messages.md)
- [Random loss was taken for an overload](bug-random-loss-was-taken-for-an-overload.md)
- [Refilled homes vouched for a take's end](bug-refilled-homes-vouched-for-a-takes-end.md)
- [Relays added under used numbers passed for lost disks](bug-relays-added-under-used-numbers-passed-for-lost-disks.md)
- [Relays beyond a long cut were forgotten](bug-relays-beyond-a-long-cut-were-forgotten.md)
- [Relays dropped frames for an archive in their own machine's memory](bug-archive-in-memory.md)
- [Relays dropped frames for an archive that their own host served](bug-archive-on-a-relays-host.md)
- [Relays dropped frames for an object's name](bug-frames-were-dropped-for-a-name.md)
- [Relays that had stopped together took each other for draining](bug-relays-that-stopped-together-took-each-other-for-draining.md)
- [Relays that were lost together were forgotten](bug-relays-that-were-lost-together-were-forgotten.md)
- [Relays were trusted to remember archived takes](bug-relays-were-trusted-to-remember-archived-takes.md)
- [Restarts filled the disks](bug-restarts-filled-the-disks.md)
- [Rough uplinks freeze viewers](bug-rough-uplinks-freeze-viewers.md)
- [Saving paused for over 4 s in a crowded cluster](bug-saving-pauses-in-a-crowded-cluster.md)
- [Saving paused when a home failed in part](bug-saving-paused-when-a-home-failed-in-part.md)
- [Saving paused when a home of a camera on a swinging uplink lost what it sent](bug-saving-paused-at-a-lossy-home-of-a-swinging-uplink.md)
- [Saving paused when ingests were throttled in turn](bug-saving-paused-when-ingests-were-throttled-in-turn.md)
- [Saving pauses behind a full policer](bug-saving-pauses-behind-a-full-policer.md)
- [Slow clocks gave a take to another camera](bug-slow-clocks-gave-a-take-to-another-camera.md)
- [Sound far behind its picture was dropped in silence](bug-sound-far-behind-its-picture-was-dropped.md)
- [Speech after a reload passed for copies](bug-speech-after-a-reload-passed-for-copies.md)
- [Takes are read in the order of the camera's clock](bug-takes-were-read-in-the-order-of-the-cameras-clock.md)
- [The camera gave up frames too young](bug-the-camera-gave-up-frames-too-young.md)
- [The decoder lost pictures in silence](bug-the-decoder-lost-pictures-in-silence.md)
- [The end of a cut put out a viewer who had been in the call when it was locked](bug-the-end-of-a-cut-put-out-a-viewer-who-was-in-at-the-lock.md)
- [The end of a take gave up its unsaved frames after ten seconds](bug-the-end-of-a-take-gave-up-frames-after-ten-seconds.md)
- [The end of a take's sound stayed in the encoder](bug-the-end-of-a-takes-sound-stayed-in-the-encoder.md)
- [The end of late sound stayed in the encoder](bug-the-end-of-late-sound-stayed-in-the-encoder.md)
- [The first failed read called frames lost](bug-the-first-failed-read-called-frames-lost.md)
- [The guide's list lacked people for a moment after a change of relay](bug-list-lacked-people-after-a-failover.md)
- [The host's note could be another's](bug-the-hosts-note-could-be-anothers.md)
- [The judge missed a voice that never returned](bug-the-judge-missed-a-voice-that-never-returned.md)
- [The picture was slow to return after a viewer's or a camera's own outage](bug-the-picture-was-slow-to-return-after-an-outage.md)
- [The player outgrew 200 kB](bug-the-player-outgrew-200-kb.md)
- [The stamp files kept a deleted call's name](bug-the-stamp-files-kept-a-deleted-calls-name.md)
- [Tickets that came later displaced a viewer who was watching](bug-tickets-that-came-later-displaced-a-viewer.md)
- [Tickets that were collected took the room for a failover](bug-hoarded-tickets-took-the-room-for-a-failover.md)
- [Timestamps that stood still cost pictures and sound](bug-timestamps-that-stood-still-cost-pictures.md)
- [Two homes that were cut off together admitted newcomers to a locked call](bug-two-isolated-homes-admitted-past-the-lock.md)
- [Viewers of long chains stalled a shard](bug-viewers-of-long-chains-stalled-a-shard.md)
- [Viewers on one link took one another for downloads](bug-viewers-on-one-link-took-each-other-for-downloads.md)
- [Viewers on thin links kept a delay for large frames that their camera never makes](bug-thin-links-waited-for-frames-that-never-came.md)
- [Viewers stayed at a relay that loses half of what it sends, and froze or fell a second behind](bug-thin-links-freeze-at-a-lossy-relay.md)
- [Voices between slow or late frames were not recorded](bug-voices-between-slow-frames-were-not-recorded.md)
- [Voices stopped at a relay that a failover had filled](bug-voices-stopped-at-a-relay-that-a-failover-filled.md)
- [Voices stopped at a relay that lost half of what it sent](bug-voices-stop-at-a-lossy-relay.md)
- [Voices stopped while a relay's packets to its peers came in bursts](bug-voices-stopped-when-a-relay-stuttered.md)
- [Voices were left out on a jittery link that had room for them](bug-voices-were-left-out-on-a-jittery-link.md)
- [Wild jitter stretched time](bug-wild-jitter-stretched-time.md)
- [With too few decoders for the focus, tiles outside the view were the sharper](bug-few-decoders-left-the-outside-sharper.md)
- [Word of a crowded link was ignored where it mattered most](bug-word-of-a-crowd-was-ignored.md)
- [`delete` did not wait for an archive that relays do not rely on](bug-delete-did-not-wait-for-a-doubted-archive.md)
- [`export` believed any width that a take declared](bug-export-believed-any-width.md)
- [`serve` passed half a visit for the whole](bug-serve-passed-half-a-visit-for-the-whole.md)
- [`status` was clean before a replaced home knew the end](bug-status-was-clean-before-a-replaced-home-knew-the-end.md)
