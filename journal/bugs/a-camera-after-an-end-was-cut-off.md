# A camera that dialled just after an end was cut off

**Found by.** An independent test of the clients (clients-30).

**How it showed.** `POST end` or `open` was answered, and a camera then dialled. Its first pictures went into the recording that had ended, and it was cut off.

**Cause.** The API answered once the catalog had the end. An ingest reads that up to 250 ms later, and cuts off whichever camera it has then.

**Fix.** Both requests are answered 750 ms after the change, which is three of the ingests' reads. Having the ingest read the catalog before each admission would delay every reconnection and every move in a pool. An ingest that cannot reach the catalog still hears of the end later, and that camera must dial again.

**Test.** `a_camera_that_dials_once_an_end_is_answered_is_not_cut_off`.

**Cost.** Those two requests take 750 ms longer.
