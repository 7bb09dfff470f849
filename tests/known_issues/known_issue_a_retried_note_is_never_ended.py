"""A note whose relay dies as it saves it is confirmed on a retry, and is left as a take without an
end. Its finished recording can then not be read from the archive alone without --partial (P142,
P313).

Notes are posted to one relay, which is killed meanwhile and started again. Each is sent again
to another, with its key. There are up to four rounds. With --control the relay is killed only
once it has answered them all.

It shows only now and then.
"""

import concurrent.futures
import time

from harness import zones
from harness.common import NoCase
from harness.zones import now


def case(folder, is_control):
    c = zones.Cluster(folder, relays=4, archive=True)
    c.must("POST", "/api/calls", {"name": "hall", "record": True})
    if (
        zones.finish(
            c.client("camera", f"publish --call hall {zones.SMALL} --record --duration-s 3"), 60
        )
        != 0
    ):
        raise NoCase("the call was not saved")
    take, notes = c.must("GET", "/api/recordings?call=hall")["recordings"][0]["takes"][0], set()

    def unended():
        return [
            row
            for row in (zones.json_in(c.command("recording list --json hall@notes")[1]) or {}).get(
                "takes", []
            )
            if row["account"]["manifest"].get("ended") is None
        ]

    def post(key, after):
        time.sleep(after)
        body = {"text": key, "take": take, "at_s": 1}
        status, answer = c.api("POST", "/api/calls/hall/notes", body, "r3", key=key)
        answered.append(status)
        while status in (0, 503):
            time.sleep(2)
            status, answer = c.api("POST", "/api/calls/hall/notes", body, "r0", key=key)
        notes.update([answer["id"]] if status == 201 else [])

    for turn in range(1 if is_control else 4):
        with concurrent.futures.ThreadPoolExecutor(12) as threads:
            answered = []
            posts = [
                threads.submit(post, f"note {turn} {number}", number * 0.03) for number in range(12)
            ]
            zones.wait_for(
                "an answer", lambda: len(answered) >= (12 if is_control else 1), 30, 0.002
            )
            c.kill("r3")
            [each.result() for each in posts]
        c.start("r3")
        zones.wait_for("a safe cluster", c.is_safe, 40, 1)
        if unended():
            break
    saved = now()

    def read():
        return c.command("recording fetch hall -o hall.panorec --archive s3://bucket/archive")

    zones.wait_for(None, lambda: read()[0] == 0, saved + 150 - now(), 5)
    code, said = read()
    listed = len(c.must("GET", "/api/calls/hall/notes")["notes"])
    print(c.command("recording list hall@notes")[1])
    return (
        code,
        f"{len(notes)} notes were confirmed and {listed} are listed; after {now() - saved:.0f} s a fetch from the archive alone exits with {code}: {said.splitlines()[-1]}",
    )


zones.main(case)
