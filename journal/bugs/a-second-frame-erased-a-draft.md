# A second frame of one call erased a draft

**Found by.** An independent test of the API and the pages (gate-4).

**How it showed.** A page had two frames with the same call and viewer. What was typed in the first was gone after a reload.

**Cause.** Frames share the tab's storage. Each erased and wrote the one key of its call as it went.

**Fix.** A player stores its draft in the first free one of 16 slots, remembers which, and erases only that. After a reload each player takes the first that is left, so two drafts may change frames.
A frame's position in its page was considered as the key, and dropped: other frames that load late would shift it, and a lone player would lose its draft.

**What is left.** A hidden page leaves its slot taken, since it may be discarded. So two frames that load hidden both take the first draft. An independent test of the fixes showed that with a faked `document.hidden` (crack-2).

**Test.** `two frames of one call each keep their message through a reload`, which failed without the fix.
