"""If the catalog is lost just after a note has been deleted, `note.deleted` never comes (P326,
P477).

One note is deleted by the API, and two go with their recordings, by the API and by `recording
delete`. Then etcd loses its data, and the catalog is restored by the guide. With --control etcd
is only restarted.
"""

import concurrent.futures
import time

from harness import zones
from harness.common import PROGRAM, NoCase


def case(folder, is_control):
    c, calls = zones.Cluster(folder, archive=True), ["note", "api", "command"]
    [c.must("POST", "/api/calls", {"name": call, "record": True}) for call in calls]
    if any(
        zones.finish(child, 60) != 0
        for child in [
            c.client("camera", f"publish --call {call} {zones.SMALL} --record --duration-s 2")
            for call in calls
        ]
    ):
        raise NoCase("a call was not saved")
    ids = {each["call"]: each["id"] for each in c.must("GET", "/api/recordings")["recordings"]}
    notes = {
        call: c.must(
            "POST", f"/api/calls/{call}/notes", {"text": "A crack", "take": ids[call], "at_s": 1}
        )["id"]
        for call in calls
    }

    def lacking(kind):
        return sorted(set(calls) - {each["call"] for each in c.events() if each["type"] == kind})

    zones.wait_for("the notes' events", lambda: not lacking("note.saved"), 40, 1)
    with concurrent.futures.ThreadPoolExecutor(3) as threads:
        work = [
            threads.submit(c.must, "DELETE", f"/api/calls/note/notes/{notes['note']}"),
            threads.submit(c.must, "DELETE", f"/api/recordings/api/{ids['api']}"),
            threads.submit(c.command, "recording delete command"),
        ]
        if [each.result() for each in work][2][0] != 0:
            raise NoCase("the command did not delete")
    c.kill("e0")
    if not is_control:
        c.wipe("e0")
    time.sleep(2)
    c.start("e0")
    zones.wait_for("etcd's start", lambda: c.etcdctl("endpoint health") is not None, 30)
    if not is_control:
        c.shell(f"{PROGRAM} catalog restore --id {c.id} 0 1 2 --etcd {c.etcd_urls}")
    zones.wait_for("a safe cluster", c.is_safe, 60, 1)
    zones.wait_for(None, lambda: not lacking("note.deleted"), 60, 2)
    left = [len(c.must("GET", f"/api/calls/{call}/notes")["notes"]) for call in calls]
    is_short = c.must("GET", "/api/events?limit=1000")["may_be_short"]
    return (
        lacking("note.deleted") and not is_short,
        f"the calls {calls} have {left} notes left; these lack note.deleted: {lacking('note.deleted')}; may_be_short is {is_short}",
    )


zones.main(case)
