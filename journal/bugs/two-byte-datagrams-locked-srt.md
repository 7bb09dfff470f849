# Two-byte datagrams kept SRT cameras out

Reports: ingest-21.

**How it showed.** About 2,000 datagrams a second from forged addresses, with no key, stopped cameras from reconnecting.

**Cause.** Any datagram that began like a handshake took one of 256 places for 3 s.

**Fix.** Inductions are answered without state, with a keyed cookie and no more bytes than came. Only a conclusion with a good cookie takes a place, and only while its key is checked.

**Test.** `strangers_who_read_no_answer_take_no_place`, in `crates/ingest/src/srt/tests.rs`. At first it passed without the fix, since its caller came before the strangers.
