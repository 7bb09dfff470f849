# A search ended the owner's broadcast

**Found by** an independent test of the pages (screens-4 and 33).

**How it showed.** While *Go live* ran, the owner typed another call's title in *Search*. The broadcast ended without a word. And after the browser had once refused the camera, *Go live* stayed disabled.

**Cause.** The panel took its card's leaving the page for the call's deletion. A search, a list's last page and a refused token take cards away too. Only a change of devices had the camera tried again.

**Fix.** A list keeps a view that is in use, with or without its item, and the panel infers nothing. The owner's *Delete* closes it. After a refusal its button is *Try again*.

**Test.** `a broadcast that began after a refusal of the camera lasts, whatever the owner's page lists` in `web/test/browser/go-live.test.ts`.
