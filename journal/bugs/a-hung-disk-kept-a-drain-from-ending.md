# A hung disk kept a drain from ending

Reports: found by a tester of the recorder's promises.

**How it showed.** A relay whose disk hung still ran 20 s after SIGTERM, with `--drain-s 2`.

**Cause.** It writes its member list to that disk before it tells etcd that it drains, and waited for that, and for its disk's threads, without a limit.

**Fix.** The process exits with 1 once twice `drain-s` and 9 s have passed.

**Cost.** It has then not told etcd, and is listed as lost.

**Test.** `a_drain_ends_although_the_disk_hangs`.
