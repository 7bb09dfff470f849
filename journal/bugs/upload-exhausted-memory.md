# One upload could exhaust a relay's memory

Reports: archive-8.

A camera that declared 480 frames/s and sent large frames made a relay take 1,355 MB. An upload read its whole stretch into memory, and the stretch was counted in frames at the declared rate.

Now an object ends with the frame that brings it to 32 MiB, and the rest follows in the next. Readers already took any bounds. With 16 uploads at once, they hold about 512 MiB.

Test: `an_upload_ends_with_the_frame_that_fills_an_object`, in `crates/storage/src/recording/archive/tests.rs`.
