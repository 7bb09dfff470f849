# A keyframe is larger than its level of H.264 allows, which a hardware decoder may refuse

**Found by.** an independent test of the encoder against H.264 (review-1). It is open.

**How it showed.** A keyframe is larger than its level of H.264 allows, which a hardware decoder may refuse.

**What it takes.** A fixed camera films extremely fine detail.

**Cause.** The test read the code of a322ce73, and points to `crates/media/src/encode/mod.rs:297`, `web/src/decode/pool.ts:93`.

**Fix.** None has been tried.

**Test.** `known_issue_keyframes_exceed_their_level`, which is expected to fail.
