# The transport: QUIC without its congestion control, and then without its bookkeeping

Figures marked *shared* were taken on a 32-core Xeon VM at 2.3 GHz that was busy with other work.
They steered the design. The figures to quote are in [docs/dev/cost.md](../docs/dev/cost.md).

## The problem

`cc` numbers, paces and repairs media itself, from each packet's arrival time. What is left for a
transport is encryption, one reliable stream, address changes, and being something that a browser
can speak. It must also run without a socket, because the load driver puts a link shaper *below*
QUIC and hosts 20,000 viewers within a limit of 20,000 open files.

## A host for each machine, and a tag in the connection identifier

One quinn endpoint could hold many viewers, but the shaper must know whose packet it has before
QUIC sees it. The options were a loopback address for each viewer (useless across machines), a
socket for each (too many), or the viewer's number in the first four bytes of its connection
identifiers. The last makes a `Host` exactly one machine, for a relay's shard and for a viewer alike.
The next two bytes are the connection's slot, so a packet finds its keys without a search. The price
is that an observer can link a connection's identifiers across a change of address.

## First version: datagrams through quinn

quinn was given a controller with an endless window, which also turns its pacer off. Its timers and
acknowledgements were made to wait for the next burst. That worked, and it is commit 103beb0.
But a relay on `capacity` spent its
time like this (*shared*, `perf record`, fat LTO):

| | Through quinn | Through the fast path |
|---|---|---|
| quinn: building, remembering and forgetting packets | 26% | 2% |
| Kernel | 18% | 22% |
| AES-GCM and header protection | 14% | 20% |
| Copying | 10% | 12% |
| `core` | 19% | 28% |
| The rest | 13% | 16% |
| **Gbit/s a core** | **2.4 to 2.9** | **4.2 to 4.5** (without LTO) |

A transport with no relay on it, sending bursts of 16 to 150 clients, reached only 4.6 Gbit/s a core
where sealing and sending alone reach 11, and took 6.3 µs for a report. quinn puts every packet in
a B-tree, walks its streams and control frames for each, and takes it out again on acknowledgement.
All of that repeats what `cc` does.

## Options

| | For | Against |
|---|---|---|
| Stay | Least code | Under 30% of the floor, whatever `core` does |
| Media beside QUIC, under exported keys, as SRTP is beside DTLS | About 150 lines | Browsers cannot do it, so only the benchmark would gain |
| A QUIC of our own | Fastest | Handshake, flow control, path validation: thousands of lines that are not our idea |
| A fork of quinn | Small patch | To be kept up for ever |
| **The fast path:** seal, number and acknowledge established packets ourselves; quinn keeps the rest | Plain QUIC on the wire, so browsers gain too | 1,000 lines with its tests, some of it security-critical |

Only the first and last were built. noq was not tried.

quinn's crypto traits make the fast path possible without a fork. Its TLS session hands the real 1-RTT
secrets to the fast path ([relay-cost.md](relay-cost.md) says why not the keys) and gives quinn stand-ins that encrypt nothing. Frames other than DATAGRAM and ACK
are passed to quinn in packets of their own numbering, and acknowledgements of quinn's few packets
are translated. quinn's own congestion control came back, since it now sees only the stream.

What had to be got right, each with a test in `crates/transport/tests/transport`:

- Stand-in keys accept anything, so a packet counts as opened only if it ends in a secret that never
  leaves the process.
- Media must not follow a change of address until the new one has answered quinn's challenge, or a
  viewer could aim 25 Mbit/s at a stranger. That costs one more round trip of media at each change.
- Keys change after 4,096 packets, and then every 4 million, so that every test and every browser
  session goes through a change.
- An unaltered quinn client is served through changes of key and address, and so is Chromium.

