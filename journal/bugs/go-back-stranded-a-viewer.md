# *Go back* left a viewer with no way back to the call

Found by independent tests of the player (viewer-13), the pages (pages-3) and the clients (clients-14).

**How it showed.** With etcd down, the page said that the device is offline, and had no button. When the call was ended and opened again, the page waited for good. When the relay of the page's link had died, *Live* stayed dark.

**Cause.** *Live* was hidden under any notice, and a replay that had nothing to play passed for a lost link. Nothing left the replay of a closed call. Each new viewer fetched its WebAssembly and its first relays from the link's relay.

**Fix.** *Live* is always shown, and the notice says that one cannot go back just now. A closed call returns the page to the live viewer. A page keeps the WebAssembly that it has loaded, and a viewer hands the relays that it knows to the next.

A page's first *Go back* still needed the address that the player came from, since the replay's code was loaded only then. It is now loaded as soon as a recorded call has tiles on the screen, which costs each such viewer
about 450 kB before compression. Asking another relay for it was rejected: a browser may trust no other's certificate, and a site's policy names one origin.
A relay's own page loads it earlier, while it waits for the camera of a call that the API says will record. Loading it for everyone who waits was rejected, since that doubles what the viewers of an unrecorded tour download.
What is left is a relay that dies before then: in the first seconds of a page, or while an embedded player or a call that the API did not make waits. The live picture then goes on.

**Tests.** `Go back works although the relay of the page's link died before a call that records began`, `the first Go back works after the relay of the page's link has died`, `without the catalog, Go back says so and Live leads back`, `a viewer who has gone back joins a call that is ended and opened again` and `Live returns to the call after the relay of the page's link has died`.
