# A relay that was far from etcd never listed the events

Found by an independent test of two regions (regions-5).

**How it showed.** At 150 ms from etcd, every `GET /api/events` got 503, "etcd gave no answer within 500.0ms". With only far relays running, the webhook stopped.

**Cause.** The last page of a listing takes four requests in a row, and they shared one timeout of three round trips. A failure raised the timeout, and other requests brought it down again.

**Fix.** The client of etcd tells of each answer, and the timeout runs from the last one. That also covers the other transactions of several requests: reads with branches, and the check for a restored etcd.

**Test.** `the_last_page_of_a_listing_comes_from_a_far_etcd`.
