# A sender without media stayed for 30 s, and not 12

**Found by.** An independent test of WHIP (whip-5).

**How it showed.** A sender connected by WHIP and sent no media. Its call stayed `starting` for 30 s, with no `problem`.

**Cause.** Its checks of ICE counted as being heard.

**Fix.** A session that has had neither a picture nor sound 12 s after it connected ends, and says why. A pause later on is still kept alive by those checks.

**Test.** `a_sender_that_connects_and_sends_no_media_is_given_up_after_twelve_seconds`.
