# A deletion left video in a half-written upload

Reports: archive-14.

A relay that was killed during an upload to a folder left `NAME#1`, with up to 4 s of video. The store's listing hides such files, so no deletion removed it.

Now a deletion reads the take's two directories itself, and so does any later listing that finds the tombstone.

Test: `a_deletion_removes_uploads_that_were_cut_short`, in `crates/storage/src/recording/archive/tests.rs`.
