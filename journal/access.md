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

**The price.** Tickets renew themselves, so nothing throws out a viewer who is in. A list of revoked
tokens would need state on every relay, which the design otherwise does without.

**What walking through the guide showed.** We expected a private authority to be enough for a
browser that trusts it. Chromium accepts it for HTTPS and refuses it for WebTransport
(`QUIC_TLS_CERTIFICATE_UNKNOWN`). The viewer fell back to WebSockets by itself, so the page looked
fine, and only its overlay gave it away.
