# One wrong clock prevailed over two right ones

**Found by.** an independent test of access (doors-4).

**How it showed.** Of four relays, one with a clock a day behind started while another was down. For 12 s it took tokens that had expired.

**Cause.** Three answers of four placed the median anywhere from the wrong clock to the right ones, and a node that had just started kept its own.

**Fix.** Until a majority has once agreed, a node goes by the median of the clocks that answer. See [one date](../one-date.md).

**Test.** `no_node_goes_against_most_of_the_clocks_that_answer_it_or_leaves_a_right_date_for_a_minority`.
