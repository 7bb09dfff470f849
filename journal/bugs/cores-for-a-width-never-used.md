# A narrowed call reserved and reported a width that it did not have

Reports: ingest-22.

**How it showed.** After a reconnect it was published 1440 wide, and had the cores and the status of 1920.

**Cause.** The new connection was granted what had come free, but the take went on as it was.

**Fix.** When a take goes on, or a new connection fails, the take's own grant is put back.

**Test.** `a_narrowed_call_keeps_its_width_and_its_cores_when_its_camera_connects_again`, in `crates/cli/tests/cluster/cameras.rs`.
