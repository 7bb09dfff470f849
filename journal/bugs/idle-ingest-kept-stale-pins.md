# An idle ingest kept stale pins

- **Found by** an independent test of the operator's tools.
- **How it showed.** Every relay was given a new disk, and so a new certificate, while an ingest had no call. It then believed none of them.
- **Cause.** A client learns certificates from relays that it believes, and an ingest spoke to relays only in calls.
- **Fix.** An ingest with `--pin` asks for the member list every 2 s, which costs a handshake with each of its entries and two other relays. It also believes the relays that the catalog names.
- **Test.** `a_client_without_a_call_keeps_up_while_every_relay_gets_a_new_certificate`.
