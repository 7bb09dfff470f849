# A relay that is over 125 ms from etcd never lists or posts the events

**Found by.** an independent test of far regions and power cuts (regions-5). It is open.

**A read fails without end. Plain use** of a second region. **The webhook stops without end** once only far relays run. P251, P269, P276, P479.

At 150 ms, with 30 events in the log, ten of ten `GET /api/events` at a far relay got 503, "etcd gave no answer within 500.0ms". `status` was clean. Each try also drops that relay's connection to etcd. A far keeper once logged "events are held up" with the same error. With `--webhook`, at 135 ms and with the near relays drained, none of 30 published events was posted in 70 s. This is not record-7: those events had been made already.

Each form repeated 2 times of 2. Both controls, at 100 ms, passed. With 1,150 takes, `recording list`, a drain and a rebuild logged the same timeouts, and got through by trying again.

**Cause.** The last page of any listing takes four requests in a row, since three narrowed guesses miss (`crates/storage/src/store/etcd_pages.rs:46`). All four share one timeout (`etcd.rs:121`), which is the greater of 500 ms and *three* round trips (`etcd.rs:106`). A failure raises it, but two other requests bring it down again.

**An untried fix.** Time each request by itself.

**Test.** `known_issue_a_far_relay_never_lists_the_events`, which is expected to fail.
