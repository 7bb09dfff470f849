# The lane, held against RFC 9000, 9001 and 9221

**The problem.** The [lane](transport.md) seals and acknowledges QUIC packets itself. Stock clients worked with it, but
that shows only what honest peers do. We read it again as an attacker would, asking at each step what quinn would have
done with the same packet. Each fault below has a test in `lane/tests.rs` or `crates/node/tests/transport`, but for the
count of forgeries and the timing, which no test can reach.

| Found | Harm | Now |
|---|---|---|
| All shards shared one key for stateless resets (9000, 21.11) | Whoever overheard a packet could have another shard make the reset that ends that connection | A key for each host |
| A client opened and acknowledged a copy from a foreign address, which quinn then dropped | One raced copy left a hole in the stream for good | Ignored before it is opened |
| The same for an overtaken packet whose identifier had been retired | The same, by chance, after a change of address | quinn is shown the latest identifier |
| Keys changed without an acknowledgement under the current ones (9001, 6.1) | A strict peer may end the connection | They change on that acknowledgement, which takes a test out of sealing |
| The limit of 2^23 packets under a key was noticed only once passed | Slight | The connection ends at three quarters of it |
| Forgeries were left to quinn to count, which sees none with a wrong identifier (9001, 6.6) | 2^36 tries are a day's flood | The lane counts |
| The next key was derived when first needed (9001, 6.3) | Timing gave away the key phase | Derived beforehand |
| Reserved bits, empty packets and acknowledgements of unsent packets were let pass | The last lets a peer drive quinn's window | Errors |
| Acknowledgements waited 45 ms where 25 was stated | Needless probes from a peer that has paused | 50 is stated, by rewriting quinn's parameters. A message lost at the end of a flight is repeated 25 ms later |

The faults that we knew of were the harmless ones. The first three come from the same cause: the lane and quinn each
decide whether to accept a packet, and an acknowledgement is a promise made for both.

## A path that narrows

We had assumed that a viewer would see silence and move. It need not: the last packet of each burst is small, and gets
through. quinn's own detector sees none of our large packets.

The lane now follows one burst of large packets at a time. When two in a row have vanished while later packets came,
quinn is told that the path has changed: it falls back to 1,200 bytes and probes at once. A false alarm costs one round
trip of smaller packets, so it can be hasty. At 40 ms of round trip, under a quarter of a second of media is lost.
Not built: a cap that lapses after ten seconds, which would lose that much again at each lapse; and a bit for every
packet sent, which would cost something for each.

## Where it still departs

- It ends a connection with HTTP/3's "no error" and a reason in words, and not with the exact code. quinn has no call
  for that.
- An ACK whose ranges run below zero is cut short there, and is not an error.
- quinn offers the draft for ACK frequency. The lane answers `IMMEDIATE_ACK`, but keeps its own delay.
- A peer may change keys with every packet. RFC 9001 allows refusing that, and does not demand it.
- The peer's last key is kept until the next change. It opens nothing older than 128 packets.
- Datagrams obey `hop`'s congestion control, not QUIC's. RFC 9221 asks for the connection's.
