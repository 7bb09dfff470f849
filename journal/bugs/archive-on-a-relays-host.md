# Relays dropped frames for an archive that their own host served

Reports: none; left open by the fix of archive-2.

A relay in a container or virtual machine relied on a share of its own host's, unless a relay advertised that address. Any bucket was relied on, even an S3 server on `127.0.0.1`. Losing that one machine lost recordings.

An address that is not the relay's own was taken for another machine's.

Nothing that a relay can see settles it. A gateway's or private address catches Docker's bridge, and misses a bridged guest or a host's second address. A boot id is shared by containers and not by virtual machines, and NFS and S3 do not tell
their server's. Even a relay on bare metal may be the host of the server. So the operator is asked: with `--archive-is-apart` a relay relies on a share or a named endpoint as it did before, all its own checks included. Without, it copies its frames there,
keeps them, and says why in its log and in `panorelay status`. Only a cloud provider's own endpoint needs no word. An endpoint at the relay's own address or a member's counts as that relay's disk, whatever was said.

**Cost:** a new flag, which every site with a share or its own S3 server must add, or its disks fill. A wrong word still loses recordings with that machine.

Tests: `relays_in_containers_do_not_rely_on_their_host_under_another_address`, `only_a_providers_own_bucket_is_apart_without_the_operators_word`, `a_bucket_that_this_machine_serves_is_not_apart`.
