# A closed call waited for its lost camera

**Found by** an independent test of known bugs and suspicions (known-33).

**How it showed.** No `call.ended` followed a `close` if the camera had died and nobody watched.

**Cause.** Only a home's reading of a camera could end a run, and no relay had the call any more.

**Fix.** The keeper asks the call's record while it waits for a camera.

**Test.** `a_closed_call_does_not_wait_for_its_lost_camera`, in `crates/server/src/events/tests/storing.rs`.
