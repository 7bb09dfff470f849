# An empty take passed for two lost disks

Reports: none; found while attacking [the fix for refilled homes](bug-refilled-homes-vouched-for-a-takes-end.md).

**How it showed.** Power failed when a witness had synced a new take's manifest and neither home had. The empty take then failed every read of its call.

**Cause.** A home told others of a take before it had synced it, so "only a witness knows it" could also mean that nothing was wrong.

**Fix.** Until a take has a holder, a home passes on only a manifest that it has synced. It dials the others meanwhile.

**Cost.** Witnesses hear of a take one sync later, which its first frames wait for anyway. Such a take that an earlier release left must still be removed with `recording delete --take`.

**Test.** `a_power_cut_before_the_homes_have_synced_a_new_take_fails_no_read`.
