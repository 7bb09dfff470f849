# Undelivered events went in silence

- **Found by** a review of the guides' limits (L8).
- **How it showed.** Beyond 256 MiB, events that the webhook had not accepted were removed. That was logged only once the back end answered again, and the back end was never told.
- **Cause.** Only the sender looked for it, between posts.
- **Fix.** The removal is logged as it happens, and the next post says `may_be_short`. The limit stays, since a full etcd would stop more than billing.
- **Test.** `the_webhook_is_told_of_events_that_had_to_go_before_it_accepted_them`.
