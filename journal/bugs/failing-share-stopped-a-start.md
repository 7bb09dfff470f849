# No relay could start while its archive's share gave errors

Reports: none; found while trying to break the fix of archive-10.

With a FUSE mount whose server had died, a relay exited with "File exists". A share that hung was an outage, but one that failed at once was taken for a wrong setting.

Now the errors that a share or a failing disk gives (`EIO`, `ESTALE`, `ENOTCONN` and their like) mean that the archive is down, and the relay starts.

Test: `a_relay_starts_while_its_share_answers_with_errors`, in `crates/storage/src/recording/archive/bad_disk.rs`.
