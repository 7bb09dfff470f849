# An object that took over 30 s to upload never arrived

Reports: archive-21.

On a slow link the same object was sent for ever, because the S3 client gave any request 30 s in all.

The client does not show an upload's progress. So an upload now gets 30 s and the time that it takes at 256 kbit/s, and that time doubles whenever it was not enough. A download goes on for as long as bytes keep coming.
The cost is that a relay notices a stalled upload later: after 16 minutes for 30 MB. The other holders take over after 5 s as before, and small requests still show within 40 s that the archive is down.

Test: `a_large_object_is_given_as_long_as_it_needs`, in `crates/storage/src/recording/archive/tests.rs`.
