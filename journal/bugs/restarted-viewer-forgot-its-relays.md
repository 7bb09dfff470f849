# A viewer that the page restarted knew only the page's relay

Reports: player-9.

**How it showed.** If that relay had died, the page was lost for good once its WebGL context came back.

**Cause.** Each new Rust viewer was made from the invitation alone.

**Fix.** The driver keeps the endpoints and the ticket, and hands them on. It gives up the ticket only for a fresh token, after a refusal.

**Test.** "a viewer that the page restarts finds the other relays, and is the same participant" in `web/test/browser/room.test.ts`.
