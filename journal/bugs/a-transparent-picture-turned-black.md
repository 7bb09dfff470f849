# A transparent picture turned black

**Found by** an independent test of the pages (screens-10 and 27).

**How it showed.** A dark drawing in a transparent PNG was saved as a black picture. There was no preview, and no way to remove a photograph. One that the browser could not decode failed every *Save*, in the browser's words. The guide's page showed no pictures of notes.

**Cause.** A JPEG has no transparency, and the file was read only at *Save*. The guide's style sheet hid every canvas.

**Fix.** The file is read when it is chosen, put on white, or on grey if it is light, and shown. Its button then removes it. The guide's page hides only the call's canvas.

**Test.** `a guide sees a photo, which can be transparent, unreadable or removed, and is marked as the guide` in `web/test/browser/drafts.test.ts`.
