# A voice was recorded on a page that showed no mark

**Found by.** An independent test of the pages (screens-1).

**How it showed.** The camera of a recorded call was killed, while its ingest went on recording voices. A page that was opened or reloaded then said that it waited for the camera. It offered the microphone, and showed no *Recording*.

**Cause.** The relay had said that the call was recorded. The page overruled that, since it had had no picture and so took the call not to have begun. It also hid the mark while it heard no relay, although a relay may then still hear it.

**Fix.** The page shows the relay's mark until the call has ended, and keeps it while the microphone is on. The marks also have `interrupted`, by which a new page knows that the camera is reconnecting, and offers messages and notes.

**Cost.** One small message to each viewer when the camera falls silent, and one when it is back.

**Tests.** The one on the mark in `web/test/room.test.ts`, and the first in `web/test/browser/serve.test.ts`.
