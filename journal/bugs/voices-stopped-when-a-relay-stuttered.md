# Voices stopped while a relay's packets to its peers came in bursts

Reports: none; found by the outside check.

**How it showed.** Listeners on an edge that was no home lost every voice for up to 870 ms at a time, while their picture went on.

**Cause.** A home sent voices only to relays whose heartbeat it had heard within 750 ms. But such a relay may still hear. It got the base whenever some feedback came through, so its viewers had no reason to leave it.

**Fix.** Voices and pointers go to every relay that pulls the call, until its link is closed.

**Cost.** A relay that has died is sent them for 750 ms longer.

**Test.** `a_relay_whose_packets_to_its_peers_stutter_interrupts_no_voice`, in `crates/relay/tests/cluster/room.rs`.
