# A declined viewer was told of a removal

**Found by.** an independent test of the pages in Chromium (pages-4).

**How it showed.** After a reload it read "The guide has removed you". Before that it read that the call was locked, even after an unlock.

**Cause.** Declining is the ruling `removed`, and only the running player knew that it had knocked.

**Fix.** The page keeps that beside its ticket until it is let in. A new ruling would have changed the protocol and the stored rooms for one sentence. The words no longer speak of the lock.

**Test.** "a removal is told truly and can be undone".
