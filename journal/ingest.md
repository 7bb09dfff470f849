# Ingest: libraries for the wire, ffmpeg for the pictures, and one take across a dropout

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

LiveKit's Ingress starts a process for each stream. Here only ffmpeg parses what a camera sends, and it is a process already, with a list of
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
