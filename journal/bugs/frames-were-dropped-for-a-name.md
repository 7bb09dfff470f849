# Relays dropped frames for an object's name

Reports: none; found while attacking the fix of archive-1.

An object that had been cut short, damaged or replaced still counted as its frames, and all three replicas were dropped. So was a home's copy when the other home had uploaded a different frame of that number.

The check before a drop listed the archive, and read nothing.

Now each holder reads back every object that has frames which it is about to drop, decodes it as a reader would, and compares each frame with its own disk's. The take must have an intact manifest too. What is not found is uploaded again, beside the damaged object,
or over it if that has only one frame. After four damaged copies of a frame the relay keeps it and says so, since a store that spoils everything would otherwise be filled. Frames of another take in an object count as damage.

An intact frame that differs is not replaced, for nothing says which is true. The relay keeps its own, and leaves an empty `FIRST-END.differs` among the take's manifests, which fails reads even when every relay is gone.
It offers that frame again only every ten minutes, since each try downloads the object, and goes on with the rest meanwhile.

**Cost:** each holder downloads each object once, so three reads of all that is archived where there were none. Each check also gets the take's manifests, usually one or two, and reads the frames from the relay's disk.
Frames of a running take are dropped by whole stretches, or each object would be read four times, so a disk holds up to 4 s more. Damage that comes after the last holder's check is still the archive's own affair.

Tests: `the_check_before_a_drop_reads_the_objects` and the others in `crates/storage/src/recording/archive/check_tests.rs`; `each_holder_reads_each_stretch_back_once`;
`a_home_keeps_a_frame_that_the_archive_has_otherwise_and_reads_fail_even_once_it_is_gone`.
