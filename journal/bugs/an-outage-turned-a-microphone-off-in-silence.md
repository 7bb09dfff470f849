# An outage turned a microphone off in silence

**Found by** an independent test of the clients (clients-7).

**How it showed.** After 4 s without its link, in which the camera connected anew, the guide's page was live again with its microphone off. Only the button showed it.

**Cause.** A page cannot tell a take that began while it was offline from [the next visit](a-microphone-stayed-on-into-the-next-visit.md), so it turns the microphone off. It told nobody.

**Fix.** The page says so, and is marked *Mic off* until the microphone is on again. A hand that goes down is announced too. The microphone still goes off: a call can be ended and opened within any outage, and relays do not tell a viewer which visit a take is of.

**Test.** `a microphone outlasts a new take, but not one that began while the browser slept` in `web/test/browser/guiding.test.ts`.
