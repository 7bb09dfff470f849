# A mistyped call was ended without a word

**Found by.** A review of the known limits.

**How it showed.** `panorelay call stie end` printed that the call had ended, and `site` went on.

**Cause.** A call that tokens alone make has no record, so any name may be one.

**Fix.** After an end or a lock, the command asks the relay whether it has heard of a camera in that call, and says so if not. It still carries the order out and exits with 0. Refusing would break scripts that lock a call beforehand, or end it after its camera has gone, and nothing tells those from a mistake.

**Test.** `ending_a_call_that_never_existed_says_so`.

**Cost.** The command takes half a second longer for a call without a camera.
