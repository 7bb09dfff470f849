# *Go back* made another participant

Found by an independent test of the player (viewer-4), and by an independent test that followed the guides as a new user (user-7, pages-9).

**How it showed.** After its token had been renewed, a viewer who went back could play nothing that it had watched, or was put out of a locked call. A name that had been typed on the page was lost.

**Cause.** *Go back* and *Live* made a new viewer from the element's attributes. Tickets are stored under the token that got them, so it found none.

**Fix.** The old viewer hands its token, ticket, name and raised hand to the new one, in memory, and does not leave the call.

**Tests.** `a viewer keeps its seat and its name through Go back, in a locked call and with a new token`.
