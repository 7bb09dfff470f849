# Tokens and keys

**The problem.** Three things need a secret that all relays share: tokens for clients, the tickets
that let a viewer change relay after its token has expired, and relays' proof to each other. An
operator should have one file to guard and to rotate, and a site should be able to make a token in
three lines of any language.

| Option | For | Against |
|---|---|---|
| **Shared secrets, one on each line, HS256** | Every JWT library has it; the line is the secret as it stands; a check is one hash for each key, on the shard's own thread | Whoever makes tokens holds the cluster's secret |
| Public keys in a JWKS | The site's key never reaches a relay | Tickets and peers still need a shared secret, so there are two files; a flood of bad tokens buys signature checks on a media thread |
| Client certificates between relays | Standard | Public authorities are ceasing to sign for client use, and relays dial the same ports as browsers |

We took the first. None of this was measured: it was decided by what an operator has to do.

- The secrets for peers and tickets are derived from each key. A site that copies a visitor's input
  into `right` can then be tricked into signing `peer`, and it opens nothing.
- Tokens have no key number. With at most eight keys all are tried, and rotation is only the order
  of lines.
- Files are read each second, and not on SIGHUP, because containers' secrets are swapped without one.
- A certificate is reloaded only if an authority vouches for it. A pinned one is in clients' hands
  and in member lists, and replacing it under them would lock everyone out.
- `monitor` was added to the four rights that we set out with. Without it, Prometheus would hold a
  token that can delete recordings.

**The price,** until tokens [could be revoked](../docs/guide/access.md). Tickets renew themselves, so nothing throws out a viewer who is in. A list of revoked
tokens would need state on every relay, which the design otherwise does without.

**What walking through the guide showed.** We expected a private authority to be enough for a
browser that trusts it. Chromium accepts it for HTTPS and refuses it for WebTransport
(`QUIC_TLS_CERTIFICATE_UNKNOWN`). The viewer fell back to WebSockets by itself, so the page looked
fine, and only its overlay gave it away.

## Certificates that never need renewing

**The problem.** A self-signed certificate lasted 12 days, because browsers pin none that lasts 14. Its hash is in
member lists, in `--pin` and in open pages, so it could not be replaced either. `up` stopped working after 12 days.

| Option | Against |
|---|---|
| Renew it, and publish the old and the new hash | A static list and `--pin` have nobody to publish to, and an open page holds old places |
| A lasting one for native clients; weekly ones for browsers, derived from the cluster's key | Ties TLS to the rotation of keys, and needs signatures that come out the same on each relay |
| **The same, but made from the relay's own public key, with a constant for a signature** | The certificate's bytes are written twice, in Rust and TypeScript. The key is never changed, which is what the 14 days were meant to force |

With the last, a page computes the hash, and no relay tells anyone anything. The signature on a pinned certificate
proves nothing anyway. Chromium 156 and Firefox 153 accept it. With `libfaketime`, a running relay's clock was moved 40
days on: Chromium with the same clock connected, and both browsers with the true one refused. Safari was not tried.

Two wrong guesses: that `rcgen` makes P-256 keys unless told otherwise (P-384), and that a certificate needs no
extension (Chromium cannot read one without). Both times all but two browser tests passed, by falling back to WebSockets.

## What a stranger may hold

- **An unfinished first message** was 4 MiB, because any connection could start with a unit. Limiting its length is
  not enough: a peer can leave out the first byte and fill QUIC's window behind the gap. So the window too is 16 KiB,
  until the machine has had a first message and kept the connection.
- For that to mean anything, a recorder had to check the token in `hello`, and not with the first request. Reading
  that code showed a worse hole: one address may make 700 handshakes a second, a stranger could stay 10 s, and a recorder
  took 4,096 connections. So anyone could stop cameras from saving. Now the oldest stranger makes way.
- **WebSockets** have the HTTP port's rule: no limit for an address until half are taken. A fixed limit would shut out
  the very offices that block UDP.
- **Loopback is no fence against pages.** Any site could open a WebSocket to a relay without keys, or read `/status`
  by pointing a name at 127.0.0.1. Such a relay now checks `Origin` and `Host`, and so does the demo's kill button.