[The review below](#the-fast-path-held-against-rfc-9000-9001-and-9221) holds it against the RFCs, and says where it still departs from them.

## Wrong guesses

- **Start at 1,452 bytes and let black-hole detection fall back.** On a path of 1,280 bytes that took
  over four seconds, because a sender that never pauses never reaches its probe timeout, and its
  acknowledgements were riding in the packets that were lost. Now a connection starts at 1,200 and
  probes 1,452 at once. It knows one round trip after opening, which is before media flows.
- **quinn says when a stream has room again.** Only after it has refused a write outright, not after
  a partial one. Messages over 512 KiB could stall for good. Our own client happened to hide it; the
  test with an unaltered client found it on its first run.
- **Read at most 1,024 packets a turn, to be fair to timers.** A shard that fell behind then answered
  every report with a burst of its own, and never caught up. Now it reads all that is waiting, so one
  burst answers several reports and the cost of a viewer falls as the shard falls behind.

## Handshake floods

A shard accepts one handshake each 0.7 ms, half of that from one source, with a rush of 250 ms
allowed. Once 256 are unfinished, or half the rush is spent by all or by one source, it answers with a
Retry, so forged addresses get no further. (At first only the rush of all counted, and a thousand
forged packets a second could use up one victim's share.) In the test, 5,000 handshakes that are never finished leave under 300
connections, for five seconds.

## The fast path, held against RFC 9000, 9001 and 9221

**The problem.** The fast path seals and acknowledges QUIC packets itself. Stock clients worked with it, but
that shows only what honest peers do. We read it again as an attacker would, asking at each step what quinn would have
done with the same packet. Each fault below has a test in `fastpath/tests.rs` or `crates/transport/tests/transport`, but for the
count of forgeries and the timing, which no test can reach.

| Found | Harm | Now |
|---|---|---|
| All shards shared one key for stateless resets (9000, 21.11) | Whoever overheard a packet could have another shard make the reset that ends that connection | A key for each host |
| A client opened and acknowledged a copy from a foreign address, which quinn then dropped | One raced copy left a hole in the stream for good | Ignored before it is opened |
| The same for an overtaken packet whose identifier had been retired | The same, by chance, after a change of address | quinn is shown the latest identifier |
| Keys changed without an acknowledgement under the current ones (9001, 6.1) | A strict peer may end the connection | They change on that acknowledgement, which takes a test out of sealing |
| The limit of 2^23 packets under a key was noticed only once passed | Slight | The connection ends at three quarters of it |
| Forgeries were left to quinn to count, which sees none with a wrong identifier (9001, 6.6) | 2^36 tries are a day's flood | The fast path counts |
| The next key was derived when first needed (9001, 6.3) | Timing gave away the key phase | Derived beforehand |
| Reserved bits, empty packets and acknowledgements of unsent packets were let pass | The last lets a peer drive quinn's window | Errors |
| Acknowledgements waited 45 ms where 25 was stated | Needless probes from a peer that has paused | 50 is stated, by rewriting quinn's parameters. A message lost at the end of a flight is repeated 25 ms later |

The faults that we knew of were the harmless ones. The first three come from the same cause: the fast path and quinn each
decide whether to accept a packet, and an acknowledgement is a promise made for both.

### A path that narrows

We had assumed that a viewer would see silence and move. It need not: the last packet of each burst is small, and gets
through. quinn's own detector sees none of our large packets.

The fast path now follows one burst of large packets at a time. When two in a row have vanished while later packets came,
quinn is told that the path has changed: it falls back to 1,200 bytes and probes at once. A false alarm costs one round
trip of smaller packets, so it can be hasty. At 40 ms of round trip, under a quarter of a second of media is lost.
Not built: a cap that lapses after ten seconds, which would lose that much again at each lapse; and a bit for every
packet sent, which would cost something for each.

### Where it still departs

- It ends a connection with HTTP/3's "no error" and a reason in words, and not with the exact code. quinn has no call
  for that.
- An ACK whose ranges run below zero is cut short there, and is not an error.
- quinn offers the draft for ACK frequency. The fast path answers `IMMEDIATE_ACK`, but keeps its own delay.
- A shard that is short of CPU lets a datagram's acknowledgement wait for its next burst, up to 75 ms beyond `max_ack_delay`.
- A peer may change keys with every packet. RFC 9001 allows refusing that, and does not demand it.
- The peer's last key is kept until the next change. It opens nothing older than 128 packets.
- Datagrams obey `cc`'s congestion control, not QUIC's. RFC 9221 asks for the connection's.
