# Bugs

One entry for each: how it showed, its cause, the fix and its test. The numbers are those of the review of commit caaae12.
What is still open is in the [known issues](../../docs/known-issues.md).

## Recording

- [A cut-off relay answered for the cluster](a-cut-off-relay-answered-for-the-cluster.md): recording-1
- [Another camera replaced a take's frames](another-camera-replaced-a-takes-frames.md): recording-2, access-1
- [A recording expired by its camera's date](recording-expired-by-the-cameras-date.md): recording-3, archive-5, archive-18
- [Recovery cut logs that it could not read](recovery-cut-logs-that-it-could-not-read.md): recording-4
- [Tombstones used up the takes](tombstones-used-up-the-takes.md): recording-5
- [One damaged take hung every command](one-damaged-take-hung-every-command.md): recording-6
- [A camera that sent no frames filled memory and disks](manifests-filled-memory-and-disks.md): recording-7
- [A hung disk counted as a replica](a-hung-disk-counted-as-a-replica.md): recording-8
- [A payload passed for a tombstone](a-payload-passed-for-a-tombstone.md): recording-9
- [An old disk answered before it had caught up](an-old-disk-answered-before-it-had-caught-up.md): recording-10
- [A passing read error was for ever](a-passing-read-error-was-for-ever.md): recording-11
- [One message spoiled a take that had ended](one-message-spoiled-an-ended-take.md): recording-12, access-5
- [A parked holder died unnoticed](a-parked-holder-died-unnoticed.md): recording-13
- [Frames were saved without their chains](frames-were-saved-without-their-chains.md): recording-14
- [A far parent was altered on disk](a-far-parent-was-altered-on-disk.md): recording-15
- [One refusal stopped every read](one-refusal-stopped-every-read.md): recording-16
- [`fetch` replaced a pipe and left a hidden file, and `list` refused a good token](small-faults-of-fetch-and-list.md): recording-17

## The archive and export

- [Relays dropped frames that were in one relay's private folder](archive-folder-not-shared.md): archive-1
- [Relays dropped frames for a folder on another relay's disk](archive-on-one-relays-disk.md): archive-2
- [Relays archived beneath a mount point](archive-unmounted.md): archive-3
- [An upload replaced frames that were in the archive](archive-objects-overwritten.md): archive-4
- [Another camera added to a take that only the archive knew](another-camera-added-to-an-archived-take.md): archive-4
- [Export dropped frames after a change of frame rate](export-dropped-frames.md): archive-6
- [`serve` deleted a recording that was still being made](serve-deleted-a-running-recording.md): archive-7
- [One upload could exhaust a relay's memory](upload-exhausted-memory.md): archive-8
- [Nothing could be deleted from a full archive, and no relay could start](full-archive.md): archive-9
- [A hung archive folder made every command wait for ever](hung-archive-folder.md): archive-10
- [A take without frames never ended](take-without-frames-never-ended.md): archive-11
- [An orderly stop left saved frames out of the archive](stop-left-frames-unarchived.md): archive-12
- [A deleted recording's MP4 could still be downloaded](mp4-outlived-its-recording.md): archive-13
- [A deletion left video in a half-written upload](deletion-left-unfinished-upload.md): archive-14
- [After a change of archive, recordings were listed as whole and could not be read](archive-changed.md): archive-15
- [The archive passed a reopened take for whole](archive-reopened-take.md): archive-16
- [One damaged manifest made a whole call unreadable](damaged-archive-manifest.md): archive-17
- [A call of many short takes could not be fetched from the archive](many-takes-out-of-reach.md): archive-19
- [An object that took over 30 s to upload never arrived](slow-upload-never-arrived.md): archive-21
- [Export said "Wrote" of a file that was not on disk](export-was-not-synced.md): archive-22, recording-17
- [Export cut a gap to 10 s, and said that it had not](export-cut-gaps-in-silence.md): archive-23

## Hostile peers

- [Two layouts under one take number killed a relay](two-layouts-under-one-take-number.md): relay-1
- [WebSocket pings had no limit](websocket-pings-had-no-limit.md): relay-2, relay-12
- [Strangers' messages froze a shard](strangers-messages-froze-a-shard.md): relay-3
- [One address held every handshake](one-address-held-every-handshake.md): relay-4
- [Path challenges amplified traffic](path-challenges-amplified-traffic.md): relay-5
- [A camera's catalog cut every link between relays](a-catalog-cut-every-link.md): relay-6
- [A take that was only declared filled the cluster](a-declared-take-filled-the-cluster.md): relay-7
- [Tiny fragments made a shard zero huge units](tiny-fragments-zeroed-huge-units.md): relay-8
- [Long chains stalled a shard](long-chains-stalled-a-shard.md): relay-9
- [Snapshots kept a call's video for ever](snapshots-pinned-video.md): relay-10
- [Tickets that were collected and then used at once froze another call](hoarded-tickets-froze-others.md): relay-11
- [One packet ended segmentation offload](one-packet-ended-offload.md): relay-13

## Access

- [Spare tickets got a viewer past the lock and a revocation](spare-tickets-pass-the-lock.md): access-2
- [A viewer could watch or talk without being on the guide's list](viewers-missing-from-the-guides-list.md): access-3
- [A removed viewer kept watching, and a removed guide was obeyed](removed-viewer-kept-watching.md): access-4
- [A camera's ticket outlived the revocation of its token, and its key](camera-ticket-outlived-its-token.md): access-6
- [A slip in a `revoked` line became a signing key](slip-in-key-file-became-a-key.md): access-7
- [`serve` never read its key file again](serve-ignored-its-key-file.md): access-8
- [An idle connection to a recorder outlived its token and its key](recorder-connection-outlived-its-token.md): access-9
- [A stream key bought the guide's rights](stream-key-made-a-guide.md): access-10
- [One viewer kept every newcomer out by asking to move](moves-kept-newcomers-out.md): access-11
- [One call's deletions stopped the recording of all](one-calls-deletions-stopped-all-recording.md): access-12
- [The lock and the removals were lost when relays or the camera restarted](lock-lost-in-restarts.md): access-13
- [A new ingest admitted newcomers to a locked call](new-ingest-ignored-the-lock.md): access-14
- [After a change of keys the owner's page gave dead links](dead-links-after-new-keys.md): access-15, archive-20
- [Replacing a key made a listener of the guide](new-key-demoted-the-guide.md): access-16
- [A newcomer that waited for the camera was admitted with a revoked token](waiting-outlived-revocation.md): access-17
- [A WebSocket viewer's token was in the log](token-in-the-trace-log.md): access-18
- [After 256 removals the first was forgotten, and muting did nothing](old-removals-forgotten.md): access-19

## Viewers and clusters

- [A viewer was thrown out when one of two relays died](viewer-thrown-out-when-one-of-two-relays-dies.md): cluster-1, player-1
- [Clients that pinned relays lost each one that restarted](pinned-relays-lost-by-a-restart.md): cluster-2
- [One relay with a wrong clock or key turned clients away](one-faulty-relay-turned-clients-away.md): cluster-3
- [A relay without a member list answered for the cluster](a-relay-without-members-answered-for-the-cluster.md): cluster-4, recording-10
- [A viewer with a good token was denied after ten minutes asleep](viewer-denied-after-sleep.md): player-2
- [After one of two relays was down, Chromium got no standby](browser-without-standby-after-a-reboot.md): player-3
- ["The call has ended" covered a live picture](ended-over-a-live-take.md): player-4
- [Voices fell behind without limit on a slow page](voices-fell-behind-on-a-slow-page.md): player-5
- [A guide who muted everyone was thrown out](guide-thrown-out-for-muting-everyone.md): player-6
- [With one of two relays down, a guide saw a dead camera as sending](dead-camera-shown-as-sending.md): player-7
- [A viewer who waited for the camera was denied when its token expired](token-expired-while-waiting.md): player-8
- [A viewer that the page restarted knew only the page's relay](restarted-viewer-forgot-its-relays.md): player-9
- [An open page ignored a camera whose calendar was behind](page-ignored-an-earlier-take.md): player-10
- [One bad value from the embedding page made the viewer panic for ever](bad-value-panicked-the-viewer.md): player-11
- [The microphone stayed open out of a call](microphone-stayed-open.md): player-12
- [Without a camera, a relay's failure silenced voices for over 800 ms](voices-stopped-without-a-camera.md): player-13
- [A named viewer who waited for the camera was told that the call was full](full-while-waiting.md): player-14
- [A hidden tab of Firefox turned to `connecting`](hidden-firefox-said-connecting.md): player-15

## Freezes, voices and saving under load

- [Viewers who shared a link flooded it, and lost the base](viewers-on-one-link-flooded-it.md): freeze-1, promises-4
- [After a short pause of the edge, two relays sent the same frames](two-relays-sent-the-same-frames.md): freeze-2
- [A new relay resent a large frame that the viewer nearly had](a-new-relay-resent-a-large-frame.md): freeze-3
- [A lost packet of the base waited for parity that was never sent](a-lost-packet-waited-for-parity.md): freeze-4
- [A second copy and the recorders' messages took a thin uplink from the base](a-thin-uplink-froze-every-viewer.md): freeze-5, promises-7
- [A recorder's copies pushed the base out of the network card](a-recorders-copies-overflowed-the-card.md): freeze-6
- [A small home was promised more relays than it could feed](a-small-home-was-promised-too-much.md): freeze-7
- [Tiles outside the view outshone the focus too often](tiles-outside-the-view-outshine-the-focus.md): freeze-8, promises-8
- [Voices took a full relay's egress from the base](voices-took-the-egress-from-the-base.md): promises-1
- [The camera stayed with a slow home](the-camera-stayed-with-a-slow-home.md): promises-2
- [A late answer made frames look lost](a-late-answer-made-frames-look-lost.md): promises-3
- [Voices took a thin link from the base](voices-took-a-thin-link-from-the-base.md): promises-5
- [Small relays admitted more than they could carry through a failure](small-relays-admitted-too-many.md): promises-6
- [Voices stopped for 600 ms when a home was cut off](voices-stopped-at-a-partition.md): promises-9

## Cameras

- [A noisy picture overflowed the H.264 encoder's buffer](noise-overflowed-the-encoders-buffer.md): ingest-1
- [One SRT packet stopped every call of an ingest](one-srt-packet-stopped-every-call.md): ingest-2
- [A little drift put sound seconds late](drift-put-sound-seconds-late.md): ingest-3
- [A camera could fill the ingest's memory while it was probed](probing-kept-every-byte.md): ingest-4
- [A small stream made ffprobe or ffmpeg take gigabytes](ffmpeg-had-no-memory-limit.md): ingest-5
- [A jump in timestamps froze the call](a-jump-in-timestamps-froze-the-call.md): ingest-6
- [Sound was skipped with repeated pictures](sound-was-skipped-with-repeated-pictures.md): ingest-7
- [A drain dropped what had arrived, and reported success](a-drain-dropped-what-had-arrived.md): ingest-8
- [A new stream key's `--record` was ignored](a-new-keys-record-flag-was-ignored.md): ingest-9
- [After a key was replaced, a call could not survive a relay's failure](a-call-kept-a-dead-token.md): ingest-10
- [Absent sound gave no picture, and late sound was never heard](late-or-absent-sound.md): ingest-11
- [A stream whose metadata was not stamped 0 was refused as having no H.264](metadata-not-at-zero.md): ingest-12
- [SRT took 2 s to give a picture, and 10 s from between keyframes](srt-was-slow-to-start.md): ingest-13
- [The first half second set the frame rate for good](the-first-half-second-set-the-frame-rate.md): ingest-14
- [With every relay dead, the status said `live` and had no problem](live-without-any-relay.md): ingest-15
- [Sound was over 50 ms ahead at 48 and 50 frames/s](sound-led-at-50-frames.md): ingest-16
- [One lost packet failed an SRT connection](srt-handshake-was-not-repeated.md): ingest-17
- [A long SRT latency lost frames on a clean link](long-srt-latency-lost-frames.md): ingest-18
- [A hung ffprobe blocked its call and the drain for good](a-hung-ffprobe-blocked-its-call.md): ingest-19
- [Ctrl-C on a waiting `publish` left ffmpeg holding the port](publish-left-ffmpeg-behind.md): ingest-20
- [Two-byte datagrams kept SRT cameras out](two-byte-datagrams-locked-srt.md): ingest-21
- [A narrowed call reserved and reported a width that it did not have](cores-for-a-width-never-used.md): ingest-22
- [Sound that changed its format fell seconds behind](sound-that-changed-format-fell-behind.md): ingest-23

## Found since the review

- [A `chown` was taken for a backup](a-chown-was-taken-for-a-backup.md)
- [A backup passed for the relay's own disk](a-backup-passed-for-the-relays-own-disk.md)
- [A bad value for `throttle` stopped the picture](a-bad-throttle-stopped-the-picture.md)
- [A bundle of no voices was accepted](a-bundle-of-no-voices-was-accepted.md)
- [A call's two clocks put a lock and an entry in the wrong order](two-clocks-misordered-a-lock-and-an-entry.md)
- [A camera floods a shaper with a large bucket](a-camera-floods-a-shaper-with-a-large-bucket.md)
- [A camera stayed slow for good after its ingest had been throttled](a-camera-stayed-slow-after-a-throttled-ingest.md)
- [A camera that caught up was thrown out](a-camera-that-caught-up-was-thrown-out.md)
- [A camera took a wide uplink for a thin one, and sent no tiles](a-camera-takes-a-wide-uplink-for-a-thin-one.md)
- [A camera whose token was revoked said only that no relay answers](a-revoked-camera-blamed-the-network.md)
- [A certificate's mended chain was not reloaded](a-mended-chain-was-not-reloaded.md)
- [A clock that turned coarse put sound out of step](a-clock-that-turned-coarse-put-sound-out-of-step.md)
- [A deleted take stayed in an archive](deleted-take-stayed-in-an-archive.md)
- [A disk that had healed was slow to give its frames back](a-healed-disk-was-slow-to-give-its-frames-back.md)
- [A distant stop overflowed frame numbers](a-distant-stop-overflowed-frame-numbers.md)
- [A drain discarded a camera's last pictures, and reported success](a-drain-discarded-a-cameras-last-pictures.md)
- [A drain gave up on a camera that was far ahead](a-drain-gave-up-on-a-camera-far-ahead.md)
- [A drain that was cut short passed for an orderly one](a-drain-that-was-cut-short-passed-for-an-orderly-one.md)
- [A false frame was fetched beside true copies](a-false-frame-was-fetched-beside-true-copies.md)
- [A fast camera's bursts were thinned to one picture](a-fast-cameras-bursts-were-thinned-to-one-picture.md)
- [A fast camera's thinning was counted as dropped](a-fast-cameras-thinning-was-counted-as-dropped.md)
- [A fetch mixed copies that differ](a-fetch-mixed-copies-that-differ.md)
- [A firewall made relays seem stopped](a-firewall-made-relays-seem-stopped.md)
- [A flood of handshakes kept relays from linking](a-flood-kept-relays-from-linking.md)
- [A forgotten home let a take be ended early](a-forgotten-home-let-a-take-be-ended-early.md)
- [A frame rate that was a little too low dropped pictures for the whole take](a-frame-rate-too-low-dropped-pictures.md)
- [A full archive could not delete a take that it kept apart](a-full-archive-kept-a-take-that-was-apart.md)
- [A gaze storm raised a small call's egress by over a half](a-storm-raised-a-small-calls-egress.md)
- [A guide was not told that a cut held up its decision](a-guide-was-not-told-that-a-cut-held-up-its-decision.md)
- [A herd was held back by a declared base](a-herd-was-held-back-by-a-declared-base.md)
- [A home that came back from isolation admitted newcomers to a locked call](a-returning-home-admitted-past-the-lock.md)
- [A hung disk hung every read](a-hung-disk-hung-every-read.md)
- [A hung disk kept a drain from ending](a-hung-disk-kept-a-drain-from-ending.md)
- [A jump or a long loss put sound that came far behind out of step](a-jump-put-lagging-sound-out-of-step.md)
- [A large cluster's archive gave a later take](a-large-clusters-archive-gave-a-later-take.md)
- [A later camera reached the archive first](a-later-camera-reached-the-archive-first.md)
- [A list that was edited while relays were stopped hid a take](a-list-that-was-edited-while-relays-were-stopped-hid-a-take.md)
- [A listing came before etcd's stamps](a-listing-came-before-etcds-stamps.md)
- [A listing was newer in its standing than in its takes](a-listing-was-newer-in-its-standing-than-its-takes.md)
- [A lock was dropped while the player loaded](a-lock-was-dropped-while-the-player-loaded.md)
- [A log that was put back alone passed for the relay's own](a-log-that-was-put-back-alone-passed-for-the-relays-own.md)
- [A loss after a drain failed reads for good](a-loss-after-a-drain-failed-reads-for-good.md)
- [A lost first sector hid a whole log](a-lost-first-sector-hid-a-log.md)
- [A made-up take failed its call's reads](a-made-up-take-failed-its-calls-reads.md)
- [A new clock made some relays forget a running call's lock and removals](a-new-clock-made-relays-forget-a-removal.md)
- [A new home waited twice for the briefing of a dead relay](a-new-home-waited-twice-for-a-briefing.md)
- [A new relay at a lost one's address slowed repair](a-new-relay-at-an-old-address-slowed-repair.md)
- [A new take waited for a relay that had stopped](a-new-take-waited-for-a-stopped-relay.md)
- [A new take was never saved beside a sick relay](a-new-take-was-never-saved-beside-a-sick-relay.md)
- [A page dropped part of a slow camera's sound](slow-cameras-sound-was-dropped.md)
- [A page stalled for 0.8 s after an ingest's drain](a-page-stalled-after-an-ingests-drain.md)
- [A partial read gave a forged frame](a-partial-read-gave-a-forged-frame.md)
- [A paused relay believed old heartbeats](a-paused-relay-believed-old-heartbeats.md)
- [A paused relay held up every page of `serve`](a-paused-relay-held-up-every-page.md)
- [A paused relay put a guide's old decisions over its newer ones](a-paused-relay-replayed-old-decisions.md)
- [A presumed end passed for the take's while its homes were away](a-presumed-end-passed-while-its-homes-were-away.md)
- [A read gave up on relays that were only slow](a-read-gave-up-on-slow-relays.md)
- [A reader went by an old member list](a-reader-went-by-an-old-member-list.md)
- [A relay closed a folder that all users share](a-relay-closed-a-shared-folder.md)
- [A relay that had been paused locked a later call of the same name](a-paused-relay-locked-a-later-call.md)
- [A relay that had left could record again unseen](a-relay-that-had-left-could-record-again-unseen.md)
- [A relay that was cut off fed a removed viewer](a-cut-off-relay-fed-a-removed-viewer.md)
- [A relay that was cut off made a lapsed ticket pass the lock](a-cut-off-relay-renewed-a-lapsed-ticket.md)
- [A relay that was cut off obeyed a removed guide](a-cut-off-relay-obeyed-a-removed-guide.md)
- [A relay that was listed late never caught up](a-relay-that-was-listed-late-never-caught-up.md)
- [A relay was "ready" before it had read its disk](a-relay-was-ready-before-it-had-read-its-disk.md)
- [A relay whose calendar was ahead took no camera](a-relay-that-was-ahead-took-no-camera.md)
- [A relay whose reads failed said "drained"](a-relay-whose-reads-failed-said-drained.md)
- [A relay with a stopped thread said that it was ready](ready-with-a-stopped-thread.md)
- [A removed home took a take's end with it](a-removed-home-took-a-takes-end-with-it.md)
- [A removed relay recorded where no read looked](a-removed-relay-recorded-where-no-read-looked.md)
- [A replaced home was not given its take's end](a-replaced-home-was-not-given-its-takes-end.md)
- [A restarted local relay found its port taken](a-restarted-local-relay-found-its-port-taken.md)
- [A restored relay caught up with an old member list](a-restored-relay-caught-up-with-an-old-member-list.md)
- [A return to a call that was known to be locked was not judged again when a cut ended](a-return-to-a-locked-call-was-not-judged-again.md)
- [A ruling was lost if the guide's connections both failed just after it](ruling-died-with-its-relays.md)
- [A second camera made a running take seem over](a-second-camera-made-a-running-take-over.md)
- [A shared policer left one viewer too little for a keyframe](a-shared-policer-left-too-little-for-a-keyframe.md)
- [A short jump in one track put the sound out of step](a-short-jump-put-sound-out-of-step.md)
- [A short take was never saved](a-short-take-was-never-saved.md)
- [A slow clock cost pictures without a count](a-slow-clock-cost-pictures-without-a-count.md)
- [A snapshot lifted a doubt before it was caught out](a-snapshot-lifted-a-doubt-before-it-was-caught-out.md)
- [A snapshot passed for the relay's own disk](a-snapshot-passed-for-the-relays-own-disk.md)
- [A snapshot without takes passed for a new disk](a-snapshot-without-takes-passed-for-a-new-disk.md)
- [A speaker could put five times its share into bundles](a-speaker-could-overfill-bundles.md)
- [A step back among held-up pictures put sound out of step](a-step-back-among-held-up-pictures-put-sound-out-of-step.md)
- [A step back put late sound out of step](a-step-back-put-late-sound-out-of-step.md)
- [A stream that grew to 8K ran out of memory](a-stream-that-grew-ran-out-of-memory.md)
- [A switch in the settings file stopped the relay](a-switch-in-the-file-stopped-the-relay.md)
- [A take that was begun in a short cut was missed](a-take-begun-in-a-short-cut-was-missed.md)
- [A take that was set apart was never proven](a-take-that-was-set-apart-was-never-proven.md)
- [A take was called deleted while an archive in doubt kept it](deleted-while-an-archive-in-doubt-kept-it.md)
- [A take whose manifests were missing from the archive was left out in silence](archived-take-without-manifests.md)
- [A take with damaged manifests could not be deleted](a-take-with-damaged-manifests-could-not-be-deleted.md)
- [A third connection discarded the second](a-third-connection-discarded-the-second.md)
- [A third copy was not made after overlapping cuts](a-third-copy-was-not-made-after-overlapping-cuts.md)
- [A throttled home restarted the camera's patience](a-throttled-home-restarted-the-cameras-patience.md)
- [A throttled ingest froze its viewers](a-throttled-ingest-freezes-its-viewers.md)
- [A tick a little longer than a frame cost pictures](a-tick-a-little-longer-than-a-frame-cost-pictures.md)
- [A ticket from a relay whose calendar was behind kept a camera from failing over](a-slow-calendar-dated-tickets-early.md)
- [A ticket that was kept from an earlier visit passed the lock for ten minutes](a-kept-ticket-passed-a-later-lock.md)
- [A viewer that had followed a lower take froze when the first camera came back](returning-camera-was-ignored.md)
- [A viewer that waited for the camera never said that it was lost](a-waiting-viewer-was-never-lost.md)
- [A witness answered before it had synced](a-witness-answered-before-it-had-synced.md)
- [After a long sleep, a page said that its connection was lost when only the camera was](lost-after-sleep-without-a-camera.md)
- [After eighty rulings no relay read the guide's ticket, nor the camera's](eighty-rulings-made-tickets-unreadable.md)
- [An 8K tiler jumped ahead for ever](an-8k-tiler-jumped-ahead-for-ever.md)
- [An empty disk answered for a relay that was down](an-empty-disk-answered-for-a-relay-that-was-down.md)
- [An empty home called frames lost](an-empty-home-called-frames-lost.md)
- [An empty take passed for two lost disks](an-empty-take-passed-for-two-lost-disks.md)
- [An export left out the only copy of a picture](an-export-left-out-the-only-copy-of-a-picture.md)
- [An export repeated a moved stream's pictures, and named a gap](an-export-repeated-a-moved-streams-pictures.md)
- [An honest take lost its base to other calls](an-honest-take-lost-its-base-to-other-calls.md)
- [An ingest's first call could be thrown out by every relay](a-first-frame-had-a-negative-time.md)
- [An old entry on the roll was believed](an-old-entry-on-the-roll-was-believed.md)
- [An upgrade on a full disk was taken for a backup](an-upgrade-on-a-full-disk-was-taken-for-a-backup.md)
- [An upgraded home counted old disk changes again](an-upgraded-home-counted-old-disk-changes-again.md)
- [Asking to move got a thief a ticket under the next key](a-move-outlived-a-leaked-key.md)
- [Bytes sent by WebSocket were not charged to the egress](websocket-bytes-were-not-charged.md)
- [Changing codecs kept an ingest busy](changing-codecs-kept-an-ingest-busy.md)
- [Collected tickets displaced viewers who were watching](collected-tickets-displaced-viewers.md)
- [Collected tickets took the room for a second failover, and of a viewer whose edge answered only relays](collected-tickets-took-the-room-for-a-second-failover.md)
- [Drained relays took their recordings with them](drained-relays-took-their-recordings-with-them.md)
- [During an upgrade, old relays refused the tickets of new ones](old-relays-refused-new-tickets.md)
- [Expiry kept visits in silence](expiry-kept-visits-in-silence.md)
- [Far viewers on twice the base froze when their edge paused](far-viewers-on-twice-the-base-froze.md)
- [Far viewers on wide links had a thin link's delay](far-viewers-on-wide-links-had-a-thin-links-delay.md)
- [Four voices did not fit beside the base on a thin link](voices-do-not-fit-on-a-thin-link.md)
- [Half a minute's absence put a viewer out of a locked call](an-absence-cost-a-place-in-a-locked-call.md)
- [Half of an office could not load the page](half-of-an-office-could-not-load-the-page.md)
- [Homes that joined beyond a cut lost their disks unseen](homes-that-joined-beyond-a-cut-lost-their-disks-unseen.md)
- [Jitter made a newcomer cut its share, and a lone viewer was told of a crowd](jitter-made-a-newcomer-cut-its-share.md)
- [Jittery timestamps chopped the sound](jittery-timestamps-chopped-the-sound.md)
- [Large pictures that came by SRT were cut in two](large-srt-pictures-were-cut.md)
- [Long chains kept a core busy](long-chains-kept-a-core-busy.md)
- [Lost frames without a receipt were called never saved](lost-frames-without-a-receipt-were-called-never-saved.md)
- [Made-up relays swamped the recorders](made-up-relays-swamped-the-recorders.md)
- [Many addresses took every handshake](many-addresses-took-every-handshake.md)
- [Messages kept a very thin uplink's buffer full](messages-kept-a-very-thin-uplink-full.md)
- [Messages that were held up ended a camera's take](held-up-messages-ended-a-cameras-take.md)
- [No relay could start while its archive's share gave errors](failing-share-stopped-a-start.md)
- [Of two relays, the one whose link flapped kept becoming the ingest](a-flapping-relay-kept-becoming-the-ingest.md)
- [Old frames got past the base's limit](old-frames-passed-the-bases-limit.md)
- [On thin and crowded links the playout delay left no time for repairs](the-delay-left-no-time-for-repairs.md)
- [On twice the base a first picture was shown with nothing behind it](a-first-picture-had-nothing-behind-it.md)
- [One bad file in the archive put intact frames and takes out of reach](one-bad-file-in-the-archive.md)
- [One bad unit made a recording impossible to export](one-bad-unit-failed-an-export.md)
- [One call took the egress of all](one-call-took-the-egress-of-all.md)
- [One call's snapshots stalled a shard](snapshots-stalled-a-shard.md)
- [One old member list failed every read](one-old-member-list-failed-every-read.md)
- [One shared timestamp gave a wrong rate](one-shared-timestamp-gave-a-wrong-rate.md)
- [One stray timestamp put the sound out of step for good](one-stray-timestamp-put-sound-out-of-step.md)
- [One survivor answered for four stopped relays](one-survivor-answered-for-four.md)
- [One take could change the export of another](a-take-could-change-the-export-of-another.md)
- [One ticket made a call too large to list anyone](one-ticket-made-a-call-large.md)
- [One token could flood a recorder](one-token-could-flood-a-recorder.md)
- [One unreadable disk kept takes from the archive](one-unreadable-disk-kept-takes-from-the-archive.md)
- [Other users of the machine could read recordings](recordings-readable-by-other-users.md)
- [Pictures that kept sharing their timestamps were dropped](pictures-that-shared-timestamps-were-dropped.md)
- [Pictures that were stamped late put the next out of step](late-pictures-put-the-next-out-of-step.md)
- [Pictures whose timestamps jitter were dropped](odd-streams-lose-pictures.md)
- [Probes hid an edge that could not hear its viewer](probes-hid-an-edge-that-could-not-hear.md)
- [Punctual pictures were skipped after a long wait](punctual-pictures-were-skipped-after-a-long-wait.md)
- [RTMP set memory aside for sixteen long messages](rtmp-set-memory-aside-for-sixteen-messages.md)
- [Random loss was taken for an overload](random-loss-was-taken-for-an-overload.md)
- [Refilled homes vouched for a take's end](refilled-homes-vouched-for-a-takes-end.md)
- [Relays added under used numbers passed for lost disks](relays-added-under-used-numbers-passed-for-lost-disks.md)
- [Relays beyond a long cut were forgotten](relays-beyond-a-long-cut-were-forgotten.md)
- [Relays dropped frames for an archive in their own machine's memory](archive-in-memory.md)
- [Relays dropped frames for an archive that their own host served](archive-on-a-relays-host.md)
- [Relays dropped frames for an object's name](frames-were-dropped-for-a-name.md)
- [Relays that had stopped together took each other for draining](relays-that-stopped-together-took-each-other-for-draining.md)
- [Relays that were lost together were forgotten](relays-that-were-lost-together-were-forgotten.md)
- [Relays were trusted to remember archived takes](relays-were-trusted-to-remember-archived-takes.md)
- [Restarts filled the disks](restarts-filled-the-disks.md)
- [Rough uplinks freeze viewers](rough-uplinks-freeze-viewers.md)
- [Saving paused for over 4 s in a crowded cluster](saving-pauses-in-a-crowded-cluster.md)
- [Saving paused when a home failed in part](saving-paused-when-a-home-failed-in-part.md)
- [Saving paused when a home of a camera on a swinging uplink lost what it sent](saving-paused-at-a-lossy-home-of-a-swinging-uplink.md)
- [Saving paused behind a recorder's stale report](saving-paused-behind-a-stale-report.md)
- [Saving paused when ingests were throttled in turn](saving-paused-when-ingests-were-throttled-in-turn.md)
- [Saving pauses behind a full policer](saving-pauses-behind-a-full-policer.md)
- [Slow clocks gave a take to another camera](slow-clocks-gave-a-take-to-another-camera.md)
- [Sound far behind its picture was dropped in silence](sound-far-behind-its-picture-was-dropped.md)
- [Speech after a reload passed for copies](speech-after-a-reload-passed-for-copies.md)
- [Takes are read in the order of the camera's clock](takes-were-read-in-the-order-of-the-cameras-clock.md)
- [The camera gave up frames too young](the-camera-gave-up-frames-too-young.md)
- [The decoder lost pictures in silence](the-decoder-lost-pictures-in-silence.md)
- [The end of a cut put out a viewer who had been in the call when it was locked](the-end-of-a-cut-put-out-a-viewer-who-was-in-at-the-lock.md)
- [The end of a take gave up its unsaved frames after ten seconds](the-end-of-a-take-gave-up-frames-after-ten-seconds.md)
- [The end of a take's sound stayed in the encoder](the-end-of-a-takes-sound-stayed-in-the-encoder.md)
- [The end of late sound stayed in the encoder](the-end-of-late-sound-stayed-in-the-encoder.md)
- [The first failed read called frames lost](the-first-failed-read-called-frames-lost.md)
- [The guide's list lacked people for a moment after a change of relay](list-lacked-people-after-a-failover.md)
- [The host's note could be another's](the-hosts-note-could-be-anothers.md)
- [The judge missed a voice that never returned](the-judge-missed-a-voice-that-never-returned.md)
- [The picture was slow to return after a viewer's or a camera's own outage](the-picture-was-slow-to-return-after-an-outage.md)
- [The player outgrew 200 kB](the-player-outgrew-200-kb.md)
- [The stamp files kept a deleted call's name](the-stamp-files-kept-a-deleted-calls-name.md)
- [Tickets that came later displaced a viewer who was watching](tickets-that-came-later-displaced-a-viewer.md)
- [Tickets that were collected took the room for a failover](hoarded-tickets-took-the-room-for-a-failover.md)
- [Timestamps that stood still cost pictures and sound](timestamps-that-stood-still-cost-pictures.md)
- [Two homes that were cut off together admitted newcomers to a locked call](two-isolated-homes-admitted-past-the-lock.md)
- [Viewers of long chains stalled a shard](viewers-of-long-chains-stalled-a-shard.md)
- [Viewers on one link took one another for downloads](viewers-on-one-link-took-each-other-for-downloads.md)
- [Viewers on thin links kept a delay for large frames that their camera never makes](thin-links-waited-for-frames-that-never-came.md)
- [Viewers stayed at a relay that loses half of what it sends, and froze or fell a second behind](thin-links-freeze-at-a-lossy-relay.md)
- [Voices between slow or late frames were not recorded](voices-between-slow-frames-were-not-recorded.md)
- [Voices piled up in an export after an ingest's pause](voices-piled-up-after-a-pause.md)
- [Voices stopped at a relay that a failover had filled](voices-stopped-at-a-relay-that-a-failover-filled.md)
- [Voices stopped at a relay that lost half of what it sent](voices-stop-at-a-lossy-relay.md)
- [Voices stopped while a relay's packets to its peers came in bursts](voices-stopped-when-a-relay-stuttered.md)
- [Voices were left out on a jittery link that had room for them](voices-were-left-out-on-a-jittery-link.md)
- [Wild jitter stretched time](wild-jitter-stretched-time.md)
- [With too few decoders for the focus, tiles outside the view were the sharper](few-decoders-left-the-outside-sharper.md)
- [Word of a crowded link was ignored where it mattered most](word-of-a-crowd-was-ignored.md)
- [`delete` did not wait for an archive that relays do not rely on](delete-did-not-wait-for-a-doubted-archive.md)
- [`export` believed any width that a take declared](export-believed-any-width.md)
- [`serve` passed half a visit for the whole](serve-passed-half-a-visit-for-the-whole.md)
- [`status` was clean before a replaced home knew the end](status-was-clean-before-a-replaced-home-knew-the-end.md)
