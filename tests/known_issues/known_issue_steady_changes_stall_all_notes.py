"""The 25 notes of one call on `serve` are changed 55 times a minute, which is within the limit of
60. Changes get slower, and then stop being answered. The notes of another call cannot be listed
within the 20 s that the player waits. With --control notes are added at the same pace. It takes
up to seven minutes.
"""

import threading
import time
from collections import Counter

from harness.common import CONTROL
from harness.notes import Serve, each, run, say


def case(world):
    serve = Serve(world)
    at = dict(take=serve.record("hall")["id"], at_s=1)
    serve.add_note("yard", "another customer's", **at)
    notes = each(lambda nth: serve.add_note("hall", f"note {nth}", **at), range(25), 5)
    answers, waits, began = [], [0], time.monotonic()

    def write(nth):
        asked, path = time.monotonic(), f"calls/hall/notes/{notes[nth % 25]['id']}"
        request = (
            ("POST", "calls/hall/notes", {"text": f"text {nth}", **at})
            if CONTROL
            else ("PATCH", path, {"text": f"text {nth}"})
        )
        answers.append((serve.request(*request)[0], time.monotonic() - asked))

    def read():
        while True:
            asked = time.monotonic()
            serve.request("GET", "calls/yard/notes", timeout=21)
            waits.append(time.monotonic() - asked)
            time.sleep(2)

    threading.Thread(target=read, daemon=True).start()
    for nth in range(360):
        threading.Thread(target=write, args=(nth,), daemon=True).start()
        time.sleep(1.09)
        if nth % 30 == 29:
            say(
                len(answers),
                "answers",
                dict(Counter(it[0] for it in answers)),
                f"the last took {answers[-1][1]:.1f} s, and the other call's list {waits[-1]:.1f} s",
            )
        if max(waits) > 20:
            break
    return max(waits) > 20, (
        f"after {time.monotonic() - began:.0f} s, {nth + 1 - len(answers)} of {nth + 1} writes are unanswered, one took "
        f"{max(it[1] for it in answers):.0f} s, and another call's one note took up to {max(waits):.0f} s to list"
    )


run(case)
