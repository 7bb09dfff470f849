# A viewer who waited for the camera was denied when its token expired

Reports: player-8.

**How it showed.** A page that had said "You are in" said "This link does not work" once the camera started.

**Cause.** A newcomer had no ticket until there was a camera, and showed its token each time that it dialled anew.

**Fix.** A newcomer that is kept waiting gets a ticket that excuses its token's expiry and nothing else: it still has to be admitted, as the same viewer. One who is told
that the call is full or locked is not in, and gets none.

**Test.** `a_viewer_that_waits_for_the_camera_gets_in_though_its_token_has_expired_meanwhile`, in `relay/tests/cluster/tickets.rs`.
