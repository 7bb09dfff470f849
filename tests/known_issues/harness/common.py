"""What every harness needs: the programs under test, and a way to say that a case could not be set up."""

import base64
import contextlib
import http.server
import json
import os
import pathlib
import signal
import socket
import ssl
import sys
import threading
import time
import urllib.error
import urllib.request
from pathlib import Path

PROGRAM = os.path.abspath(os.environ.get("PANORELAY", "target/debug/panorelay"))
S3S_FS = os.path.abspath(os.environ.get("S3S_FS", "target/tools/bin/s3s-fs"))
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


def listens(port):
    with socket.socket() as probe:
        return probe.connect_ex(("127.0.0.1", port)) == 0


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


class Webhook(http.server.ThreadingHTTPServer):
    """A back end that keeps the events which it accepts."""

    class Handler(http.server.BaseHTTPRequestHandler):
        def do_POST(self):
            body = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
            if is_up := self.server.is_up:
                self.server.events += body["events"]
                self.server.short += bool(body.get("may_be_short"))
            self.send_response(204 if is_up else 503)
            self.end_headers()

        def log_message(self, *_):
            pass

    def __init__(self, port=9800):
        super().__init__(("127.0.0.1", port), self.Handler)
        self.events, self.short, self.is_up = [], 0, True
        pathlib.Path("webhook-secret").write_bytes(base64.b64encode(os.urandom(32)) + b"\n")
        self.flags = f"--webhook http://127.0.0.1:{port}/ --webhook-secret webhook-secret"
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def handle_error(self, *_):
        """A sender may be killed in the middle of a request."""


def kill(child):
    """Kills a process with all that it has started, as a crash of its machine would."""
    if child.poll() is None:
        for pid in [child.pid, *descendants(child.pid)]:
            with contextlib.suppress(OSError):
                os.kill(pid, signal.SIGKILL)
    child.wait()
