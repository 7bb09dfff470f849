# The picture stands at a jump over a backlog

**Found by.** Measurements of [the clock](../one-clock.md) (K52).

**How it showed.** The picture stood for 0.6 to 4 s on an overloaded machine, and for up to 8 s at 8K.

**Cause.** The live take's own thread opens the next decoder, and makes no frame meanwhile.

**Fix.** None yet, and none was built. Opening on another thread would keep old pictures moving. But those compete for the very cores that make the opening slow, and the old take could pass the point of the handover meanwhile.

**Test.** `known_issue_the_picture_stands_while_the_decoder_of_a_jump_opens`.
