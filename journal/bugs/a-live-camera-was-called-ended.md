# A live camera was called `ended`

**Found by.** An independent check of a whole cluster's record (audit-5).

**How it showed.** A relay that could not reach an ingest gave its camera's state as `ended`, while another relay said `live`.

**Cause.** A silent ingest's status was filled with the default.

**Fix.** An ingest's entry in its pool, which it writes every second or two, now has its calls' states and a date. A relay that gets no answer gives that state if the entry is under 5 s old, and says that the figures are not known. A refused connection still counts as an end at once.

**Cost.** The camera of a machine that has lost power is called `live` for up to 5 s more, with that `problem`.

**Test.** `a_camera_has_not_ended_while_its_ingest_tells_the_catalog_of_it`.
