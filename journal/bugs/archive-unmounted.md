# Relays archived beneath a mount point

Reports: archive-3.

While the share was unmounted, uploads to the bare mount point succeeded, and relays dropped their frames. The next mount hid the only copy.

The folder was checked only at the start.

Now an archive has a random `identity`, which a relay reads before and after each upload and deletion, and after each listing. Without it the archive is down.
That costs two small reads for each upload. In a bucket it is written again every hour, so that a lifecycle rule does not remove it for its age.

Test: `nothing_is_stored_or_believed_beneath_a_mount_point`, in `crates/storage/src/recording/archive/tests.rs`.
