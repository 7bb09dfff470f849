# With certificates, a slow clock could not ask for the time

**Found by.** an independent test of the operator's procedures (ops-9).

**How it showed.** A relay that restarted two days behind called itself ready, and took a token that had expired the day before.

**Cause.** By its own clock the others' certificates were not valid yet, so none of them answered its poll.

**Fix.** The poll believes a certificate that is good but for its dates. All other connections judge those dates by the cluster's clock.

**Test.** `the_time_is_asked_of_a_relay_whose_certificate_seems_out_of_date_but_of_no_stranger`.
