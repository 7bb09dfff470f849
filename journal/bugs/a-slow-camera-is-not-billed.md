# A call is billed a tenth of its time

**Found by.** an independent test of what a back end relies on (bills-6).

**How it showed.** A call is billed a tenth of its time.

**What it takes.** Its camera sends under one picture a second.

**Cause.** A home said that its camera was silent after any second without a new picture.

**Fix.** A home that hears its camera calls it silent only after one and a half of its frame times.

**Test.** `a_slow_camera_is_silent_only_once_a_picture_is_overdue`.
