# The archive passed a reopened take for whole

Reports: archive-16.

Relays ended a take whose camera was away, and archived that. The camera came back. With the relays then lost, `fetch --archive` gave 1,080 of 1,144 saved frames and exited 0.

No manifest was uploaded when an end ceased to hold. The test showed a second cause: while an older frame was still unsaved, frames were saved past the end and the take still counted as closed.

Now a frame saved past the end reopens a take, and every holder then uploads its manifest at once. For older archives, an object past the end that no manifest knows of reopens the take too.
Saving does not wait for the archive, so the manifest arrives about half a second and one write after the first frame is saved. If every relay is lost in between, or while the archive is down, the archive still shows the old end.
The archive is then the same, byte for byte, as if the camera had never come back. So an end that relays gave a take is now marked as `presumed_end`, and a read no longer believes it once the homes have lost the take.
From the archive alone, or through relays that have replaced both homes, the read fails and says that more may have been saved. An end that the camera gave is not marked.

**Cost:** a take whose camera died for good needs `--partial` once its homes are gone, although it is whole.

Ends that earlier releases presumed carry no mark, but nearly always a trace. They lie after the last frame that a home *held*, and a camera that vanishes leaves frames there that it had yet to call saved. A camera ends its own take only after its last frame is saved,
or given up. So an end beyond the last saved frame now counts as presumed, unless relays have noted it as the camera's, in `unsaved_end`. That costs old takes the same `--partial`, and also those whose cameras gave up their last frames.
A camera that had stopped sending, and had reported all saved before it vanished, leaves the manifest and the frames of one that ended there, so only failing every old take would catch it.
Its closed manifest is stored two minutes after the last frames, but that shows nothing once the archive has been down or copied.

What a read can know is *which release* archived a take. The release that marks presumed ends (06bdbae) is also the first whose takes name their camera. So for an archived take that names none, and whose end shows no trace,
`list`, `fetch`, `export` and `verify` say that relays may have ended it, and that more may have been saved. They still succeed, since nearly all such takes are whole, and nothing that exists tells the others from them.

The other ways were worse. Relays that refuse to save until the archive knows
would lose a live call's frames whenever it is down. If the camera began a new take, the archive would lack that one just as silently.

Tests: `an_end_that_an_earlier_release_may_have_presumed_for_an_idle_camera_is_marked_as_unsure`, `an_end_that_an_earlier_release_presumed_does_not_pass_for_the_cameras`, `an_end_that_a_camera_gave_after_frames_that_it_gave_up_is_believed`,
`the_archive_alone_does_not_pass_a_reopened_take_for_whole`, `an_archive_that_was_down_when_a_take_was_reopened_does_not_vouch_for_its_old_end` and
`new_relays_do_not_vouch_for_the_old_end_of_a_reopened_take_either` in `crates/recorder/tests/recording/doubt.rs`, and `objects_past_a_takes_end_reopen_it_unless_its_manifest_knows_of_them` in `crates/storage/src/recording/archive/tests.rs`.
