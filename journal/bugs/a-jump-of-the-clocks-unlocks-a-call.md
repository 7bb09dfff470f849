# A guide's lock lapses, and strangers get in

**Found by.** an independent test of suspected losses and wrong answers (leads-7). It is open.

**How it showed.** A guide's lock lapses, and strangers get in.

**What it takes.** All clocks jump ten minutes while the camera, the guide and etcd are away.

**Cause.** It has not been placed in the code here.

**Fix.** None has been tried.

**Test.** `known_issue_a_jump_of_the_clocks_unlocks_a_call`, which is expected to fail.
