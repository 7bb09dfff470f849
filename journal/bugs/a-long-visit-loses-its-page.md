# A visit has no page

**Found by.** an independent test of what a back end relies on (bills-12).

**How it showed.** A visit has no page.

**What it takes.** It has gone on for over 30 days.

**Cause.** A visit was known only by a `call.started` or a `call.ended`, and the former had expired.

**Fix.** If events have expired and a call has no start or end left, its oldest minute or stay begins a visit that goes on. That visit's `began_ms` is therefore later than the truth, and the list says `may_be_short`.

**Test.** `a_visit_whose_start_has_expired_is_known_by_its_minutes`.
