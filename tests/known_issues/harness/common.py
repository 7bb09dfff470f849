"""What every harness needs: the programs under test, and a way to say that a case could not be set up."""

import contextlib
import http.server
import json
import os
import pathlib
import signal
import ssl
import sys
import time
import urllib.error
import urllib.request
from pathlib import Path

PROGRAM = os.path.abspath(os.environ.get("PANORELAY", "target/debug/panorelay"))
CONTROL = "--control" in sys.argv


class NoCase(Exception):
    """The case could not be set up."""


def need(truth, what):
    """Checks a step of the set-up, which is not the bug."""
    if not truth:
        raise NoCase(f"this step failed: {what}")
    return truth


def until(what, test, seconds=30, pause=0.2, must=True):
    deadline = time.monotonic() + seconds
    while time.monotonic() < deadline:
        if found := test():
            return found
        time.sleep(pause)
    if must:
        raise NoCase(f"timed out waiting until {what}")
    return None


def family(pid):
    found = [pid]
    for path in Path(f"/proc/{pid}/task").glob("*/children"):
        try:
            for child in path.read_text().split():
                found += family(int(child))
        except OSError:
            pass
    return found


def descendants(pid):
    found = []
    with contextlib.suppress(OSError):
        for path in pathlib.Path(f"/proc/{pid}/task").glob("*/children"):
            with contextlib.suppress(OSError):
                for child in map(int, path.read_text().split()):
                    found += [child, *descendants(child)]
    return found


def wait(test, seconds, every=0.3):
    """What `test` returns, as soon as that is true or the time is up."""
    deadline = time.monotonic() + seconds
    while not (found := test()) and time.monotonic() < deadline:
        time.sleep(every)
    return found


def request(url, method="GET", body=None, token=None, key=None):
    headers = {
        "Content-Type": "application/json",
        "Authorization": f"Bearer {token}",
        **({"Idempotency-Key": key} if key else {}),
    }
    asked = urllib.request.Request(
        url, None if body is None else json.dumps(body).encode(), headers, method=method
    )
    try:
        with urllib.request.urlopen(
            asked, context=ssl._create_unverified_context(), timeout=40
        ) as answer:
            status, text = answer.status, answer.read()
    except urllib.error.HTTPError as error:
        status, text = error.code, error.read()
    except (OSError, http.client.HTTPException) as error:
        return 0, str(error)
    try:
        return status, json.loads(text)
    except ValueError:
        return status, text


def kill(child):
    """Kills a process with all that it has started, as a crash of its machine would."""
    if child.poll() is None:
        for pid in [child.pid, *descendants(child.pid)]:
            with contextlib.suppress(OSError):
                os.kill(pid, signal.SIGKILL)
    child.wait()
