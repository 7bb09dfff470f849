# A deletion erases the next minute of a stream that waits for a tiler

**Found by.** An independent test of the connectors and cameras (lens-8). It is open.

**How it showed.** A recording was deleted at 25 s while its stream had no tiler. The new recording began at 86 s, and `dropped` was 0.

**Cause.** By reading, a front hears of a tombstone only from the tiler of a loan, and then erases all that it has. A stream without a tiler is lent once a minute.

**Fix.** None has been tried. The tiler's verdict would need the tombstone's date, so that the front erases only what came before it.

**Test.** None in `make test`.
