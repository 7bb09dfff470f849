# A sender without media stays for 30 s, and not 12

**Found by.** an independent test of WHIP (whip-5). It is open.

**How it showed.** A sender without media stays for 30 s, and not 12.

**What it takes.** Its capture hangs.

**Cause.** The test read the code of a322ce73, and points to `whip/session.rs:121`, `feed/stream.rs:75`.

**Fix.** None has been tried.

**Test.** `known_issue_a_sender_without_media_stays_for_30_s`, which is expected to fail.
