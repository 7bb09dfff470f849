# Membership: etcd advises, and the relay decides

**The problem.** etcd's list is wrong exactly when it matters. A lease expires because a relay died,
but also because it lost touch with etcd while it is still some call's home; and after a partition
every lease has expired at once. A relay that mirrored etcd would then believe itself alone, take
every new call, and be unable to dial the homes of running ones.

## What a relay makes of a missing record

| Option | Verdict |
|---|---|
| Drop the member at once | The failure above |
| Drop it after a delay | Survives a short outage. A live relay that is cut off from etcd alone still becomes undiallable |
| Records without leases | Nothing ever leaves, and admission counts dead relays' capacity for ever |
| **Let it fade** | Chosen |

A missing member is first waited for, for one lease (10 s). It is then listed as draining, with no
capacity: it gets no new work and counts for nothing in admission, but can still be dialled, and a
read of recordings still knows that it is silent. One that has drained is forgotten after ten minutes, and [any other only by an operator](bugs/relays-beyond-a-long-cut-were-forgotten.md). That clock runs
only while etcd answers, and nobody is passed over while most members are missing, or while others
are still coming back. No failover waits for any of this: viewers and cameras have left long before.

## The client

`etcd-client` needs `protoc` wherever the project is built. etcd's JSON gateway dials etcd with the
server's own certificate, which hides the client's. Membership needs six calls, so it uses `tonic`
with the fields that it reads declared by hand, in 100 lines.

A relay that reconnects first renews its lease. If that lives, this is the etcd that it knew, and the
watch resumes from the last revision. Only otherwise does it fetch the whole list. Changes reach the
shards at most twice a second, since each new list has every call ranked anew.

## Cost

`cargo run --release -p panorelay-node --example membership -- 1000`, and `-- 10`: the real client
against one etcd 3.4.23, with records of 16 shards, counting TCP payload without TLS. The figures are
from a development build on a 32-core Xeon VM at 2.3 GHz that was heavily loaded by other work, so
the bytes are sound and the times are pessimistic.

| What happens | Counted for | Bytes from / to each of 10 relays | Of 1,000 relays | The 1,000 agree after |
|---|---|---|---|---|
| Nothing | 30 s | 828 / 954 | 792 / 921 | |
| One is added | 10 s | 341 / 962 | 271 / 975 | 0.7 s |
| One dies | 30 s | 736 / 928 | 768 / 970 | 17.8 s |
| etcd is back, with its disk, after 20 s | 10 s | 515 / 456 | 515 / 450 | 4.9 s |
| All start at once | 10 s | 991 / 3,687 | 946 / 325,070 | 7.4 s |
| A partition heals with every lease expired | 30 s | 1,579 / 4,536 | 1,440 / 329,559 | 17.9 s |

At rest a relay exchanges **under 60 bytes a second with etcd, whatever the size of the cluster**. A
death causes no new connection and no request: only one event on each watch. What grows is the list
itself, 325 bytes for each member, fetched once by a relay that starts or has lost its lease.
Placement sends nothing to etcd at all.

**A wrong guess.** One lease of grace seemed ample. At 1,000 members the healing partition took 27 s
in the first run, some requests timed out (1,236 connections), and for a while a relay's list had
only 997 working members. Hence the rule to wait while others are still coming back. In the run above
no list fell below 1,000; but etcd also healed sooner in it, so the two runs alone do not prove the rule.

## Limits

- Two relays that claim one number at the same instant both write, and the one that is overwritten
  then stays out.
- A relay with a self-signed certificate has a new one after a restart, which the others learn only
  from etcd. Give it a certificate in a file if it must restart while etcd is down.
- etcd's passwords are not supported. Client certificates are.

## The guide to operations, tried

- **Run**, in network namespaces on one machine, with the blocks of steps 1, 3 and 4 and the files in
  `deploy/` as they stand but for paths: three etcd and three relays, a recorded call, Chromium by
  WebSocket and (with `--webtransport-developer-mode`, for the private authority) by WebTransport, a restart of each relay in turn, a fourth relay, a home killed and given an empty disk, and
  all of etcd killed and emptied. The viewer's longest gap between frames was 67 ms, and all 1,975
  frames were verified with two copies.
- **Run** in the same way: Prometheus 2.42 with `deploy/prometheus.yml`, through a drain and a restart.
  All 21 queries of the dashboard returned data. The 11 alert rules pass `promtool check rules`, were
  evaluated, and name only series that exist. None has been seen to fire.
- **Checked but not run:** the systemd unit, and with it step 2 and etcd's own unit.
  `systemd-analyze verify` accepts it, `systemd-analyze security` rates its exposure at 1.7 of 10 (1.8 since it has done without `RemoveIPC`), and all 70
  system calls of a relay traced from start to drain are within its filter.
- **Not run:** the Dockerfile, of which we checked only that the files it copies make a whole workspace;
  Grafana itself; certificates from a public authority.

Watches no longer resume, since [a restored etcd has the leases too](bugs/a-restored-etcd-hid-a-member.md).
