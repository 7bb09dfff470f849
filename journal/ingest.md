# Ingest: libraries for the wire, one take across a dropout, and a jitter buffer

**The problem.** A real camera pushes one stream to a URL. The guide had it push to `ffmpeg -listen 1`, which took any stream key,
served one connection, ended the call when that closed, and locked the camera out when it did not.

## RTMP and SRT

Each candidate was read for what a stranger could do to it before showing a key.

| Library | Found | Used |
|---|---|---|
| ffmpeg as the listener | One connection to a port, and no way to check a key | No |
| `rml_rtmp` 0.8 | One buffer for all chunk streams, so it cannot take interleaved messages | No |
| `scuffle-rtmp` 0.2 | Its handshake loops on a read of zero bytes; it drops a client that is silent for 2.5 s | No |
| `rtmp-rs` 0.6 | Its server has no TLS. Its AMF decoder copies what a reference points to, so references to references grow exponentially. Its chunk decoder reserves up to 16 MB for each chunk stream | Its handshake, chunk stream and message encoder |
| `srt-tokio` 0.4 | One task shakes hands with everyone, and `srt-protocol` under it has `unimplemented!` for a caller with a passphrase and `todo!` for two control packets | `srt-protocol` alone, on a task for each peer |
| libsrt | The reference, but C++ behind `unsafe`, in the process that holds the cluster's keys | Only as the tests' camera, inside ffmpeg |

Publishing needs only a command's name, its transaction and one string, so `rtmp/session.rs` reads those three and never decodes an
object. It looks at each chunk's header before the library does. Five minutes of fuzzing each found nothing: 5 million runs of `rtmp` (505 edges, the
library's among them) and 34 million of `stream_key`.

## Stream keys

A token is about 170 characters, which nobody types into a camera. A random key is short but needs a database that all ingests share.
So a key is the call's name, an expiry day, a bit for recording and a MAC of 64 bits. Guesses can only be made online, one to a
connection. The price is that a lone key cannot be withdrawn; `serve` has a list of calls, and checks that too.

## A dropout

| Option | For | Against |
|---|---|---|
| A new take at each reconnect, as `publish` did after a stall | Nothing new | Every viewer starts over, and a walk becomes dozens of takes |
| Repeat the last picture, with a flag in the protocol | Newcomers see a picture | A minute of encoding and of recording nothing; a new message through three roles |
| **Send nothing, and go on with the next frame number** | No new mechanism | A newcomer meanwhile reads "Waiting for the camera" |

Relays already tell a viewer when they have no base to send. A viewer that has shown a picture and then hears that says "The camera is
reconnecting", which is also right when the ingest dies or a `publish` loses its uplink. After a dropout of 61 s, a browser that had
stayed and one that had joined meanwhile both had the picture 2 s after ffmpeg was started again, in the same take, and all 270 frames were saved.

The newest connection wins at once. Waiting for its first picture would protect a good stream from a bad one with the same key, but needs two
decoders for a call and a third state, to protect a key's holder from themselves. A clean goodbye also waits the whole 75 s: apps send
one when they reconnect, and the owner has *End now*.

## One process

LiveKit's Ingress starts a process for each stream. Here only ffmpeg decodes what a camera sends, and it is a process already, with a list of
allowed decoders. The tiler gets raw pictures of a checked size, so a thread pool for each call is enough to bound its CPU.

## `serve`

- The relays are child processes, so that one can die as in a cluster. `LocalCluster` would not do: it makes new keys at each start, and listens on loopback.
- One port serves the API and proxies the rest. With a port for each relay, the WebSocket fallback would need ports that office firewalls
  close, and Firefox asks about a self-signed certificate for each port. Listing the proxy's port as the relay's own looked simpler, but relays
  ask each other for their status there, hence `Member::proxy_port`.
- ACME is `instant-acme` with `http-01`. `rustls-acme` wants to own the TLS acceptor, while the relays need the certificate as a file.
- An MP4 is made by running `recording export`, so it is the same code, can be `nice`, and cannot take the server's memory.

