# A refused offer showed an address in memory

**Found by.** an independent test of WHIP (whip-9).

**How it showed.** The answer to an offer that could not be parsed had a pointer into the server's heap.

**Cause.** The parser's error gives its place as a pointer, and its words were passed on.

**Fix.** That line is left out. The lines that say what was expected stay.

**Test.** `a_bad_offer_is_refused_with_its_reason`.
