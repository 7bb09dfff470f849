"""The catalog is moved from a folder to etcd, but the ingest's settings are forgotten. It needs
ffmpeg.

The ingest starts on the former catalog without a word, and goes by the calls as they were. A
stream key that the owner then replaces still goes live and is recorded. The control gives the
ingest the new catalog.
"""

import pathlib
import re
import time

from harness.common import CONTROL, PROGRAM, need
from harness.procedures import Cluster, Etcd, main, push, spawn


def case():
    c = Cluster([1, 2, 3], flags=lambda n: "--drain-s 3")
    c.await_safe()
    id, former = c.catalog("id")[1], c.place()

    def start_ingest(place):
        words = f"ingest --keys main/keys {place} --spool spool --keep-size --cores 16 --http-port 8200 --relay {c.variables()['PANORELAY_RELAY']}"
        ingest = spawn([PROGRAM, *words.split()], "ingest.log")
        ingest.stdout.readline()
        time.sleep(5)
        return ingest

    ingest = start_ingest(former)
    call = c.must("POST", "calls", {"name": "hall", "record": True})
    need(call["rtmp_url"], "the API knows no ingest")
    ingest.terminate()
    ingest.wait(40)
    c.stop(1, 2, 3)
    c.etcd = Etcd()
    need(c.catalog(f"restore --id {id} 1 2 3")[0] == 0, "the restore failed")
    c.start(1, 2, 3)
    c.await_safe()
    start_ingest(c.place() if CONTROL else former)

    c.must("POST", "calls/hall/replace-key")
    time.sleep(5)
    push(call, 8).wait(60)
    time.sleep(3)
    seconds = sum(it["seconds"] for it in c.recordings("hall"))
    warnings = len(re.findall("WARN|ERROR", pathlib.Path("ingest.log").read_text()))
    return (
        seconds,
        f"a camera with the replaced key has recorded {seconds} s. The ingest has logged {warnings} warnings, and `status` is {'' if c.is_safe() else 'not '}clean",
    )


main(case)
