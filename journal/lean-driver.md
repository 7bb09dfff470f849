# Fitting 20,000 viewers and their relays on one machine

**Problem.** `tour-light` gives driver and relays 1.6 ms of CPU between them for each viewer and second. Each took over a
millisecond, so 8,000 fitted. [load-driver.md](load-driver.md) has the design that this starts from, and
[journal/at-scale.md](at-scale.md#20000-viewers) the results. "Xeon" is 12 cores of a 32-core VM at 2.3 GHz whose other cores
were busy; one binary's cost there moved by 20% with its neighbours, so binaries were run side by side. "EPYC" is a whole 32-core VM.

## What a viewer costs the driver

In a second it sends 60 reports, takes in hundreds of small units, and has about 30 turns. It is out of the cache at every one.
Shares are of the driver's time, by `perf` on the Xeon.

| Was | Share | Change |
|---|---|---|
| Which units can be decoded, kept by track: one frame's answer lay in 96 places | 9% | Kept by frame (`screen/units.rs`): two words |
| Composing a picture at every wake, only to ask whether it was sharper | 4% | Ask the tiles of the focus, and compose what is shown |
| Fetching a viewer to shape each packet, and again for its turn | 4% | Packets wait unread in the agenda |
| A unit's bytes in memory that mimalloc had last used long ago | 8% | A stack of the blocks just freed (`cli/src/allocator.rs`) |
| Some 30 objects, each missed in its turn | spread | A turn begins by asking for them all |
| Waking 4,000 times a second, 12 µs each | 5% of a core | A busy thread without a camera rests 0.5 ms longer |
| P-384 certificates, the library's default | over 20% while joining | P-256 |
| A second round trip in every handshake | | See below |

With the relay's cheaper keys, which the driver shares, that took it from 1.1 ms or more (the old binary could not keep up beside
the new) to between 0.55 and 0.8 on the Xeon, and from 1.5 to 0.95 on the EPYC. The aim had been a half to a third. What is left is flat: a third
is the kernel on the Xeon and 45% on the EPYC, mostly one trip through the IP stack for each report, and no function has over 6%.

**The handshake.** Native clients sent an X25519 share but also listed the post-quantum group, which rustls's server ranks first
and asked for. Nobody had noticed, because it worked: Keccak in a profile gave it away. They no longer list it, and a test counts
the round trips. So native connections have no post-quantum protection, as was always meant; browsers do.

## Late without being busy

A run is void if 1% of its packets are 5 ms late, which a few stalls of one thread are enough for. But a packet is in its
outbox 6 to 50 ms before it is due, so any thread can send it. Each now looks at one other's outbox for each pass of its own, and sends what
is 1.5 ms overdue. With each of four pinned threads kept off its core for 5 to 20 ms about four times a second, as a busy host would,
p99 fell from 11.0 ms to 1.7. It does not help when the host takes a third of all the cores: those runs were seconds late.

How many threads, for 20,000 on the EPYC: with 16 or 17 they saturate while the shards leave cores idle. With 24 they get in
the shards' way: at 16,000 viewers, shards waited for 3 cores' worth while 6 were idle. So there is
one for each 1,000 viewers, and they ask for a higher priority. On the EPYC that is too few for 16,000, which were void
with 16 threads and not with 24. A late driver does not recover: its viewers doubt their edges,
then knock at every door, and the handshakes take what CPU was left.

## What broke in the relay

Found at a quarter of the size on the Xeon: 5,000 viewers, four relays of one shard.

- **After the death, reports waited 51 ms.** A saturated shard sent all that was due before it read again. Now it sends for 3 ms
  and reads, so lateness falls on bursts, which merge, and not on reports. That moves the queue past the point where gaze lag is
  measured: each burst is planned on a fresher gaze, but leaves no sooner. At first it could also send for as long as it had read, against floods; on the
  EPYC, where reading alone takes half of a shard, each turn then made the next longer, up to 80 ms.
- **Half of all viewers shook hands at once**, those that had lost an edge and those that had lost a standby, just as the
  survivors took on a third more media. A shard now finds 250 standbys a second, or 125 when short of CPU. With the first change, gaze lag went
  from 51 ms to 6, for the reason just given, and the socket stopped overflowing. The price is up to about 8 s without a standby in the largest crowds.
  Spreading the requests at the viewer would have made every small call pay it.
- **Pictures were 309 ms old** at p99 once shards sent fewer and larger bursts, since a full packet takes 37 ms on the thinnest of these
  links. The screen's allowance for that assumed a link of 12 times the base, and now assumes 6. At the usual rates it is 1 ms.

## No gain

- Fat LTO, for the driver: 812 µs against 794.
- Prefetching into the second-level cache, or one packet ahead and not a turn's worth: within 2%.
- Finding a viewer's newest units by sorting its frames. It never showed in a healthy run, and took 13% in an overloaded one, where every report carries them.

## Not tried

- Segmentation offload for reports. It needs runs of one size for one shard, which a thread's traffic does not have, and it would flatter the relay.
- A limit on the first packets of handshakes before they are opened. In a collapse, answering them with Retry took about a fifth of a shard.
