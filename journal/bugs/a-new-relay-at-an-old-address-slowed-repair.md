# A new relay at a lost one's address slowed repair

Reports: found by a tester of the recorder's promises.

**How it showed.** A lost relay was replaced by one with a new `id` on the same address. The third replicas took 25 s, and under 5 s on another address.

**Cause.** Peers dialled the lost relay and reached the new one. Any answer marked the lost one as up, and repair then waited 1.5 s for it, again and again.

**Fix.** Once another relay has named itself at a peer's address, that peer is down until it names itself there.

**Cost.** None is known.

**Test.** `repair_does_not_wait_for_a_lost_relay_at_whose_address_another_answers`.
