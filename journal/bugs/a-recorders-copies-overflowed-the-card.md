# A recorder's copies pushed the base out of the network card

Reports: freeze-6.

**How it showed.** In 3 of 8 harmless variations of trial 9723, a recorder sent 5 to 7 Mbit/s of a limit of 10 after a partition. The card dropped bases, and viewers froze for up to 728 ms.

**Cause.** The bucket limited what the recorder wrote, and not what QUIC then sent, or sent again. That was charged bit by bit so as not to stop the bases, which were thus paced into a full card.

**Fix.** The recorder's socket sends through a gate (`SocketGate` in `relay/src/bucket.rs`), in real relays and in the simulator. It drops packets while the card's queue, with what has yet to be charged,
is over 40 ms, and QUIC slows down. It always leaves the recorder a tenth of the egress, and passes small packets, so that acknowledgements and word of saved frames are not held up.

**Cost.** Where the card would have lost anyone's packets, the recorder now loses its own.

**Tests.** `a_recorders_retransmissions_and_the_bases_do_not_overflow_the_network_card` in `bucket.rs`, and `a_socket_behind_a_gate_sends_no_more_than_the_card_can_queue_but_still_acknowledges`
in `crates/transport/src/socket.rs`. Other fixes had moved trial 9723 so that it passed before this one, and no whole trial is known that shows the difference.
