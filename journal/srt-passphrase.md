# SRT's passphrase is the end of the stream key

**The problem.** The stream key was SRT's stream ID, which anyone on the path can read, and a camera with a passphrase was refused.

| Option | Against |
|---|---|
| One passphrase for the ingest, as a flag | The stream ID stays in the clear, so the key can still be read and used by RTMP. Every camera shares the secret |
| The call's name as the ID, and the key as the passphrase | The key also holds its expiry, so the ingest would try 65,536 passphrases |
| **The name and the first group as the ID, and the rest as the passphrase** | Guesses can be made offline |

The first group holds the expiry, the recording bit and 4 bits of the MAC, so any ingest computes the rest without a setting or a database. That leaves 60 secret bits,
and each guess costs 2,048 rounds of PBKDF2.

`srt-protocol` does the cryptography, on RustCrypto's AES, CTR and PBKDF2. Its handshake wants the passphrase in advance, and panics if the key sizes differ, so the key material
is taken out before it looks and put back in its answer. Keys of 128 and 256 bits, and their renewal in mid-stream, were tried against libsrt.

SRT has no challenge, so an overheard handshake is good a second time, and would put its camera out. An ingest remembers the last 16,384 salts. Other ingests learn of them [by the catalog](bugs/an-overheard-handshake-worked-at-another-ingest.md).
