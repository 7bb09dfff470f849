# A reload dropped a draft

**Found by.** An independent test of the pages, after the fix of screens-7.

**How it showed.** A note or a message that was being typed was gone after a reload.

**Cause.** It was kept only in memory, and a note's place was in a closure.

**Fix.** A draft is plain data. The tab stores it when the page is hidden or left, under the call and the viewer that the token names. It has the key of a request that is under way, so saving it again makes one note. Pictures that do not fit the storage are left out, and the form says so. Storing it at each key was rejected, since a note has megabytes of pictures. So a crash of a page that is in sight still loses it.

**Test.** `a note and a message outlast Go back, Live, Escape and a reload, and the note keeps its moment`, and `a note is saved once, and never behind a Cancel, when its answer is slow or lost`.
