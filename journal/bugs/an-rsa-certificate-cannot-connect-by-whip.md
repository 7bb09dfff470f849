# The call's `problem` named no cause when a WHIP sender had an RSA certificate

**Found by.** An independent test of WHIP (whip-12).

**How it showed.** GStreamer, and ffmpeg with an RSA certificate, got 201 and then no connection. The `problem` was "cannot use the input: it has no pictures".

**Cause.** str0m's DTLS asks only for a certificate of ECDSA, so such a sender shows none, and the handshake fails. The ingest said so, in the library's words. But the stream of a recorded call has a decoder of its own, which then found no picture and replaced the `problem`. A peer that tiled it never heard the cause. Any other fault of a WHIP sender went the same way.

**Fix.** The fault is noted with the connection, and stands in for the decoder's words, at a peer too. It names RSA and ECDSA.
That was enough for aiortc, but not for ffmpeg, which is the server of DTLS. It finds no cipher in common and only says goodbye, so a goodbye during the handshake is named too.

**What is left.** Such a sender still cannot connect. The library's list of signatures is a constant, and the handshake's hash covers it, so only a fork could add RSA. Its other back end is OpenSSL, which the program does not link. Asking for no certificate would work, but would leave the sender unauthenticated. RFC 8827 requires only ECDSA.

**Test.** `a_whip_sender_with_an_rsa_certificate_is_named_as_the_problem_wherever_it_is_tiled` and `only_a_sender_that_leaves_during_the_handshake_is_asked_about_its_certificate`.
