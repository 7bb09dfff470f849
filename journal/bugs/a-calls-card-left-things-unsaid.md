# A call's card left things unsaid

**Found by.** An independent test of the pages (screens-25, 31 and 32).

**How it showed.** It did not say whether a new budget or width held. It had no *End now* without a camera, although viewers waited. A refusal of the camera stayed after the sphere was declared, and a folded card did not show it.

**Cause.** The card showed only the camera's last state.

**Fix.** A live card says how both limits stand. *End now* is offered while the call is open. A mended refusal becomes the advice to start the camera again, and a badge tells of a problem. A call that is not among those listed still shows none.

**Test.** `a picture of other proportions is refused with the reason, until the owner says that it is a sphere`, and `the owner's form keeps its title until the call is made, and a card says whether it records`.
