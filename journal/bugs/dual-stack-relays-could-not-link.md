# Dual-stack relays could not link

Found by an independent test of the live core (live-2).

**How it showed.** Relays with `--listen ::` and an IPv4 address to advertise never linked, so viewers had no picture or no tiles.

**Cause.** Answers came from the IPv4-mapped form of the address that was dialled, which was taken for a stranger's. A client's socket had only the family of its first entry.

**Fix.** The socket maps addresses as it sends and makes them canonical as it receives. Clients bind both families where the machine has them (`transport/src/socket.rs`).

**Test.** `a_socket_of_both_families_knows_each_peer_by_the_address_that_it_dialled`, in that file.
