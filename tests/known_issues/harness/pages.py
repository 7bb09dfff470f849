"""Three relays, an ingest, a camera and a browser."""

import base64
import hmac
import json
import os
import pathlib
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import traceback
import urllib.error
import urllib.request

from harness.common import PROGRAM, need

ROOT = pathlib.Path.cwd()
CAMERA = "--synthetic walk --grid 4x2 --top-mbps 0.5"


def main(case, seconds=230):
    """Runs `case` in a temporary folder and in namespaces of its own. It returns (is_bug, what it saw)."""
    if "IN_NAMESPACE" not in os.environ:
        # Every process ends with this script, which is the first of its namespace.
        flags = ["-nmpf" if os.geteuid() == 0 else "-rnmpf", "--mount-proc", "--kill-child"]
        os.execvpe(
            "unshare",
            ["unshare", *flags, sys.executable, "-B", *sys.argv],
            {**os.environ, "IN_NAMESPACE": "1"},
        )
    for name in list(os.environ):
        if name.startswith(("PANORELAY", "AWS_", "RUST_")) or name.lower().endswith("_proxy"):
            del os.environ[name]
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    folder = tempfile.mkdtemp(prefix="site-")
    os.chdir(folder)
    os.environ.update(HOME=folder, TMPDIR=folder, XDG_STATE_HOME=folder + "/state")
    for number in signal.SIGALRM, signal.SIGTERM, signal.SIGINT:
        signal.signal(number, lambda *_: need(False, "out of time"))
    signal.alarm(seconds)
    try:
        is_bug, saw = case()
        status, saw = int(bool(is_bug)), ("BUG: " if is_bug else "OK: ") + saw
    except Exception as error:
        traceback.print_exc()
        status, saw = 2, f"NO CASE: {error}"
    signal.alarm(0)
    for child in children:
        child.kill()
        child.wait()
    if "KEEP" in os.environ:
        print("kept", folder)
    else:
        shutil.rmtree(folder, ignore_errors=True)
    print(" ".join(saw.split()), flush=True)
    os._exit(status)


children = []


def spawn(words, log="log", env=None, **more):
    streams = {
        "stdin": subprocess.DEVNULL,
        "stdout": subprocess.PIPE,
        "stderr": open(log, "a"),
        **more,
    }
    children.append(
        subprocess.Popen(words, text=True, env={**os.environ, **(env or {})}, **streams)
    )
    return children[-1]


def run(words, env=None, **more):
    """Runs a list of words, or `panorelay` with the words of a text."""
    words = [PROGRAM, *words.split()] if isinstance(words, str) else words
    return subprocess.run(
        words,
        capture_output=True,
        text=True,
        stdin=subprocess.DEVNULL,
        env={**os.environ, **(env or {})},
        **more,
    )


def wait(test, seconds):
    """What `test` returns, as soon as that is true or the time is up."""
    deadline = time.monotonic() + seconds
    while not (found := test()) and time.monotonic() < deadline:
        time.sleep(0.5)
    return found


def until(what, test, seconds=40):
    return need(wait(test, seconds), f"waited in vain until {what}")


def request(url, method="GET", body=None, token=None, context=None):
    headers = {"Content-Type": "application/json", "Authorization": f"Bearer {token}"}
    asked = urllib.request.Request(
        url, None if body is None else json.dumps(body).encode(), headers, method=method
    )
    try:
        with urllib.request.urlopen(asked, timeout=30, context=context) as answer:
            status, text = answer.status, answer.read()
    except urllib.error.HTTPError as error:
        status, text = error.code, error.read()
    except OSError as error:
        return 0, str(error)
    try:
        return status, json.loads(text)
    except ValueError:
        return status, text.decode(errors="replace")


def sign(**claims):
    """A token, made as "Making tokens yourself" says."""

    def encode(data):
        return base64.urlsafe_b64encode(data).rstrip(b"=")

    claims = {"exp": int(time.time()) + 3600, **claims}
    signed = b".".join(
        encode(json.dumps(it).encode()) for it in ({"alg": "HS256", "typ": "JWT"}, claims)
    )
    key = pathlib.Path("keys").read_bytes().strip()
    return (signed + b"." + encode(hmac.digest(key, signed, "sha256"))).decode()


class Cluster:
    """Three relays in three zones, with keys, founded as the guide says. Relay n has the ports 4000 + 10 n."""

    def __init__(self, flags=lambda n: "", env=None, etcd=None):
        catalog = f"--etcd {etcd}" if etcd else "--catalog catalog"
        pathlib.Path("keys").write_text(run("key").stdout)
        pathlib.Path("members").touch()
        need(run(f"catalog init {catalog}").returncode == 0, "`catalog init` failed")
        self.token = sign(call="*", right=["publish", "guide", "administer"])
        self.relays, lines = {}, []
        for n in 1, 2, 3:
            words = f"relay --id {n} --zone z{n} --port {self.port(n)} --http-port {self.port(n)} --threads 1 --keys keys"
            words += f" {catalog} --recordings relay{n} {flags(n)}" + (
                "" if etcd else " --members members"
            )
            self.relays[n] = spawn([PROGRAM, *words.split()], f"relay{n}.log", env)
            lines.append(need(self.relays[n].stdout.readline(), f"relay {n} did not start"))
        pathlib.Path("list").write_text("".join(lines))
        os.replace("list", "members")
        for n in self.relays:
            until("the relays are ready", lambda: request(f"{self.url(n)}/ready")[0] == 200)

    def port(self, n):
        return 4000 + 10 * n

    def url(self, n=None):
        return f"http://127.0.0.1:{self.port(n or min(self.relays))}"

    def addresses(self):
        return ",".join(f"127.0.0.1:{self.port(n)}" for n in self.relays)

    def api(self, method, path, body=None, token=None):
        """A request, which is sent again after a 503."""
        last = []
        wait(
            lambda: (
                last.append(request(f"{self.url()}/api/{path}", method, body, token or self.token))
                or last[-1][0] not in (0, 503)
            ),
            30,
        )
        return last[-1]

    def must(self, method, path, body=None, token=None):
        status, answer = self.api(method, path, body, token)
        need(status // 100 == 2, f"{method} {path} got {status} {answer}")
        return answer

    def command(self, words, token=None, log="commands.log"):
        env = {"PANORELAY_RELAY": self.addresses(), "PANORELAY_TOKEN": token or self.token}
        return spawn([PROGRAM, *words.split()], log, env, stdout=open(log, "a"))

    def events(self, call, kind=None):
        events = self.must("GET", f"events?call={call}&limit=1000")["events"]
        return [it for it in events if kind in (None, it["type"])]

    def ingest(self, n, flags=""):
        """Starts an ingest of the pool, whose ports are 5000 + 10 n (HTTP) and the three after it (RTMP first)."""
        port = 5000 + 10 * n
        words = f"ingest --keys keys --catalog catalog --relay {self.addresses()} --spool spool{n} --http-port {port}"
        words += f" --rtmp-port {port + 1} --rtmps-port {port + 2} --srt-port {port + 3} {flags}"
        ingest = spawn([PROGRAM, *words.split()], f"ingest{n}.log")
        need(ingest.stdout.readline(), f"ingest {n} did not start")
        return ingest
