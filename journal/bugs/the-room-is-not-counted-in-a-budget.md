# The room's lists and messages came on top of a budget

**Found by.** An independent test of access (doors-14).

**How it showed.** In a busy call of 39, a viewer with a budget of 0.4 Mbit/s was sent 0.43.

**Cause.** A budget set aside a fixed 40 kbit/s for all that its feed does not send.

**Fix.** Lists and messages are measured for a viewer with a budget, and taken out of it. A message counts twice, for the standby's copy. Both are paced by what the budget leaves beside the base.

**Test.** `a_busy_rooms_lists_come_out_of_the_budget` in `relay/tests/cluster/budgets.rs`.
