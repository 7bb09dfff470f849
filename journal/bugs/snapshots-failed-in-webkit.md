# Snapshots failed in WebKitGTK

**Found by.** an independent test of the clients (clients-12).

**How it showed.** Each was refused with "the browser has no canvas to spare".

**Cause.** Its `OffscreenCanvas` has no WebGL 2.

**Fix.** Every browser draws the snapshot on an ordinary canvas that is in no document.

**Test.** "WebKit takes a snapshot that shows the picture".
