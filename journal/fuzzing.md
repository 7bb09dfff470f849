# Fuzzing

**The problem.** A relay's port faces the world, and a panic in a shard ends the relay. Decoders
are easy to fuzz and were written with it in mind. The likelier harm is a well-formed packet with
one absurd number, arriving in mid-call; random bytes never get there, because a hello, a ticket
and a checksum stand in the way.

So besides a target for each parser, two targets play a whole recorded call in memory (a camera, two
relays with their recorders, a viewer and a reader: 2.4 s of virtual time). The
fuzzer only alters, drops or repeats what one side would honestly have sent. They reach several
times the code that a decoder's target does. Likewise, `recording` alters records before their
checksums are made, and `credentials` signs what it has altered.

## Runs

Each for at least 10 minutes, with overflow checks and debug assertions, on a shared 32-core Xeon VM
at 2.3 GHz. The hostile targets had two processes. [fuzz/README.md](../fuzz/README.md) has the commands.

| Target | Input | Runs | Edges | Findings |
|---|---|---|---|---|
| `datagram` | Media, reports, arrivals | 306 million | 697 | |
| `message` | A stream's messages and whole units | 57 million | 2,480 | |
| `credentials` | Tokens, tickets, key files | 12 million | 2,061 | |
| `member` | Member records | 47 million | 1,527 | |
| `quic_frames` | The QUIC frames that are read beside quinn | 235 million | 202 | |
| `connection` | Packets, WebTransport's streams, WebSocket frames | 428,000 | 8,977 | |
| `recording` | Logs on disk, fetched files | 4.4 million | 3,341 | |
| `hostile_clients` | A camera, a viewer and a reader, in mid-call | 100,000 | 11,511 | |
| `hostile_relays` | Relays, to clients and to each other | 86,000 | 12,493 | 1 |

**The finding.** A base frame numbered far ahead made the viewer forget which frames had arrived. An
earlier frame could then be queued twice and, with another capture time, be shown twice, which breaks
the promise that frame numbers only increase. It showed as an overflow. The native viewer and the
browser's now queue a frame once. After that fix, both hostile targets ran for another 10 minutes
(97,000 and 86,000 runs) and found nothing.

**Again, after the protocol had changed** (at commit 1954f2b; `quic_frames` and `scenario` a little before). Ten minutes
and one process each, on the same kind of machine, with no finding:

| Target | Runs | Edges | Target | Runs | Edges |
|---|---|---|---|---|---|
| `datagram` | 258 million | 845 | `connection` | 439,000 | 9,677 |
| `message` | 61 million | 2,539 | `recording` | 4.9 million | 3,587 |
| `credentials` | 11 million | 2,378 | `hostile_clients` | 54,000 | 12,485 |
| `member` | 50 million | 1,800 | `hostile_relays` | 56,000 | 13,384 |
| `quic_frames` | 127 million | 202 | `scenario`, which is new | 2.1 million | 3,023 |

At commit ec05d95, after recorders had begun to ask cameras for frames, `message` (60 million runs), `hostile_clients` (45,000) and `hostile_relays` (51,000)
had ten minutes more each, with no finding.

At commit c653eb6, with the catalog, parity, the room, RTMP and stream keys added, all twelve targets had ten minutes each on a busy 32-core EPYC, with no finding:

| Target | Runs | Edges | Target | Runs | Edges |
|---|---|---|---|---|---|
| `datagram` | 138 million | 1,148 | `connection` | 314,000 | 9,835 |
| `message` | 41 million | 2,573 | `recording` | 3.3 million | 3,534 |
| `credentials` | 9.1 million | 2,336 | `hostile_clients` | 23,000 | 16,485 |
| `member` | 32 million | 1,787 | `hostile_relays` | 22,000 | 17,414 |
| `quic_frames` | 210 million | 194 | `scenario` | 2.5 million | 3,085 |
| `rtmp` | 9.5 million | 648 | `stream_key` | 41 million | 290 |

`recording` writes real files: on a busy disk it managed 174,000 runs, so its figure is with `TMPDIR=/dev/shm`.
The targets had a workspace and a lock file of their own, and nothing compiled them. Now they are in the main
workspace, so `make lint` does, with the stable compiler.

**With limits on memory,** which `datagram`, `message`, `connection` and `rtmp` now have too, and with `container` (FLV and MPEG-TS) and `srt` new. One to five minutes each on a busy machine, with no finding.
Only the targets' own crate was instrumented, which holds all the code of the two new ones; the others ran nearly blind.

| Target | Runs | Edges | Target | Runs | Target | Runs |
|---|---|---|---|---|---|---|
| `container` | 506,000 | 763 | `datagram` | 21 million | `connection` | 14,000 |
| `srt` | 245,000 | 678 | `message` | 2.7 million | `hostile_clients` | 22,000 |
| | | | `rtmp` | 2.5 million | `hostile_relays` | 21,000 |

**What did not work at first.** With libFuzzer's usual slow growth of inputs, and datagrams altered
only by splicing bytes, the hostile targets found nothing in 150 s. With long inputs from the start,
and whole integers set to near powers of two, the finding came within two minutes.

**Not fuzzed:** HTTP, TLS, WebSocket and protobuf framing, which are libraries'; and what only the
user's own machine feeds in: histories, the pre-encoded loop and ffmpeg's output.

## Hostile peers

The fuzzer shows that nothing panics. That others are unharmed and memory is bounded is held by
`crates/relay/tests/cluster/hostile.rs` (floods of reports and messages, a viewer that lies or never
confirms, absurd takes, sizes and parents, a call name that is a path) and, with real processes, by
`crates/cli/tests/cluster/hostile.rs` (floods of handshakes, noise, a viewer that never reads).
