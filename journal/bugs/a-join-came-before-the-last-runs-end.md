# A new run's viewer was told of before the last run's end

**Found by.** The last independent check of a whole cluster's record (seeds 77102 and 77106).

**How it showed.** A call was opened about 3 s after its close, once with no fault at all. The new run's `participants.joined` came before the old run's `call.ended`. A run on e061883f had the same breach.

**Cause.** It has not been traced.

**It is open.** No fix was tried, and it has no test.
