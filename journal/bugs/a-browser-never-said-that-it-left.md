# A browser never said that it had left

Found by an independent test that followed the guides as a new user (user-11).

**How it showed.** Each browser's stay had `timed_out: true`, and was reported 15 to 19 s after it had left. In a call for one viewer, the next was told `full` for 38 s.

**Cause.** Closing a viewer ended its network's worker at once, so `leave` was never sent. Nothing listened for `pagehide`.

**Fix.** Both now send `leave`, and the worker is ended half a second later.

A page cannot tell a reload from a departure. At first a reload said `leave` too, which freed the seat's lease, so on a full cluster a newcomer could take that meanwhile.
A page that is hidden now says `step_out`, after which its edge keeps the room for 5 s. What it costs: whoever waits for the place of a closed tab waits that much longer.

**Tests.** `a_page_that_reloads_keeps_its_room_in_a_full_cluster_and_one_that_is_closed_soon_frees_it`, and `a viewer that is closed has left, and has not timed out`. The reloads in `a removal is told truly and can be undone, and a lock leaves newcomers to the guide` keep their seat in a locked call.
