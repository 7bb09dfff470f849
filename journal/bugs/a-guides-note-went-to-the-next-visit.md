# A guide's note went to the next visit

**Found by** an independent test of what a back end and its users meet (gate-5).

**How it showed.** A guide typed a note on the guide's page, and the call was ended. Saved after the next opening, it was in the next guests' recording and report. Any note from that page was also as late as it took to type.

**Cause.** A page without a picture names no take, and the server then took the moment of the request, whatever `ago_s` said.

**Fix.** The server goes back by `ago_s`, if need be into an earlier take that the ticket names.

**Test.** `a_note_without_a_take_is_pinned_to_when_it_was_begun_even_in_an_earlier_visit`.

**The first fix** counted back from the newest frame even if the camera had stopped, so a closing note was as early as it took to type. An independent test found that (crack-1). The note now takes the later of that and the moment by the take's date. After a stall before the note was begun, that can still be as late as it took to type. The test is `a_note_on_a_take_that_has_stopped_goes_back_from_now_and_not_from_its_last_frame`.
It also sent a note to the last visit if an unrecorded take stalled during the typing (crack-4). A note now stays in the present take if either its date or its frames say that it had begun, as `a_stall_sends_no_note_to_an_earlier_take` shows.
