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

## Found since 979a6056

- ["Safe" while a restarted relay had not come back](safe-while-a-drained-relay-is-down.md)
- ["Safe" with a zone down, after a region was renamed](safe-after-naming-a-region.md)
- [*Go back* left a viewer with no way back to the call](go-back-stranded-a-viewer.md)
- [*Go back* made another participant](go-back-made-another-participant.md)
- [*Go back* played talk from before the viewer came](go-back-played-earlier-talk.md)
- [A backlog filled the disks, and saving stopped for good](a-backlog-filled-the-disks.md)
- [A backlog in which the rate rose was thinned](a-backlog-was-thinned.md)
- [A backlog kept all newer frames out of the archive](backlog-held-up-the-archive.md)
- [A backlog lost sound that began within it](a-backlog-lost-its-sound.md)
- [A backlog made a reconnection a new take](a-backlog-made-a-reconnection-a-new-take.md)
- [A backlog that filled the spool was set aside](a-large-backlog-was-set-aside.md)
- [A backlog that was recorded after `end` became another recording](a-backlog-became-a-second-recording.md)
- [A backlog went to another cluster](backlog-went-to-another-cluster.md)
- [A backlog whose sound was far from its pictures could not be recorded](a-backlog-with-far-sound-had-no-pictures.md)
- [A bad block cost a whole segment](a-bad-block-cost-a-whole-segment.md)
- [A browser never said that it had left](a-browser-never-said-that-it-left.md)
- [A bucket with versions kept deleted recordings](a-versioned-bucket-kept-deleted-recordings.md)
- [A call had more viewers than its limit](a-call-had-more-viewers-than-its-limit.md)
- [A call that was ended lost up to its last 1.5 s](an-ended-call-lost-its-last-second.md)
- [A camera could not end a sealed take](a-camera-could-not-end-a-sealed-take.md)
- [A camera returned to a region that could not save](a-camera-returned-to-a-region-that-could-not-save.md)
- [A camera sent again only the frames of its last sixteen levels](camera-resent-only-sixteen-runs.md)
- [A camera that dialled just after an end was cut off](a-camera-after-an-end-was-cut-off.md)
- [A camera was offered only dead homes](camera-was-offered-only-dead-homes.md)
- [A camera whose clock was set back was refused if it began offline](a-set-back-camera-that-began-offline-was-refused.md)
- [A camera whose clock was set back was refused](a-set-back-camera-was-refused.md)
- [A camera with a fast clock outlasted a close](a-fast-clock-outlasted-a-close.md)
- [A camera without relays was called live](a-camera-without-relays-was-live.md)
- [A camera's own outage moved its call to another region](a-cameras-outage-moved-its-call.md)
- [A camera's thin link went unnoticed](a-thin-camera-link-went-unnoticed.md)
- [A change of colours outgrew its cores](a-change-of-colours-outgrew-its-cores.md)
- [A change to an old copy of the catalog undid revocations](old-catalog-undid-revocations.md)
- [A close and an opening crossed](a-close-and-an-opening-crossed.md)
- [A close during a cut ended a call twice](a-close-during-a-cut-ended-a-call-twice.md)
- [A closed call waited for its lost camera](a-closed-call-waited-for-its-lost-camera.md)
- [A cluster's own folders were set aside after a move](own-folders-were-set-aside.md)
- [A confirmed lock was never written](a-confirmed-lock-was-never-written.md)
- [A confirmed order was called pending](a-confirmed-order-was-called-pending.md)
- [A copy of an SRT handshake was admitted while the catalog was down or lost](an-srt-handshake-was-repeated-without-the-catalog.md)
- [A copy of etcd passed for the same one](copy-of-etcd-passed-for-the-same.md)
- [A crash misplaced the talk of a dropout](a-crash-misplaced-the-talk-of-a-dropout.md)
- [A cut between the homes let more in than `max_viewers`](a-cut-between-the-homes-exceeded-the-limit.md)
- [A cut between the two homes ended all tiles below the second](a-cut-between-homes-ended-tiles.md)
- [A dead connection put out the live camera](a-dead-connection-put-out-the-camera.md)
- [A dead decoder's backlog came after the rest of the call](a-dead-decoders-backlog-came-last.md)
- [A dead disk's takes were not copied anew](dead-disk-not-repaired.md)
- [A dead standby kept a relay waiting that had the picture](a-dead-standby-kept-a-ready-relay-waiting.md)
- [A declined viewer was told of a removal](a-declined-viewer-was-told-of-a-removal.md)
- [A deleted call went on](a-deleted-call-went-on.md)
- [A deleted recording's backlog was saved again](a-deleted-backlog-was-saved-again.md)
- [A deleted recording's speech and last picture came back](deleted-speech-came-back.md)
- [A deleted take returned once its tombstone was forgotten](forgotten-tombstones.md)
- [A deleted take stalled a rolling upgrade](a-deleted-take-stalled-an-upgrade.md)
- [A deletion did not hold](a-deletion-did-not-hold.md)
- [A deletion dropped the rest of a piped file](a-deletion-dropped-the-rest-of-a-piped-file.md)
- [A deletion erased a call whose name differed only in case](a-deletion-erased-a-call-of-another-case.md)
- [A deletion in mid-upgrade stopped all saving](a-deletion-in-mid-upgrade-stopped-all-saving.md)
- [A deletion left an empty recording](a-deletion-left-an-empty-recording.md)
- [A deletion stopped at the first take of a given-up archive](a-deletion-stopped-at-a-given-up-archive.md)
- [A deletion succeeded with its tombstone on one disk](a-deletion-succeeded-on-one-disk.md)
- [A drain could wait for ever](a-drain-could-wait-for-ever.md)
- [A drain cut off the camera of a call that a wrong clock had numbered](a-drain-cut-off-a-renumbered-call.md)
- [A drain ignored its spool](a-drain-ignored-its-spool.md)
- [A drain lost billed bytes](a-drain-lost-billed-bytes.md)
- [A drain lost early or late sound](a-drain-lost-early-or-late-sound.md)
- [A draining tiler gave its front up before the cut](a-draining-tiler-gave-up-its-front.md)
- [A dropped input erased its log](a-dropped-input-erased-its-log.md)
- [A failed input hid waiting frames](a-failed-input-hid-waiting-frames.md)
- [A failure just after a flood of cameras freezes a viewer or two](a-failure-after-a-flood-of-cameras-freezes-viewers.md)
- [A far region admitted nobody](far-region-admitted-nobody.md)
- [A few viewers froze in random trials](freezes-of-random-trials.md)
- [A file's first tracks were taken for its default ones](first-tracks-were-taken-for-the-default.md)
- [A folder's first start obeyed another cluster's tombstones](a-first-pass-obeyed-foreign-tombstones.md)
- [A forward step of every clock split calls and stays](a-clock-step-split-calls.md)
- [A front threw away what no tiler would take](a-front-threw-away-what-no-tiler-would-take.md)
- [A front with a slow clock swapped the halves of an export](a-slow-front-swapped-takes.md)
- [A full etcd hid cameras and spools](full-etcd-hid-cameras.md)
- [A full relay reported more room than egress](full-relay-reported-room.md)
- [A goodbye brought a stopped camera back](a-goodbye-brought-a-camera-back.md)
- [A guide opened what the owner had ended](a-guide-opened-what-the-owner-had-ended.md)
- [A half-written key file lifted its revocations](a-half-written-key-file-lifted-revocations.md)
- [A hung archive stopped replays that did not need it](a-hung-archive-stopped-other-replays.md)
- [A killed publish lost what it had read of a pipe](a-killed-publish-lost-its-pipe.md)
- [A larger take took the base from admitted viewers](larger-take-took-the-base.md)
- [A later close keeps an unchecked stream in the spool](a-close-keeps-an-unchecked-stream-waiting.md)
- [A later take's number named no recording](a-later-takes-number-named-no-recording.md)
- [A link that was copied from *Watch* could not be revoked](a-link-from-watch-could-not-be-revoked.md)
- [A link to a moment opened at another](a-link-to-a-moment-moved.md)
- [A lone relay with an empty disk listed nothing, and succeeded](a-lone-empty-relay-listed-nothing.md)
- [A long group lost its keyframe](a-long-group-lost-its-keyframe.md)
- [A lost tiler took with it all that it had not saved](a-lost-tiler-took-its-unsaved-frames.md)
- [A microphone stayed on into the next visit](a-microphone-stayed-on-into-the-next-visit.md)
- [A misspelt cluster was rebuilt](rebuild-of-a-misspelt-cluster.md)
- [A mistyped call was ended without a word](a-mistyped-call-was-ended-without-a-word.md)
- [A muted guide was heard](a-muted-guide-was-heard.md)
- [A new ACME directory on the same host was ignored](a-new-acme-directory-was-ignored.md)
- [A new call was born closed](a-new-call-was-born-closed.md)
- [A new ingest took a replaced key while the catalog was down](a-new-ingest-took-a-replaced-key.md)
- [A new token was one that had been revoked](a-new-token-was-one-that-had-been-revoked.md)
- [A newcomer saw what came before its admission](a-newcomer-saw-what-came-before-its-admission.md)
- [A node that was behind the catalog admitted what was withdrawn](a-node-that-was-behind-the-catalog-admitted-what-was-withdrawn.md)
- [A page of large calls was never read](large-page-of-calls-was-never-read.md)
- [A pause of all relays unlocked a call](a-pause-of-all-relays-unlocked-a-call.md)
- [A paused replay was called broken or full, or stayed black or soft](a-paused-replay-went-wrong.md)
- [A pipe is slow to catch up after a stall](a-pipe-is-slow-to-catch-up.md)
- [A pipe's deleted backlog returns](a-pipes-deleted-backlog-returns.md)
- [A pool needed the catalog to drain a tiler or to restart a front](a-pool-needed-the-catalog.md)
- [A read from an old copy of the catalog was short, and succeeded](old-catalog-gave-a-short-read.md)
- [A rebuild forgot remembered relays](rebuild-forgot-relays.md)
- [A rebuild passed for an import](a-rebuild-passed-for-an-import.md)
- [A rebuilt catalog lacked the owner's locks and ends](a-rebuilt-catalog-lacked-the-owners-locks-and-ends.md)
- [A recording was announced as empty](a-recording-was-announced-as-empty.md)
- [A recording's seconds count a repeat twice](seconds-count-a-repeat-twice.md)
- [A region without etcd hid its calls](region-without-etcd-hid-its-calls.md)
- [A region's cut split the stays of those who moved into it](a-cut-off-region-split-stays.md)
- [A region's last relay kept the only copy](a-regions-last-relay-kept-the-only-copy.md)
- [A relay panicked as it stopped](a-relay-panicked-as-it-stopped.md)
- [A relay that had just started listed too few participants](a-new-relay-listed-too-few-participants.md)
- [A relay that knew nothing opened a locked call](a-relay-that-knew-nothing-opened-a-locked-call.md)
- [A relay that was rolled back was said to count for an hour](a-rolled-back-relay-counted-for-an-hour.md)
- [A relay with a slow clock took expired tokens](a-slow-relay-took-expired-tokens.md)
- [A relay without a catalog was `starting` for ever](relay-without-a-catalog-was-starting.md)
- [A removed viewer's other tab came back](a-removed-viewers-other-tab-came-back.md)
- [A renewed certificate's old pin was handed out](old-pin-was-handed-out.md)
- [A renewed take had the wrong frames and date](a-renewed-take-had-the-wrong-frames-and-date.md)
- [A renumbered folder stopped all reads](renumbered-folder-stopped-reads.md)
- [A renumbered relay told of a loss that never was](renumbered-relay-told-of-a-loss.md)
- [A repeated file ended where its PIDs changed](a-repeated-file-ended-where-its-pids-changed.md)
- [A repeated file of MPEG-TS lost its first pictures in each later pass](a-repeated-file-lost-its-first-pictures.md)
- [A replaced link got into later visits](a-replaced-link-got-into-later-visits.md)
- [A replay did not say why it stood at its last frame](a-replay-did-not-say-why-it-stood.md)
- [A replay never played on a link thinner than its base](a-replay-never-played-on-a-thin-link.md)
- [A replay played sound late, and cut voices off](a-replay-played-voices-late.md)
- [A replay skipped saved frames](a-replay-skipped-saved-frames.md)
- [A replay that sought into a stall had no voices there](a-seek-into-a-stall-had-no-voices.md)
- [A replay waited for ever at a deleted take](a-replay-hung-at-a-deleted-take.md)
- [A restart brought a dead camera back](a-restart-brought-a-dead-camera-back.md)
- [A restarted ingest stayed a problem](a-restarted-ingest-stayed-a-problem.md)
- [A restore billed a call twice](a-restore-billed-a-call-twice.md)
- [A camera that had moved passed for lost](a-camera-that-moved-passed-for-lost.md)
- [A restore of etcd left a whole recording unended](a-restore-left-a-recording-spooled.md)
- [A restored catalog waited for a relay that had been given up](a-backup-awaited-a-removed-relay.md)
- [A restored folder billed a call twice](a-restored-folder-billed-twice.md)
- [A reused ingest joined two clusters](reused-ingest-joined-two-clusters.md)
- [A revoked share link was still listed](a-revoked-share-link-was-listed.md)
- [A revoked stream key went on in a pool](a-revoked-stream-key-went-on-in-a-pool.md)
- [A revoked viewer watched on](a-revoked-viewer-watched-on.md)
- [A rise of the rate cost an export a picture](a-rise-of-the-rate-cost-an-export-a-picture.md)
- [A scan gave records to takes without frames](scan-entered-empty-takes.md)
- [A second catalog hid takes](second-catalog-hid-takes.md)
- [A second log of a take was ignored](second-log-ignored.md)
- [A second tap let a second person in](a-second-tap-let-a-second-person-in.md)
- [A second try at an upgrade revived deleted calls](second-upgrade-revived-calls.md)
- [A server for one machine served the network](a-server-for-one-machine-served-the-network.md)
- [A share link read its call's title](a-share-link-read-its-calls-title.md)
- [A shared link was not listed](a-shared-link-was-not-listed.md)
- [A short pause made an ingest give a starting stream up](a-pause-gave-a-starting-stream-up.md)
- [A short repeated file of MPEG-TS gets out of step](a-short-repeated-file-is-out-of-step.md)
- [A silent bucket went unreported](a-silent-bucket-went-unreported.md)
- [A silent viewer was billed too long](a-silent-viewer-was-billed-too-long.md)
- [A slow camera with B-frames began out of order](a-slow-camera-began-out-of-order.md)
- [A slow clock gave a call earlier recordings](a-slow-clock-gave-a-call-earlier-recordings.md)
- [A slow wall clock shut a relay out of its cluster](a-slow-wall-clock-shut-a-relay-out.md)
- [A small relay froze its viewers just after their camera returned](a-small-relay-freezes-after-its-camera-returns.md)
- [Five faults behind the tests that tipped at any change](five-thin-margins.md)
- [A snapshot of a replay always failed](a-replay-had-no-snapshot.md)
- [A source's slow clock erased an imported recording](a-sources-slow-clock-erased-an-import.md)
- [A split of the relays left the second home's side without tiles](a-split-left-one-side-without-tiles.md)
- [A spool took its own cluster for another](a-spool-took-its-own-cluster-for-another.md)
- [A spooled take was read after its camera's next one](a-spooled-take-was-read-after-the-next.md)
- [A stale fallback left viewers dark](stale-fallback-left-viewers-dark.md)
- [A stopped publish went on recording](a-stopped-publish-went-on-recording.md)
- [A stopped relay, or a mirror, kept a lost archive counted](a-stopped-relay-kept-a-lost-archive-counted.md)
- [A stream key could not be withdrawn alone](a-stream-key-could-not-be-withdrawn.md)
- [A stream key worked after its expiry](a-stream-key-worked-after-its-expiry.md)
- [A take expired while new homes recorded it behind a cut](a-take-expired-at-new-homes-behind-a-cut.md)
- [A take stayed unended after `publish` had exited with status 3](an-unconfirmed-take-was-never-ended.md)
- [A take that had moved was judged by its first region](takes-were-judged-by-their-first-region.md)
- [A take that had outrun a backup never ended](a-take-that-outran-a-backup-never-ended.md)
- [A take that was deleted during a read was called lost](a-deleted-take-was-called-lost.md)
- [A ticket forgot removals](a-ticket-forgot-removals.md)
- [A tiler that woke put out its successor](a-tiler-that-woke-put-out-its-successor.md)
- [A tiler's pause cut off a camera with long groups of pictures](a-long-group-cut-a-camera-off.md)
- [A title could hold control characters](a-title-could-hold-control-characters.md)
- [A viewer that was sent across a cut never returned to its region](a-referred-viewer-never-returned.md)
- [A viewer was billed while serve was down](a-viewer-was-billed-while-serve-was-down.md)
- [A viewer who entered by a draining relay was placed in the camera's region](a-draining-entry-placed-viewers-far.md)
- [A visit after a deletion began in mid-chain](a-visit-after-a-deletion-began-in-mid-chain.md)
- [A visit that comes only from a spool has no event](a-spooled-visit-has-no-event.md)
- [A waiting ticket outlasted its run](a-waiting-ticket-outlasted-its-run.md)
- [A waiting viewer was called timed out](a-waiting-viewer-was-called-timed-out.md)
- [A whole input was said to break off](a-whole-input-was-said-to-break-off.md)
- [A withdrawn key put the rightful camera out](a-withdrawn-key-put-the-rightful-camera-out.md)
- [A woken relay made viewers join again](a-woken-relay-made-viewers-join-again.md)
- [A wrong clock was billed to viewers](a-wrong-clock-was-billed-to-viewers.md)
- [AAC without its sequence header was refused](aac-with-adts-was-refused.md)
- [Admission ignored memory](admission-ignored-memory.md)
- [After a camera's power cut, saved frames were named as lost](a-power-cut-named-saved-frames-as-lost.md)
- [After a long outage of the catalog, a read was short and succeeded](long-catalog-outage-shortened-a-take.md)
- [After a restore of etcd, relays called a running relay gone](a-restored-etcd-hid-a-member.md)
- [An MP4 could not be downloaded](an-mp4-could-not-be-had.md)
- [An MP4 lost its URL when its recording grew, and had no date](an-mp4-lost-its-url-and-had-no-date.md)
- [An SRT stream that sent its parameter sets once could not move](an-srt-stream-without-repeated-headers-could-not-move.md)
- [An altered copy of an SRT handshake passed as new](an-altered-srt-handshake-was-new.md)
- [An early guide was kept apart from the running take](an-early-guide-was-kept-apart-from-the-running-take.md)
- [An empty call was full while its homes were apart](an-empty-call-was-full-during-a-cut.md)
- [An end between two tilers splits a recording](an-end-between-tilers-splits-a-recording.md)
- [An end did not part two visits](an-end-did-not-part-two-visits.md)
- [An end dropped a stream that awaited its first tiler](an-end-dropped-a-stream-without-a-tiler.md)
- [An end missed a camera between two tilers](an-end-missed-a-camera-between-tilers.md)
- [An end was confirmed before it was kept](an-end-was-confirmed-before-it-was-kept.md)
- [An end was ignored after an idle day](an-end-was-ignored-after-an-idle-day.md)
- [An export dropped a picture at each move](a-move-dropped-a-picture.md)
- [An export left out pictures after a slow start](an-export-left-out-pictures-after-a-slow-start.md)
- [An export left out sound after a gap](an-export-left-out-sound-after-a-gap.md)
- [An export never said that it had failed](an-export-never-said-that-it-failed.md)
- [An export repeated pictures after a power cut](a-power-cut-repeated-pictures.md)
- [An export said that a gap was left out although it kept it](an-export-called-a-kept-gap-left-out.md)
- [An idle cluster kept old events](an-idle-cluster-kept-old-events.md)
- [An idle ingest kept stale pins](idle-ingest-kept-stale-pins.md)
- [An import brought another cluster's deletions, and then undid them](import-brought-deletions.md)
- [An import into a new catalog erased an archived take](an-import-into-a-new-catalog-erased-an-archived-take.md)
- [An import replaced the cluster's calls and members](import-replaced-calls.md)
- [An import revived a deleted recording](an-import-revived-a-deleted-recording.md)
- [An imported folder founded a cluster](an-import-founded-a-cluster.md)
- [An imported log that could not be read was not missed](unreadable-import-was-not-missed.md)
- [An imported log was read short](imported-log-read-short.md)
- [An ingest that waited for the calls still used a replaced key](a-waiting-ingest-used-a-replaced-key.md)
- [An ingest with a slow clock took expired stream keys](a-slow-ingest-took-expired-stream-keys.md)
- [An ingest's scan of its spool died unnoticed](spool-scanner-died-unnoticed.md)
- [An offline camera outlasted a close](an-offline-camera-outlasted-a-close.md)
- [An old end cut off a new ingest's camera](an-old-end-cut-off-a-new-ingests-camera.md)
- [An old lock came back after a day, despite the catalog](an-old-lock-came-back-after-a-day.md)
- [An old node's copy dropped the owner's lock](an-old-nodes-copy-dropped-the-lock.md)
- [An older RTMP sender was cut off after 4 h 39 min](an-older-sender-was-cut-off.md)
- [An opened call refused its camera](an-opened-call-refused-its-camera.md)
- [An opened call was still called ended](an-opened-call-was-still-called-ended.md)
- [An order was confirmed before anyone had it](an-order-was-confirmed-before-anyone-had-it.md)
- [An order was confirmed that the camera's region never heard](an-order-was-confirmed-without-the-cameras-region.md)
- [An outage of the catalog split a visit](an-outage-splits-a-visit.md)
- [An overheard SRT handshake worked at another ingest](an-overheard-handshake-worked-at-another-ingest.md)
- [An unended take was read short after the catalog was put back or lost](unended-takes-were-read-short.md)
- [An unfinished recording was called whole](an-unfinished-recording-was-called-whole.md)
- [An upgrade made a guide's close the owner's](upgrade-made-a-guides-close-the-owners.md)
- [An upgrade started and billed a call again](an-upgrade-billed-a-call-again.md)
- [Archived frames were logged as damaged](archived-frames-were-logged-as-damaged.md)
- [Asking a peer for changes dropped all other pins](asking-a-peer-dropped-all-pins.md)
- [Background work could die unnoticed](background-work-died-unnoticed.md)
- [Calls of one second were listed oldest first](calls-of-one-second-were-listed-oldest-first.md)
- [Copies that could not be read counted as copies](unreadable-copies-counted.md)
- [Deleted pictures came back from other copies of their stream](deleted-pictures-came-back-from-other-copies.md)
- [Deleting a call shut its owner out](deleting-a-call-shut-its-owner-out.md)
- [Deleting one take dropped the next one's footage](deleting-one-take-dropped-the-next.md)
- [Draining a tiler lost speech](a-drain-lost-speech.md)
- [Drains dropped frames that had once been uploaded](drains-dropped-frames-of-a-former-archive.md)
- [Dual-stack relays could not link](dual-stack-relays-could-not-link.md)
- [Ending a call erased a young take](ending-a-call-erased-a-young-take.md)
- [Failed syncs of a stream's log were not named](failed-syncs-of-a-log-were-not-named.md)
- [Faults of access that stay open](open-faults-of-access.md)
- [Foreign calls spread while etcd was down](foreign-calls-spread-in-an-outage.md)
- [Frames that had been archived and dropped filled the disk](archived-frames-filled-the-disk.md)
- [Frames were confirmed in one zone while two were up](confirmed-in-one-zone.md)
- [Frames without their chains were confirmed](frames-without-chains-were-confirmed.md)
- [Full disks admitted recorded calls](full-disks-admitted-recorded-calls.md)
- [Go back failed once the running recording had been deleted](go-back-failed-after-a-deletion.md)
- [Going back was billed short](going-back-was-billed-short.md)
- [Imported recordings never expired](imported-recordings-never-expired.md)
- [In a rolling upgrade, an old relay held up all events](an-old-relay-held-the-new-ledger.md)
- [Keyframes of over 2 MB were cut in MPEG-TS](keyframes-of-over-2-mb-were-cut.md)
- [Lasting states had only passing signs](lasting-states-had-only-passing-signs.md)
- [Late reports billed a call twice](late-reports-billed-a-call-twice.md)
- [Live MPEG-2 came out of order](live-mpeg-2-came-out-of-order.md)
- [New homes got the old chain before the missed frames](new-homes-got-the-old-chain-first.md)
- [New tokens were not valid yet](new-tokens-were-not-valid-yet.md)
- [Newcomers waited for a live camera in a region that was cut off](newcomers-waited-in-a-region-that-was-cut-off.md)
- [Nothing could be deleted from a full disk or bucket](nothing-could-be-deleted-when-full.md)
- [Nothing missed a take that the archive lost along with the catalog](a-retired-take-was-lost-in-silence.md)
- [Notices that an ordinary script set were ignored](early-notices-were-ignored.md)
- [Objects from before a bucket kept versions were only hidden](objects-from-before-versioning-were-only-hidden.md)
- [One call's loss ended a drain for all calls](one-loss-ended-a-drain-for-all-calls.md)
- [One close acted twice](one-close-acted-twice.md)
- [One customer's prefix covered another's](one-customers-prefix-covered-anothers.md)
- [One hung export held up all others](hung-export-held-up-all.md)
- [One relay held up the webhook](one-relay-held-up-the-webhook.md)
- [One relay that could not reach the archive failed reads](one-relay-without-the-archive-failed-reads.md)
- [One relay's crash failed every read](one-crash-failed-every-read.md)
- [One report or post stopped all later events](one-report-or-post-stopped-all-later-events.md)
- [One stray file in an archive folder failed listings and expiry](a-stray-file-failed-the-archive.md)
- [One wrong clock erased all events](one-wrong-clock-erased-all-events.md)
- [One wrong clock expired everything](one-wrong-clock-expired-everything.md)
- [One wrong clock misdates recordings and events](one-wrong-clock-misdates-recordings-and-events.md)
- [Part of an input was left out in silence](part-of-an-input-was-left-out-in-silence.md)
- [RTMP's aggregate messages were dropped](aggregate-messages-were-dropped.md)
- [RTSP with B-frames gave no picture](rtsp-with-b-frames-gave-no-picture.md)
- [Reads of running takes fail after a zone is lost during an outage of the catalog](an-outage-and-a-zone-failed-reads-of-running-takes.md)
- [Recordings were called safe while the archive was missing](a-missing-archive-was-called-safe.md)
- [Recordings were copied out of their region](copies-left-their-region.md)
- [Relays started on a bucket from which they could not delete](relays-started-without-the-right-to-delete.md)
- [Renewals stopped when the authority forgot the account](renewals-stopped-without-the-account.md)
- [Repair refilled a disk that could not be read, and a vanished one counted again](repair-refilled-an-unreadable-disk.md)
- [Repeated packets garbled a recording](repeated-packets-garbled-a-recording.md)
- [Replaced disks got no tombstones](replaced-disks-got-no-tombstones.md)
- [Retention erased a running recording](retention-erased-a-running-recording.md)
- [Retention erased what a cut-off region was recording](retention-erased-behind-a-cut.md)
- [Retention erased what was not its own](retention-erased-what-was-not-its-own.md)
- [Revocations filled the recordings' disk](calls-file-filled-the-disk.md)
- [Separate visits were erased as one](separate-visits-were-erased-as-one.md)
- [Share links outlived their revocation or their time](share-links-outlived-their-revocation-or-their-time.md)
- [Side data was counted as pictures](side-data-was-counted-as-pictures.md)
- [Slices in messages of their own were garbled](slices-of-their-own-were-garbled.md)
- [Small slips of the API](small-slips-of-the-api.md)
- [Snapshots failed in WebKitGTK](snapshots-failed-in-webkit.md)
- [Speech that was held up is lost](speech-that-was-held-up-is-lost.md)
- [Takes were read out of order](takes-were-out-of-order.md)
- [The OpenAPI document was not valid](the-openapi-document-was-not-valid.md)
- [The base showed beside the focus for over a tenth of the time](the-base-showed-beside-the-focus.md)
- [The gap after a crash was as long as the call](the-gap-after-a-crash-was-too-long.md)
- [The gaps of a camera without sound were not named](a-silent-cameras-gaps-were-not-named.md)
- [The judge missed a wiped relay's return](the-judge-missed-a-wiped-relays-return.md)
- [The judge took right refusals for wrong ones](the-judge-took-right-refusals-for-wrong.md)
- [The last good copy was dropped on another relay's receipt](last-copy-dropped-on-a-receipt.md)
- [The lock went while a viewer waited](the-lock-went-while-a-viewer-waited.md)
- [The mark said Recording while nothing recorded voices](the-mark-stayed-without-a-camera.md)
- [The next visit's guide played the closed visit](the-next-visits-guide-played-the-closed-visit.md)
- [The oldest of 17 waiting connections was dropped](a-seventeenth-connection-was-dropped.md)
- [The owner could not revoke](the-owner-could-not-revoke.md)
- [The owner's page made things twice, and asked vague questions](the-owners-page-made-things-twice.md)
- [The picture stands at a jump over a backlog](the-picture-stands-at-a-jump.md)
- [The rest of the player did not know of the replay's bar](the-replays-bar-was-unknown-to-the-page.md)
- [The sound before a file's first picture was dropped](a-files-first-sound-was-dropped.md)
- [The tally missed takes that had only been deleted](the-tally-missed-deleted-takes.md)
- [The units could stop for good](units-gave-up.md)
- [The windows of one named viewer put each other out](windows-of-one-viewer-put-each-other-out.md)
- [Those who knocked were not listed](those-who-knocked-were-not-listed.md)
- [Two backlogs had one number](two-backlogs-had-one-number.md)
- [Two drained relays keep an unended take from expiring](drained-relays-kept-a-take-from-expiring.md)
- [Two drains cut a camera off](two-drains-cut-a-camera-off.md)
- [Two homes exceeded the limit on viewers, or left newcomers waiting](two-homes-exceeded-the-limit.md)
- [Two locks at once dropped the seats of those who were away](two-locks-at-once-dropped-seats.md)
- [Two trials ended with a catalog that was not clean](a-trial-ended-unrepaired.md)
- [Two uses of a call had one end](two-uses-of-a-call-had-one-end.md)
- [Undelivered events went in silence](undelivered-events-went-in-silence.md)
- [Unreadable tombstones of 979a6056 failed reads](old-tombstones-had-no-records.md)
- [Usage and events were lost in silence](usage-and-events-were-lost-in-silence.md)
- [Voices are lost while no ingest runs](voices-are-lost-while-no-ingest-runs.md)
- [With a camera of an earlier release, a newcomer can go back too far](an-old-camera-lets-a-newcomer-go-back-too-far.md)
- [With an archive, saving never resumed after two minutes away](saving-never-resumed-with-an-archive.md)
- [With two copies, a drained relay held up a rebuild](drained-relay-held-up-a-rebuild.md)
- [`admit` did nothing while another region was down](admit-did-nothing-while-a-region-was-down.md)
- [`camera.returned` came for a camera that had stopped](a-stopped-camera-returned.md)
- [`expire` did not wait for spools](expire-did-not-wait-for-spools.md)
- [`keep_s` erased earlier takes that were placed late](keep-s-erased-takes-that-were-placed-late.md)
- [`keep_s` spared what had joined an earlier take](keep-s-spared-what-joined-an-earlier-take.md)
- [`list` called intact frames lost](list-called-intact-frames-lost.md)
- [`nohup` did not keep a server running](nohup-did-not-protect.md)
- [`publish` panicked when its terminal closed](publish-panicked-without-a-terminal.md)
- [`recording.finished` was short, missing or about another visit](recording-finished-was-wrong.md)
- [`serve` erased a folder that was not its own](serve-erased-a-folder-of-exports.md)
- [`serve` kept the certificate of its former authority](serve-kept-its-former-authoritys-certificate.md)
- [`serve` lost its rounds of retention to its relays](serve-lost-its-rounds-of-retention.md)
- [`status` said safe after the archive had lost frames](safe-after-the-archive-lost-frames.md)
- [`status` said safe with a dead member of etcd](safe-with-a-dead-member-of-etcd.md)
- [A hang-up dropped pictures that were not yet sent](a-hang-up-dropped-unsent-pictures.md)
- [An export ended with its last picture twice](an-export-ended-with-its-last-picture-twice.md)
- [A front's full disk went unnamed](a-fronts-full-disk-went-unnamed.md)
- [A feed never measured its link](a-feed-never-measured-its-link.md)

## Found in 0.5 and since

- [A cut-off take is imported as whole](a-cut-off-take-is-imported-as-whole.md): admin-1
- [A moved catalog forgot lost frames](a-moved-catalog-forgot-lost-frames.md): admin-2
- [A relay moves while others use the first catalog](a-relay-moves-while-others-use-the-first-catalog.md): admin-3
- [A fetch of a take dropped a note in silence](a-fetch-of-a-take-dropped-a-note.md): admin-4
- [An old backup taints the bills](an-old-backup-taints-the-bills.md): admin-6
- [A new note hid the loss of an old one](a-new-note-hid-a-loss-in-the-archive.md): admin-7
- [A new key strands a saved take in the spool](a-new-key-strands-a-saved-take-in-the-spool.md): admin-8
- [One call's revocations broke the API and the ingest for other calls](one-calls-revocations-broke-other-calls.md): bills-1
- [A paused relay made a call twice](a-paused-relay-made-a-call-twice.md): bills-2
- [The links of a deleted recording used up a call's shares](the-links-of-a-deleted-recording-used-up-shares.md): bills-5
- [A tour without a guide had no room](a-tour-without-a-guide-has-no-room.md): clients-1
- [A tour without a guide passed for a small call](a-tour-without-a-guide-passes-for-a-small-call.md): clients-2
- [Speech that a WebSocket had held up was dropped from the export](held-up-speech-by-websocket-is-not-exported.md): clients-3
- [A lost tiler took the talk of a camera's stall with it](a-lost-tiler-takes-the-talk-of-a-stall.md): clients-4
- [A tiler's crash in a stall put talk 11 s early, and on top of itself](a-tilers-crash-in-a-stall-puts-speech-on-top-of-itself.md): clients-5
- [After a takeover from a tiler that was cut off, voices were 2.1 s late](voices-are-two-seconds-late-after-a-takeover.md): clients-6
- [An outage turned a microphone off in silence](an-outage-turned-a-microphone-off-in-silence.md): clients-7
- [A tour's guide did not see raised hands](a-tours-guide-does-not-see-raised-hands.md): clients-8
- [A pool never named the faults of an SRT link](a-pool-never-names-an-srt-links-fault.md): clients-9
- [A paused relay had listeners hear speech again](a-paused-relay-repeats-speech.md): clients-10
- [A front's restart dropped saved talk from the export](a-fronts-restart-drops-talk-from-the-export.md): clients-11
- [A replaced link got in at a relay whose partition had just ended](a-replaced-link-got-in-after-a-partition.md): doors-1
- [A second lock showed a newcomer the locked time, and an unlocking hid it from those who were there](a-second-lock-showed-the-locked-time.md): doors-2, screens-22
- [A clock that had been outvoted prolonged every ticket](an-outvoted-clock-prolonged-tickets.md): doors-3
- [One wrong clock prevailed over two right ones](one-clock-prevailed-over-two.md): doors-4
- [The API answered before its relay had the time](the-api-answered-before-it-had-the-time.md): doors-5
- [A token that was revoked by its name went on publishing](a-revoked-name-went-on-publishing.md): doors-6
- [A guide whom the owner had muted was not told](a-muted-guide-was-not-told.md): doors-7
- [A second lock let in someone whom the first had put out](a-second-lock-let-a-knocker-in.md): doors-8
- [The owner's pending lock kept whoever came in after it](the-owners-pending-lock-kept-who-came-later.md): doors-9
- [An expired ticket excused a token that had just expired](an-expired-ticket-excused-an-expired-token.md): doors-11
- [The next visit's guide got the last pictures of an unrecorded visit](the-next-guide-got-the-last-visits-pictures.md): doors-13
- [Requests for seats went round between the homes for ever](requests-went-round-between-the-homes.md): edge-1, edge-2
- [A sleep erased a spooled visit](a-sleep-erased-a-spooled-visit.md): erase-1, erase-4
- [Deleted pictures returned after a pause](deleted-pictures-returned-after-a-pause.md): erase-2
- [A deleted recording's notes returned](a-deleted-recordings-notes-returned.md): erase-3
- [Deleting a call erased what had arrived](deleting-a-call-erased-what-had-arrived.md): feed-1
- [A stream went on across an end](a-stream-went-on-across-an-end.md): feed-2, feed-14
- [A tiler's drain cut off a silent camera](a-tilers-drain-cut-off-a-silent-camera.md): feed-3
- [An ended call recorded each dial](an-ended-call-recorded-each-dial.md): feed-4
- [A front dropped what its tiler never saved](a-front-dropped-what-a-tiler-never-saved.md): feed-5
- [A backlog waited at the tiler that reached no relay](a-backlog-waited-at-a-tiler-without-relays.md): feed-6
- [A backlog that was larger than a spool made its recording unreadable](a-large-backlog-made-a-recording-unreadable.md): feed-7
- [A tiler's decoder cut its camera off](a-tilers-decoder-cut-its-camera-off.md): feed-8, feed-10
- [A takeover lost sound that had no picture beside it](a-takeover-lost-sound-without-pictures.md): feed-9
- [A silent camera held up its front's drain](a-silent-camera-held-up-a-fronts-drain.md): feed-11
- [A backlog waited for a silent camera](a-backlog-waited-for-a-silent-camera.md): feed-12
- [A paused tiler swapped two connections in the export](a-paused-tiler-swapped-two-connections.md): leads-1
- [A lost tiler left a recording that was never whole](a-lost-tiler-left-a-recording-never-whole.md): leads-3
- [`whole` was said while a front had a backlog](whole-was-said-while-a-front-had-a-backlog.md): leads-4
- [A replay ended early in silence](a-replay-ended-early-in-silence.md): leads-5
- [A newcomer heard talk from before an unlocking](a-newcomer-heard-talk-that-relays-had-held.md): leads-6
- [A call's end erased the last second that a front had](an-end-erased-a-fronts-last-second.md): leads-10
- [A visit's page stopped saying that it may be short](a-page-stopped-saying-that-it-may-be-short.md): ledger-1
- [Usage is dropped if relays restart between two losses of the catalog](a-second-loss-drops-usage.md): ledger-3
- [Deleting a note erased another](deleting-a-note-erased-another.md): notes-1
- [A listing lacked the notes in the bucket](a-listing-lacked-the-notes-in-the-bucket.md): notes-2, notes-13, ops-2
- [A newcomer was sent notes of an earlier visit, and deleted ones](a-newcomer-was-sent-notes-that-it-may-not-read.md): notes-3
- [A token that can replay lost its seat's rights to notes](a-token-that-replays-lost-its-seats-notes.md): notes-4
- [A listener used up the guides' messages](a-listener-used-up-the-guides-messages.md): notes-5
- [A camera's clock dated notes](a-cameras-clock-dated-notes.md): notes-7, notes-9, notes-16
- [A message passed for a repeat of another](a-message-passed-for-a-repeat.md): notes-11
- [Steady changes in one call stalled the notes of all](steady-changes-stalled-all-notes.md): notes-14
- [A lock took notes away from those who were in](a-lock-took-notes-away.md): notes-15
- [An import dropped notes, or a later change](an-import-dropped-notes.md): ops-1, notes-12
- [An import joined two recordings, and never expired](an-import-joined-two-recordings.md): ops-4, ops-5, takes-9
- [An archive that was given up stopped the events](a-given-up-archive-stopped-events.md): ops-7
- [An old relay spoiled all bills](an-old-relay-spoiled-all-bills.md): ops-8
- [With certificates, a slow clock could not ask for the time](a-slow-clock-could-not-ask-for-the-time.md): ops-9
- [An added id renamed the folder of events](an-added-id-renamed-the-folder-of-events.md): ops-10, ops-3
- [`verify` passed over lost notes](verify-passed-over-lost-notes.md): ops-11
- [A quick upgrade found its catalog empty](a-quick-upgrade-found-its-catalog-empty.md): ops-12
- [A lost catalog billed a call twice](a-lost-catalog-billed-a-call-twice.md): ops-13
- [A late note swallowed `recording.finished`](a-late-note-swallowed-recording-finished.md): record-1
- [A visit's page left out late usage](a-visits-page-left-out-late-usage.md): record-2
- [A viewer who left was called timed out](a-viewer-who-left-was-called-timed-out.md): record-3
- [Two tabs doubled a viewer's minutes](two-tabs-doubled-a-viewers-minutes.md): record-4
- [No event was made while etcd was far](no-event-was-made-while-etcd-was-far.md): record-7
- [A power cut left a log that nothing could read or remove](a-power-cut-left-a-log-that-nothing-removed.md): regions-1
- [A power cut tore a hole in a backlog that was safe in the spool](a-power-cut-tore-a-hole-in-a-backlog.md): regions-2
- [A note "on the present moment" is pinned far in the past](a-note-on-the-present-is-pinned-to-the-past.md): regions-3
- [The participants of a far region were never listed](participants-of-a-far-region-were-never-listed.md): regions-4
- [A relay that was far from etcd never listed the events](a-far-relay-never-listed-the-events.md): regions-5
- [A note is kept in another region than its recording](a-note-is-kept-in-another-region-than-its-recording.md): regions-6
- [A voice was recorded on a page that showed no mark](a-voice-was-recorded-without-the-mark.md): screens-1
- [A revoked replay kept its notes](a-revoked-replay-kept-its-notes.md): screens-3
- [A search ended the owner's broadcast](a-search-ended-the-owners-broadcast.md): screens-4
- [A corrected note was saved twice, and a cancelled one once](a-corrected-note-was-saved-twice.md): screens-6
- [A draft ended with its player](a-draft-ended-with-its-player.md): screens-7
- [A transparent picture turned black](a-transparent-picture-turned-black.md): screens-10
- [A deleted recording had an empty report](a-deleted-recording-had-an-empty-report.md): screens-15
- [A guest could pass for the guide, and the guide for a guest](a-guest-could-pass-for-the-guide.md): screens-23
- [Relays with two dates shut each other out](relays-with-two-dates-shut-each-other-out.md): seats-1
- [One fast clock erased recordings](one-fast-clock-erased-recordings.md): seats-2, seats-3
- [The npm package could not be bundled](the-npm-package-could-not-be-bundled.md): site-1
- [A report's links could rewrite its notes, and outlasted every revocation](a-reports-links-could-rewrite-its-notes.md): site-2, site-7, screens-2
- [A guide's stay ended at a change of relay](a-guides-stay-ended-at-a-change-of-relay.md): site-3
- [A close did not end the wait for a bill](a-close-did-not-end-the-wait-for-a-bill.md): site-5
- [A new take emptied the notes](a-new-take-emptied-the-notes.md): site-6, screens-5
- [Each stall of etcd leaked a connection](each-stall-of-etcd-leaked-a-connection.md): site-11
- [WHIP lost a stream that ended while its first packets waited](whip-lost-a-very-short-stream.md): spools-1
- [WHIP never began a stream whose parameter sets came apart](whip-never-began-with-separate-parameter-sets.md): spools-2
- [A camera's own gap stopped every export of a live call](a-cameras-own-gap-stopped-exports.md): spools-3
- [`whole` was said while a front had a live call's start](whole-was-said-while-a-front-had-the-start.md): spools-5
- [Tilers without a decoder swallowed a backlog](tilers-without-a-decoder-swallowed-a-backlog.md): spools-6
- [A deletion erased a running recording](a-deletion-erased-a-running-recording.md): takes-1, takes-3, takes-8
- [Deleting one recording stopped the saving of every call](one-deletion-stopped-all-saving.md): takes-4
- [One damaged disk ended the confirmation of a running take](one-damaged-disk-ended-confirmation.md): takes-5
- [WHIP refused H.264 of level 6](whip-refused-level-6.md): whip-1
- [WHIP lost the pictures behind a lost packet at its end](whip-lost-its-last-pictures.md): whip-4
- [WHIP lost its first group of pictures to a late packet](whip-lost-its-first-pictures.md): whip-6
- [A refused offer showed an address in memory](a-refused-offer-showed-an-address.md): whip-9
- [A deletion erased what was filmed later](a-deletion-erased-what-was-filmed-later.md)
- [A standby was dismissed before its front had heard that it was warm](a-standby-was-dismissed-before-it-was-heard.md)
- [An exiting ingest left its spool's entry in the catalog](an-exiting-ingest-left-its-spools-entry.md)
- [Exported MP4s fill the relays' disks, and saving stops for up to a day](mp4s-stop-all-saving.md): bills-3
- [`recording.finished` does not come](no-finished-event-while-the-archive-is-down.md): bills-4
- [A call is billed a tenth of its time](a-slow-camera-is-not-billed.md): bills-6
- [A recorded visit says `record` false](a-recorded-visit-is-called-unrecorded.md): bills-7
- [A lock makes no `participants.refused`](a-lock-tells-no-refusal.md): bills-8
- [A visit's page blamed a viewer's link for the camera's stalls](a-cameras-stall-is-blamed-on-viewers.md): bills-9
- [New calls have no visits and no list of their own events](new-calls-have-no-pages-while-the-archive-is-down.md): bills-10
- [A visit's page blamed 50 single links for a freeze of everyone](a-crowds-freeze-is-blamed-on-single-links.md): bills-11
- [A visit has no page](a-long-visit-loses-its-page.md): bills-12
- [Tiles exceeded a small budget by up to a half](tiles-exceed-a-small-budget.md): doors-10
- [One named token held any number of replays and of waiting connections](named-token-holds-any-number-of-sessions.md): doors-12
- [The room's lists and messages came on top of a budget](the-room-is-not-counted-in-a-budget.md): doors-14
- [A call was full for half a minute after its viewers had left](viewers-who-leave-after-a-failover-keep-their-places.md): edge-3
- [Viewers freeze for up to 2.2 s, in every valid run on many machines](viewers-freeze-when-a-zone-fails-under-admitted-load.md): edge-4 (open)
- [A tiler's death narrowed its calls, although other tilers were idle](a-tilers-death-narrows-calls-beside-idle-tilers.md): feed-13
- [A vanished camera's recording did not end for six minutes](a-vanished-cameras-recording-does-not-end.md): leads-2
- [A guide's lock lapses, and strangers get in](a-jump-of-the-clocks-unlocks-a-call.md): leads-7
- [`GET /messages` lacks a confirmed message, and succeeds](a-split-hides-a-confirmed-message.md): leads-8
- [A crash loses what ffmpeg still holds: a few pictures, or a whole fragment of MP4](a-crash-loses-a-fragment-of-a-pipe.md): leads-9 (open)
- [Interlaced fields counted as lost pictures](fields-count-as-lost-pictures.md): leads-11
- [Messages are kept for two minutes, where ten are promised, and the list does not say so](messages-are-kept-for-two-minutes.md): notes-6
- [Every reader of a call's notes and recordings gets 503 for half a minute](reading-notes-shuts-readers-out.md): notes-8
- [The player and the report never get a call's notes](archived-notes-cannot-be-listed.md): notes-10
- [An import stops for good at a take that has a gap](an-import-stops-at-a-gap.md): ops-14
- [Each tab of one viewer had the whole budget](each-tab-has-the-whole-budget.md): record-5
- [The camera's connection was blamed for a missing standby](a-missing-standby-is-blamed-on-the-camera.md): record-6
- [A finished recording can never be read from the archive alone](a-retried-note-is-never-ended.md): record-8
- [`note.deleted` never comes](a-lost-catalog-loses-note-deleted.md): record-9
- [A keyframe was larger than its level of H.264 allows](keyframes-exceed-their-level.md): review-1
- [Macroblocks had more bits than H.264 allows](macroblocks-exceed-3200-bits.md): review-2
- [A call's own limit fired the alert that the cluster is full](a-calls-own-limit-fires-the-cluster-is-full.md): site-4
- [The player was sent uncompressed, 500 kB at every visit](the-player-is-sent-uncompressed-every-time.md): site-8
- [Ingests reach no relay, call themselves ready, and flood their logs](an-ingest-with-the-guides-ca-floods-its-log.md): site-9 (open)
- [An MP4 did not say that it was narrowed](an-mp4-hides-that-it-was-narrowed.md): site-10
- [Frames that two disks hold are never confirmed, so a replay lacks them, and `publish` blames the catalog](frames-of-a-zones-outage-are-never-confirmed.md): takes-2
- [A recording of over about 4,200 takes could not be played](a-recording-of-many-takes-cannot-be-played.md): takes-6
- [Expiry listed the whole call for each take](expiry-lists-the-whole-call-for-each-take.md): takes-7
- [ffmpeg 8.0 could not connect by WHIP](ffmpeg-8-0-cannot-connect-by-whip.md): whip-2
- [Two far Go live pages took the call from each other for ever](far-pages-take-the-call-from-each-other.md): whip-3
- [A sender without media stayed for 30 s, and not 12](a-sender-without-media-stays-for-30-s.md): whip-5
- [A cut of 3.4 s was named as a jump of the camera's clock by minutes](a-short-cut-is-named-as-a-jump-of-minutes.md): whip-7
- [*Go live* shifted colours](go-live-shifts-colours.md): whip-8
- [A crop at the left was ignored, and a 2:1 picture was refused](a-crop-at-the-left-is-ignored.md): whip-10
- [A viewer of the camera's own stream had only the base until the next keyframe](a-dialog-leaves-only-the-base.md): whip-11
- [GStreamer cannot connect by WHIP, and the call's `problem` names no cause](an-rsa-certificate-cannot-connect-by-whip.md): whip-12 (open)
- [Stills from a full spool displaced pictures that were saved](a-full-spools-stills-displaced-saved-pictures.md): feed-7
- [An ingest on the former catalog admitted replaced keys](an-ingest-on-the-former-catalog.md): ops-6
- [A WHIP stream's last pictures were lost without a count](whips-last-pictures-were-not-counted.md)
- [Talk was late after a tiler's crash in a camera's gap](talk-was-late-after-a-tilers-crash-in-a-gap.md): voices-1
- [Backups of every folder bill a call again](backups-of-every-folder-bill-a-call-again.md): moves-3 (open)
- [One relay on the wrong catalog stopped the cluster](one-relay-on-the-wrong-catalog-stopped-the-cluster.md): moves-1
- [Tests that failed now and then](tests-that-raced-with-their-relays.md)
- [A call's end and a viewer's departure waited without limit for a silent relay](a-calls-end-waited-without-limit.md): K44
- [A killed import left its take in the temporary folder](a-killed-import-left-its-take-in-tmp.md)
- [A live call refused a message as not live](a-live-call-refused-a-message-as-not-live.md): audit-1
- [The API refused a message while the camera changed homes](a-message-was-refused-at-a-change-of-homes.md)
- [A paused relay undid a lock with an old order](a-paused-relay-repeated-an-old-order.md): audit-3
- [A reconnection misdated all later frames of its take](a-reconnection-misdated-later-frames.md)
- [A camera that was stopped normally was a visit's finding](a-stopped-camera-was-a-finding.md): screens-16
- [A visit's events were out of order](a-visits-events-were-out-of-order.md): screens-20
- [A visit's page had a number for a viewer who was still watching](a-visits-page-lacked-a-typed-name.md): screens-18
- [A call's end was missed if the next camera began within a second](an-end-between-two-looks-was-missed.md)
- [An order overlooked a take whose witnesses had restarted](an-order-overlooked-a-take-after-its-witnesses-restarted.md)
- [Messages were lost when a call was empty for a while](messages-went-when-a-call-was-empty.md): audit-2
- [The wait for a camera after an opening was billed](the-wait-after-an-opening-was-billed.md): audit-4
- [The wait for a call that was opened again was blamed on its viewers](the-wait-for-a-reopened-call-was-blamed-on-viewers.md): screens-17
- [A burst of notes passed the limit, and stalled every call's notes](a-burst-of-notes-passed-the-limit.md): keep-5
- [A call that was opened in another region refused its next camera](a-call-opened-in-another-region-refused-its-camera.md): audit-7
- [A note that was being changed was left out of a fetch or a listing](a-note-that-was-being-changed-was-left-out.md)
- [A partial import stopped for good at one damaged frame](a-partial-import-stopped-at-one-damaged-frame.md): keep-7
- [A repeated import redated the first, which then expired](a-repeated-import-redated-the-first.md): keep-1
- [A `watch_link` of 0.5 outlived its revocation](an-old-watch-link-outlived-its-revocation.md): keep-4
- [Retention erased the beginning of a running import](retention-beheaded-a-running-import.md): keep-2
- [Two imports of one take were both kept within a rebuild](two-imports-within-a-rebuild.md)
- [A call stayed with a tiler that did nothing](a-call-stayed-with-a-tiler-that-did-nothing.md): K50
- [A call's card left things unsaid](a-calls-card-left-things-unsaid.md): screens-25
- [A tombstone that was copied in before the upgrade erased an early take](a-copied-tombstone-erased-an-early-take.md)
- [A frame that carries ancestors was sent for ever](a-frame-with-ancestors-was-sent-for-ever.md)
- [A front hung up on a camera although it could spool](a-front-hung-up-although-it-could-spool.md): K9
- [A front's power cut gave two takes one number](a-fronts-power-cut-gave-two-takes-one-number.md): audit-6
- [A very large call collapsed in its rush, and never came back](a-large-call-collapsed-in-its-rush.md)
- [A late relay took its own bursts for dropped, and sent more](a-late-relay-took-its-own-bursts-for-dropped.md)
- [A live camera was called `ended`](a-live-camera-was-called-ended.md): audit-5
- [A move within a zone left a viewer with both relays there](a-move-within-a-zone-cost-the-standby.md)
- [A note's pin took the toolbar's taps](a-pin-took-the-toolbars-taps.md): screens-35
- [A reload dropped a draft](a-reload-dropped-a-draft.md)
- [A standby that was named in an overload never got the base](a-standby-never-got-the-base.md)
- [A stream that returned to its tiler cut its camera off](a-stream-that-returned-cut-its-camera-off.md): watch-2
- [A take counted as short of a copy for good](a-take-counted-as-short-for-good.md)
- [A take without saved frames kept a recording from being whole](a-take-without-frames-kept-a-recording-from-being-whole.md): watch-3
- [A visit's report left out a note of its first second](a-visits-report-left-out-its-first-second.md): screens-14
- [Viewers froze when a zone failed under load that had been admitted](a-zone-failed-under-admitted-load.md): edge-4
- [A zone's return overloaded the other zones](a-zones-return-overloaded-the-others.md)
- [*Go back to it* went to another moment without a word](go-back-to-it-went-elsewhere.md): screens-24
- [Messages came out of sight with no badge](messages-came-out-of-sight.md): screens-28
- [Nothing led to a deleted call's visits](nothing-led-to-a-deleted-calls-visits.md): screens-34
- [*Search* found other calls than were meant](search-found-other-calls.md): screens-21
- [The guide's page did not show a note's spot](the-guide-saw-no-notes-spot.md): screens-27
- [A visit's page showed the guide as an unknown viewer who stayed no time](the-guide-was-an-unknown-viewer.md): screens-19
- [The camera's own stream showed what the camera had cropped](the-own-stream-showed-what-was-cropped.md): watch-1
- [On a phone, *Messages* hid hands, knocks and the end from the guide](the-panel-hid-the-guides-signs.md): screens-29
- [Frames that were never confirmed disordered an export](unconfirmed-frames-disordered-an-export.md): watch-4
- [A visit's page had no stays, although viewers had watched](a-visits-page-had-no-stays.md)
- [All parts of a backlog were dated at the loss of its tiler](a-backlogs-parts-had-one-date.md): lens-1
- [A call that started again was dated late](a-call-that-started-again-was-dated-late.md): census-5
- [A camera that had moved was blamed as lost](a-camera-that-had-moved-was-blamed-as-lost.md): gate-7
- [A camera that waited for a tiler was called `ended`](a-camera-without-a-tiler-was-called-ended.md): lens-3
- [A closed call was recorded while the catalog was out of reach](a-closed-call-was-recorded-during-an-outage.md): crack-3
- [A backlog was lost in a tiler's spool, although its front had it](a-damaged-spool-lost-a-backlog-that-its-front-had.md)
- [A dead connection kept waiting for a tiler that was back](a-dead-connection-kept-waiting-for-a-tiler.md): tear-4
- [The backlog of a dead decoder was not recorded while its call lasted](a-dead-decoders-backlog-waits-for-the-calls-end.md): lens-7
- [A deleted recording's lost input keeps the next one from being whole](a-deleted-recordings-loss-holds-up-the-next.md): again-1 (open)
- [A deletion erased the next minute of a stream that waited for a tiler](a-deletion-erases-the-next-minute-without-a-tiler.md): lens-8
- [A recording was `whole` although a drain had left some of it](a-drains-loss-left-the-recording-whole.md)
- [A finished recording waited for archived events](a-finished-recording-waited-for-archived-events.md)
- [A front without a tiler went on recording an ended call](a-front-without-a-tiler-recorded-an-ended-call.md): lens-5
- [A guide's note went to the next visit](a-guides-note-went-to-the-next-visit.md): gate-5
- [A move of the catalog lost usage](a-move-of-the-catalog-lost-usage.md): census-3
- [A note in flight was counted twice](a-note-in-flight-was-counted-twice.md)
- [The API did not count pictures that were lost at a front](a-pool-did-not-count-a-fronts-lost-pictures.md)
- [Sharing and downloading called a recording missing that was only in doubt](a-recording-in-doubt-was-called-missing.md)
- [A relay left out another cluster's notes](a-relay-left-out-another-clusters-notes.md)
- [A replay at speed 2 is silent on a slow page](a-replay-at-speed-2-is-silent-on-a-slow-page.md) (open)
- [The last viewer that a limit allows was told that the call is full](a-request-took-two-places.md)
- [A restarted camera hid a visit's notes](a-restarted-camera-hid-a-visits-notes.md): gate-2
- [A returning camera dropped frames that it had filmed after a deletion](a-returning-camera-dropped-later-frames.md)
- [A tiler that returned during a stall had the camera cut off](a-returning-tiler-cut-off-a-stalled-camera.md): lens-2
- [A running visit was called unrecorded](a-running-visit-was-called-unrecorded.md)
- [A second frame of one call erased a draft](a-second-frame-erased-a-draft.md): gate-4
- [A short take returned at each new home](a-short-take-returned-at-each-new-home.md): census-4
- [A silent camera holds the drain of an ingest that has never reached the cluster](a-silent-camera-holds-an-unchecked-drain.md): again-3 (open)
- [A slow relay's ticket is refused in quick succession](a-slow-relays-ticket-is-refused-in-quick-succession.md) (open)
- [A relay that had missed an opening had the start of a visit erased](a-stale-relay-erased-the-start-of-a-visit.md)
- [A stall without a tiler misdated what the camera held back](a-stall-without-a-tiler-misdated-frames.md): tear-3
- [A steady lag hid every freeze](a-steady-lag-hid-every-freeze.md)
- [A clean stop of `publish` dropped the pictures of a pipe that waited for their sound](a-stop-drops-pictures-that-wait-for-sound.md): lens-4
- [A live take without frames held up the saving of earlier ones](a-take-without-frames-held-up-earlier-ones.md)
- [A tiler's death in a stall misdates what the camera held back](a-tilers-death-in-a-stall-misdates-frames.md): lens-9 (open)
- [A viewer who had gone back passed for live](a-viewer-who-had-gone-back-passed-for-live.md)
- [A viewer who was told first was on no page](a-viewer-who-was-told-first-was-on-no-page.md): gate-6
- [A stream that had waited for a tiler put out a newer camera](a-waiting-stream-put-out-a-newer-camera.md): lens-6
- [A lock from beyond a partition put out everyone who was in the call](a-witness-locked-everyone-out.md)
- [After a restart of the relays, whoever had just written could not write for a minute](a-writer-was-silenced-after-a-restart.md): census-1
- [An import expired by a camera's clock that was behind](an-import-expired-by-a-slow-cameras-clock.md)
- [An older take hid the loss of one in the archive](an-older-take-hid-a-loss-in-the-archive.md)
- [An unchecked stream was saved past its call's end](an-unchecked-stream-was-saved-past-its-calls-end.md): tear-1
- [An upgrade with a move of the catalog lost `note.deleted`](an-upgrade-with-a-move-lost-a-notes-deletion.md): census-6
- [Events were lost in silence with two disks and the catalog](events-went-in-silence-with-two-disks.md) (open)
- [Frames were confirmed during a deletion, and then erased](frames-were-confirmed-during-a-deletion.md)
- [*Go back* showed a viewer the seconds for which it had been removed](go-back-showed-a-short-removal.md)
- [Newcomers were sent a deleted note](newcomers-were-sent-a-deleted-note.md)
- [News of a note was dropped on one relay's word](news-of-a-note-was-dropped-on-one-relays-word.md)
- [One relay confirmed a message](one-relay-confirmed-a-message.md)
- [Relays that joined unseen saved takes that no read listed](relays-that-joined-unseen-saved-unlisted-takes.md): K25
- [Relays that had been given up returned to the member list at a restart](removed-relays-returned-at-a-restart.md): census-2
- [*Search* missed a word after an apostrophe](search-missed-a-word-after-an-apostrophe.md): gate-3
- [`serve` did not start just after a command on its catalog](serve-did-not-start-after-a-catalog-command.md)
- [The API listed the last run's messages](the-api-listed-the-last-runs-messages.md): gate-1
- [The slower of two relays took expired tokens](the-slower-of-two-clocks-took-expired-tokens.md)
- [Two catalogs in use gave short reads](two-catalogs-gave-short-reads.md)
- [Cameras that wait for their round are told that no relay answers](waiting-cameras-are-told-that-no-relay-answers.md): again-2 (open)
- [A gap after a tiler's loss misdates what follows](a-gap-after-a-tilers-loss-misdates-frames.md): again-4 (open)
- [A closed call could not be opened again](a-closed-call-could-not-be-opened.md) (open)
- [A new run's viewer was told of before the last run's end](a-join-came-before-the-last-runs-end.md) (open)
- [A note had no event after two power cuts](a-note-had-no-event-after-power-cuts.md) (open)