**Not tried:** a real camera, Let's Encrypt itself, WebTransport to a name (Chromium wants a public root for that), and SRT beyond
the 71 minutes at which its timestamps wrap.

## Timing a live input: a jitter buffer before the decoder

**The problem.** Live frames were timed by arrival, and a burst played at twice the speed. A clip that was smooth as a file had 17 gaps of
80 ms or more in 12 s over RTMP. A frame that the encoder was not ready for was dropped with its sound. Glass to glass was 376 ms.

### Where bursts are absorbed

| Option | Why not, or why |
|---|---|
| At the viewer: stamp frames by their timestamps and send them at once | No delay is added twice. But playout stops at 260 ms, a silence looks like a dead relay, and each burst would be repeated on every viewer's thin link |
| A fixed buffer at the ingest | Either too short for a bad link, or it spends the whole budget on a good one |
| **An adaptive buffer at the ingest** | No delay on a clean link, and everything downstream sees the even frames that it was built for |

A second of raw 8K is 1.3 GB, so the buffer cannot hold pictures. Four are queued, and beyond that ffmpeg blocks and the stream waits compressed.
That also ends the dropping of sound. The price is that a frame's arrival can be measured only if it is under three frames early. Such
frames set the delay. When there has been none for 10 s the delay is too long by an unknown amount, and frames play 10% faster until one is seen.

With the camera sending every 400 ms (`BURST_MS=400 WIDTH=768 make measure-latency`), Chromium drew 450 frames in 15 s, and the longest gap
was 57 ms, against 64 without bursts. It cost 460 ms of delay.

### What ffmpeg held back

1. **A whole frame,** because even the `rawvideo` encoder is frame-threaded. `-threads 1` on the output.
2. **Sound until the next picture.** A frame leaves with the sound up to the next frame, but the muxer released that sound only once it had
   the next picture. The sound's timestamps are now moved a frame earlier, in packets of 5 ms; AVI counts samples, so nothing else changes.
   (The pipe has since become NUT, which [needs no such shift](bugs/drift-put-sound-seconds-late.md).)

Sound is still the largest part that is ours to pay. At 768 wide on a busy machine it was 177 ms without sound and 312 with, and 287 after the
second change. AAC has the sound of a frame's end some 45 ms after it. Letting pictures go ahead of their sound would save a frame or two, but would take
them from the viewer's margin for retransmission, which is 80 ms.

All these figures are from a 32-core AMD EPYC with a load average over 100, where 1920 wide gave 399 to 420 ms. Both jitter buffers grow with the
scheduler's delays, so they are upper bounds. Two such runs at once, at a fixed size, got only 20 to 26 frames/s and fell 10 s behind: that is
the price of dropping nothing.

Printing the order of chunks for that also showed an old fault: with many cores FLAC's threaded decoder lagged by over a second, the muxer
stopped waiting, and half a second of a file's sound became silence. Sound is now decoded on one thread.

### Colours

ffmpeg's `scale` can convert by each frame's tags, but takes an untagged picture for BT.601, which is wrong for cameras of this size, and
does nothing about primaries or HDR. So a file, or the start of a pushed stream, goes through ffprobe first, and the filter is chosen from
that. The probe also gives the size, so cores are refused or reserved before a decoder starts. A URL that `publish` pulls may be good for only one
connection; it gets `scale`, with BT.709 as the decoder's default. With ffmpeg 8.0 the tests showed the same trap in the export, at 22.7 dB.

### Fisheye

Dual fisheye is 2:1 like a stitched picture. It is recognised by being dark between the circles and lit just inside their tops or bottoms;
a night sky above a blacked-out tripod is dark in both places. It has been tried only on pictures made by ffmpeg's `v360`. Stitching is done
here and not by that filter, because the decision comes after ffmpeg has started, and so that the seam can be blended.
