"""A relay's folder is backed up, the relay is restarted 33 times in order, and the folder is put
back while a call is on.

No usage is lost, and the catalog never fails. But that call's bill says `may_be_short`, and so
does every listing of events from then on. The control puts back a backup that is only two
restarts old.
"""

import json
import os
import shutil
import time

from harness.common import CONTROL, PROGRAM, need
from harness.procedures import CAMERA, Cluster, Etcd, copy, main, spawn, until


def case():
    c = Cluster([1, 2, 3], Etcd())
    c.await_safe()

    def restart(meanwhile=lambda: None):
        need(c.stop(3) == [0], "the drain failed")
        meanwhile()
        c.start(3)
        time.sleep(1.5)

    time.sleep(3)
    restart(lambda: copy(c.folder(3), "backup"))
    for _ in range(1 if CONTROL else 33):
        restart()
    c.await_safe()
    camera = spawn(
        [PROGRAM, *f"publish --call hall {CAMERA} --duration-s 20".split()], env=c.variables()
    )
    time.sleep(5)
    need(not c.events()[1], "the events were short before")
    restart(lambda: (shutil.rmtree(c.folder(3)), os.rename("backup", c.folder(3))))
    camera.wait(40)
    [bill] = until(
        "the call is billed",
        lambda: [it for it in (c.events() or [[]])[0] if it["type"] == "call.ended"],
    )
    is_short = c.events()[1]
    return is_short or '"may_be_short": true' in json.dumps(
        bill
    ), f"the page has may_be_short {is_short}, and the bill is {json.dumps(bill)}"


main(case, 300)
