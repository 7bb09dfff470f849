"""Both holders of a call's first take are lost and given up, so reads of the call fail and name
its frames.

The catalog is then moved to another etcd as the guide says. Nobody runs `accept-loss`, but
`fetch` now succeeds without that take, and `status` says that every saved frame has all its
copies. With --lose, etcd is lost in place of the move. With --disks the two relays return on
new disks, and are not given up. The control restarts the relays on the same catalog.
"""

import shutil
import sys
import time

from harness.common import CONTROL, need, wait
from harness.procedures import Cluster, Etcd, main, until


def case():
    c = Cluster([1, 2], Etcd(), flags=lambda n: "--copies 2 --drain-s 3")
    c.await_safe()
    first, saved = c.record("hall")
    c.start(3, 4)
    c.await_safe()
    c.kill(1, 2)
    if "--disks" in sys.argv:
        for n in 1, 2:
            shutil.rmtree(c.folder(n))
        c.start(1, 2)
    else:
        for n in 1, 2:
            need(c.catalog(f"remove-relay {n}")[0] == 0, "a relay was not given up")
    time.sleep(5)
    c.record("hall")
    until("`status` names the loss", lambda: "LOST" in c.run("status")[1])
    status, _, before = c.fetch("hall")
    need(status == 1 and "lost" in before, f"the read did not fail for the loss: {before}")

    id, ids = c.catalog("id")[1], list(c.relays)
    if "--lose" in sys.argv and not CONTROL:
        c.etcd.lose()
    else:
        c.stop(*ids)
        c.etcd = c.etcd if CONTROL else Etcd("etcd2", 2479)
    if not CONTROL:
        need(
            c.catalog(f"restore --id {id} {' '.join(map(str, ids))}")[0] == 0,
            "`catalog restore` failed",
        )
    c.start(*set(ids) - set(c.relays))
    wait(c.is_safe, 30)
    status, frames, said = c.fetch("hall")
    return status == 0, (
        f"`fetch` exits with {status}, and has {sum(take == first for take, _ in frames)} of the first take's {saved} saved frames: "
        f"{said!r}. `status` ends with {c.run('status')[1].splitlines()[-1]!r}"
    )


main(case)
