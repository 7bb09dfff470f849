# A hung archive folder made every command wait for ever

Reports: archive-10.

With the folder hung as a hard NFS mount hangs, even `fetch --partial` of frames on three relays never ended, and nothing was logged. No request to a folder had a deadline.

Now every request has one: 10 s in a folder and 30 s in a bucket, and more for large objects. Opening a folder has 5 s. A call that is stuck keeps its thread, so no more than 128 are begun, and nothing waits for them at exit.

Tests: `every_request_to_a_store_that_hangs_ends` and `a_hung_folder_is_given_only_so_many_calls`, in `crates/storage/src/recording/archive/tests.rs`.

The kernel has the last word. On a hung FUSE mount that another process is already waiting for, a command reports its error, but a thread of it cannot be ended until the mount is released.
