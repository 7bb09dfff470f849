# A new key strands a saved take in the spool

**Found by.** an independent test of the operator's tools (admin-8).

**Hang, and a wrong answer. One ordinary fault, and then the guide's procedure. P200, and publishing.md on exit 3: "Nothing needs doing".**

A call ends while etcd is down, so `publish` exits with 3. etcd returns, and the take is whole and moves to the archive. The cluster's key is replaced before that call is published again.
Every later `publish` of the call, and `--spool-only`, then waited out its `--save-timeout-s` and exited with 3, saying that the catalog has yet to confirm frames that it had. The take's video stayed in the spool.

It repeated in 4 runs of 4, one of them with the guide's three steps (`--steps`). The control, which keeps the key, passed. So did a run without an archive, and an ingest that was killed during the outage.

**Cause.** The spool keeps only receipts for those frames, and they are sealed by the old key (`proto/src/recording/receipt.rs:109`). They are renewed only by the same disk, while it holds the frames (`client/src/camera/uploader/receipts.rs:58`, `recorder/src/inbound/reports.rs:59`).
By the code it is the same without an archive, if the camera's next homes are other relays.

**Fix.** A home commits even if the receipts prove nothing, and the camera is then told which frames the take's record has. Frames that the catalog lacks stay unconfirmed, as they must.

**Test.** `a_camera_whose_receipts_have_lapsed_hears_what_the_catalog_has`.
