# A browser never said that it had left

Found by an independent test that followed the guides as a new user (user-11).

**How it showed.** Each browser's stay had `timed_out: true`, and was reported 15 to 19 s after it had left. In a call for one viewer, the next was told `full` for 38 s.

**Cause.** Closing a viewer ended its network's worker at once, so `leave` was never sent. Nothing listened for `pagehide`.

**Fix.** Both now send `leave`, and the worker is ended half a second later.

A page cannot tell a reload from a departure, so a reload says `leave` too. That frees the seat's lease, but neither its ticket nor its place in a lock, and `max_viewers` never keeps out a ticket.
What it costs: on a cluster that has no room left, a newcomer can get that lease during the reload. The viewer then has only free room until it gets another.

**Tests.** `a viewer that is closed has left, and has not timed out`. The reloads in `a removal is told truly and can be undone, and a lock leaves newcomers to the guide` keep their seat in a locked call.
