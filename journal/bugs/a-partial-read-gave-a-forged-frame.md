# A partial read gave a forged frame

Reports: none; found in an independent check of [the fix for false frames](a-false-frame-was-fetched-beside-true-copies.md).

**How it showed.** After damage to a log without marks, `fetch --partial` and `export --partial` wrote frames that were *unconfirmed*, with a warning. One of those could be bytes from inside a payload, made up by a camera that had foreseen the damage.

**Cause.** `--partial` is asked for in order to do without frames, and it also meant taking frames on trust. A last copy with a lost sector always needs it.

**Fix.** A read hands on no unconfirmed frame unless another copy is the same. They are named, and count as out of reach. If an unconfirmed copy differs from a sure one, the sure one is kept.
Nothing can tell a true one from a forged one, and nearly all are true, so `--partial --unconfirmed` still gives them to whoever trusts the camera.

**Cost.** One more option. With `--partial` alone, the last copy of such a log gives only the frames before the damage: up to 32 MiB less.

**Test.** `a_frame_that_may_be_from_a_payload_is_fetched_only_by_whoever_asks_for_such_frames`.
