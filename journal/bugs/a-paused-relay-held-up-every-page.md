# A paused relay held up every page of `serve`

Reports: none; found by a tester of the clients.

**How it showed.** While the first relay was paused, each newcomer waited 25 s for a picture, where 3 are promised.

**Cause.** Each request tried the relays in the same order, for 5 s each, and a page needs five requests in turn.

**Fix.** The relay that last answered is asked first. After 250 ms the next is asked as well, and the first answer is taken.

**Cost.** A request that takes over 250 ms is served twice.

**Tests.** `a_paused_relay_holds_up_one_request_and_not_for_its_whole_timeout`, and `a_slow_relay_is_still_heard_if_the_other_is_paused` as a guard.
