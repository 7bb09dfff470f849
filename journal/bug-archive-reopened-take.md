# The archive passed a reopened take for whole

Reports: archive-16.

Relays ended a take whose camera was away, and archived that. The camera came back. With the relays then lost, `fetch --archive` gave 1,080 of 1,144 saved frames and exited 0.

No manifest was uploaded when an end ceased to hold. The test showed a second cause: while an older frame was still unsaved, frames were saved past the end and the take still counted as closed.

Now a frame saved past the end reopens a take, and every holder then uploads its manifest at once. For older archives, an object past the end that no manifest knows of reopens the take too.
Saving does not wait for the archive, so the manifest arrives about half a second and one write after the first frame is saved. If every relay is lost in between, or while the archive is down, the archive still shows the old end.
That remains a known issue. The archive is the same then as if the camera had never come back, so a reader cannot tell. Relays could refuse to save until the archive knows, which would lose a live call's frames
whenever it is down. Or every take that relays ended could count as incomplete for good. Having the camera begin a new take would not help: the archive would lack that take just as silently, as it lacks any that began while it was down.

Tests: `the_archive_alone_does_not_pass_a_reopened_take_for_whole` in `crates/recorder/tests/recording/doubt.rs`, and `objects_past_a_takes_end_reopen_it_unless_its_manifest_knows_of_them` in `crates/node/src/recording/archive/tests.rs`.
