# Relays that had been given up returned to the member list at a restart

**Found by.** An independent check of the operator's procedures under load (census-2).

**How it showed.** Four of seven relays were drained and given up, and the others were restarted within ten minutes. `GET /messages` then got 503 for 8 of 10 calls, while `status` was clean. After a restore of the catalog, locks did too.

**Cause.** The member list keeps an absent relay for ten minutes, and its file has every entry as working. Each restart began those minutes anew. Only the catalog knew of the removal, and the list never asked.

**Fix.** The list forgets at once a relay that etcd lacks and that has been given up. It asks the recorder, whose memory of removals outlasts a lost catalog. A relay that returns is listed again.

**Test.** `a_relay_that_has_been_given_up_does_not_return_to_the_list_at_a_restart`.
