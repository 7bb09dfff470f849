"""The archive loses a note that has been retired to it. Another note is added to that recording,
and the catalog is then moved.

`GET /notes` and `fetch` now succeed without the first note, and `status` is clean. The control
adds no second note, and both fail. With --import the archive loses a take, and an older take is
then imported into its call. Only the first start has a --set, so that the first note or take is
retired and forgotten at once.
"""

import os
import pathlib
import shutil
import sys

from harness.common import CONTROL, need, wait
from harness.procedures import Cluster, Etcd, main, until

SOON = "--set catalog.scan_interval=5000ms --set catalog.retire_after=3000ms --set recorder.forget_archived_after=2000ms"


def case():
    os.mkdir("archive")
    more, by_import = SOON, "--import" in sys.argv
    c = Cluster(
        [1, 2, 3],
        Etcd(),
        flags=lambda n: f"--archive archive --trust-archive-disk --drain-s 3 {more}",
    )
    c.await_safe()
    if by_import:
        c.record("older")
        need(c.run("recording fetch older")[0] == 0, "the fetch failed")
    take, _ = c.record("hall")
    by_import or c.note("hall", take, "first")
    until(
        "the disks have forgotten it",
        lambda: not list(pathlib.Path("main").glob("*/hall*.log")),
        90,
    )
    c.stop(1, 2, 3)
    more = ""
    c.start(1, 2, 3)
    c.await_safe()
    for kind in "frames", "manifests":
        shutil.rmtree(f"archive/{kind}/hall" + "@notes" * (not by_import))
    if not CONTROL and by_import:
        need(c.run("recording import older.panorec --call hall")[0] == 0, "the import failed")
    elif not CONTROL:
        c.note("hall", take, "second")
    need(c.fetch("hall")[0] == 1, "the loss did not fail a read")

    id = c.catalog("id")[1]
    c.stop(1, 2, 3)
    c.etcd = Etcd("etcd2", 2479)
    need(c.catalog(f"restore --id {id} 1 2 3")[0] == 0, "`catalog restore` failed")
    c.start(1, 2, 3)
    wait(c.is_safe, 25)
    status, _, said = c.fetch("hall")
    return status == 0, (
        f"take {take}: `fetch` exits with {status}: {said!r}. The notes are {c.notes('hall')}, "
        f"and `status` ends with {c.run('status')[1].splitlines()[-1]!r}"
    )


main(case)
