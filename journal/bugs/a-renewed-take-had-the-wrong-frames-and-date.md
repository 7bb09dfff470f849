# A renewed take had the wrong frames and date

**Found by.** Leads of an independent test of the stored visits, and a review that followed them.

**How it showed.** After an expiry, a late spool saved 142 frames as a new visit, with the 21 that had expired. A visit after a deletion had the deleted one's `began_ms`. The review found that frames which two relays held unconfirmed at an expiry were neither saved again nor named.

**Cause.** A camera changed only its key. It kept a stale view of what was saved, and its take's age.

**Fix.** The tombstone says which frames have expired, and the camera owes exactly the others. It names those that it no longer has. Expired frames that later ones are predicted from must be stored again, but are neither listed nor played. A visit begins with its first saved frame, and a camera leaves a stall before that out of its age.

An independent test of that fix saw "4798 frames, 4797 saved": a frame had expired before its camera heard that it was saved. It now counts as saved, and listings no longer say that the expired frames never were.

**Test.** Those in `crates/recorder/tests/recording/visits/renewals.rs`.

**A regression.** The new date could rank a renewed take after the one that had overtaken it, and the export swapped them (fixes-44). It now directly follows its deleted self. The test is `a_renewed_take_stays_before_the_one_that_has_overtaken_it`.
