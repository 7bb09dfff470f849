# A recorded visit says `record` false

**Found by.** an independent test of what a back end relies on (bills-7).

**How it showed.** A recorded visit says `record` false.

**What it takes.** Its first camera did not record.

**Cause.** A visit went by `call.started` alone, and a second take within a run makes none.

**Fix.** `call.ended` has `record` if any of the run's cameras recorded. While such a run goes on, its visit still says false.

**Test.** `a_visit_is_recorded_if_any_of_its_cameras_recorded`.
