# A deleted recording's backlog was saved again

**Found by.** An independent test of the clients (clients-21).

**How it showed.** A camera delivered 30 s at once and left. A second later the recording was deleted. Most of those seconds then became a new recording.

**Cause.** A camera that has not finished goes on in a new visit after a deletion, and an encoder with a backlog has not finished.

**Fix.** The encoder notes with each picture how far its stream has arrived. After a deletion it leaves out the pictures up to there, or all of them if its take has been overtaken, and the log lets them go.

The first fix went by what had arrived when the camera *heard* of the deletion. An ingest that had been off the network then dropped 287 later pictures, most of them unnamed (fixes-40). It now goes by the note of the newest saved frame, since the catalog confirms none after a deletion. That needs no clock. A backlog that came later is kept, even if it is older than the deletion.

**Test.** `a_backlog_that_may_have_arrived_after_a_deletion_is_kept`, `a_backlog_goes_with_its_deleted_recording`.

**Cost.** Viewers do not see those pictures either. So a delay of under a second is left alone, and the new visit can begin that much before the deletion.

**Left over.** One run of four kept two pictures. One was probably judged before the deletion was heard of and encoded after it, so both now go by one answer. The other was the stream's last, perhaps in a take that overtook this one afterwards. [A later fix](deleted-pictures-came-back-from-other-copies.md) covers such takes.
