# One UDP port

## The problem

A relay had a UDP port for each shard and one for its recorder. Many firewalls let out only UDP 443, so their viewers fell back to TCP. Plain `SO_REUSEPORT` picks a
socket by the two addresses, and so sends a phone that changes address to a shard that does not know it.

## The design

With `--one-port` every shard and the recorder keeps a socket of its own, all on one port. Nine steps of classic BPF pick the socket by the tag that begins the connection
ID, which needs no privilege. Our own clients put the tag in their first ID too, so cameras, relays and readers reach exactly the shard or recorder that they want.

| Choice | The other option, and why not |
|---|---|
| The kernel steers | One thread that reads and hands on would be a second hop and a limit on cores |
| A browser stays on the shard that its random first ID gives | Any shard can feed any viewer. The URL is known only after the handshake, and quinn cannot move a connection between endpoints. Passing its packets on would cost each a second thread |
| An endpoint names its shard by number | Keeping the old ports as names would need a table in every client, and two relays on one host could clash in silence |
| The first socket is bound before it allows sharing | Otherwise a second relay on the same port would join the group, and start without an error |
| No receive offload on these sockets | All connections between two such relays have the same addresses. The kernel would join packets for different shards, and steer them by the first. This is from reading, since loopback does not join packets |

Only the chosen options were built. The setting is off by default because of the second and the last row.
