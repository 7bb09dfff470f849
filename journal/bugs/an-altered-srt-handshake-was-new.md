# An altered copy of an SRT handshake passed as new

**Found by.** An independent test of the fixes (fixes-33).

**How it showed.** An overheard handshake was sent again with one bit of its salt changed, and put the camera out.

**Cause.** A handshake was known by all 16 bytes of its salt. Only the last eight go into the key that proves the passphrase.

**Fix.** It is known by those eight.

**Test.** `an_overheard_handshake_with_an_altered_salt_admits_nobody`.
