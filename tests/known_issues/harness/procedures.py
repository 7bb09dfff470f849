"""A cluster that is run by the operator's commands."""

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
import uuid

from harness.common import PROGRAM, kill, need, request, wait

RELEASED = os.path.abspath(os.environ.get("RELEASED_PANORELAY", "target/panorelay-fd232922"))
CAMERA = "--synthetic walk --grid 4x2 --top-mbps 0.5"
children, began = [], time.monotonic()


def main(case, seconds=230):
    """Runs `case` in a temporary folder and in namespaces of its own. It returns (is_bug, what it saw)."""
    if "IN_NAMESPACE" not in os.environ:
        # The namespace of processes ends with this script, and so nothing that it has started is left.
        flags = ["-nmpf" if os.geteuid() == 0 else "-rnmpf", "--mount-proc", "--kill-child"]
        os.execvpe(
            "unshare",
            ["unshare", *flags, sys.executable, "-B", *sys.argv],
            {**os.environ, "IN_NAMESPACE": "1"},
        )
    for name in list(os.environ):
        if name.startswith(("PANORELAY", "AWS_", "ETCD", "RUST_")) or name.lower().endswith(
            "_proxy"
        ):
            del os.environ[name]
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    subprocess.run(
        ["mount", "-t", "tmpfs", "none", "/dev/shm"], check=True
    )  # faketime names files there by the ids of processes.
    folder = tempfile.mkdtemp(prefix="ops-")
    os.chdir(folder)
    os.environ.update(HOME=folder, TMPDIR=folder, XDG_STATE_HOME=folder + "/state", ETCDCTL_API="3")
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
    for child in list(children):
        kill(child)
    if "KEEP" in os.environ:
        print("kept", folder)
    else:
        shutil.rmtree(folder, ignore_errors=True)
    print(" ".join(saw.split()), flush=True)
    os._exit(status)


def spawn(words, log="log", env=None, **more):
    streams = {
        "stdin": subprocess.DEVNULL,
        "stdout": subprocess.PIPE,
        "stderr": open(log, "a"),
        **more,
    }
    child = subprocess.Popen(words, text=True, env={**os.environ, **(env or {})}, **streams)
    children.append(child)
    return child


def run(command, env=None, program=None, timeout=100, before=()):
    """Runs `panorelay COMMAND`, and returns its status, its output and its errors."""
    child = spawn([*before, program or PROGRAM, *command.split()], env=env, stderr=subprocess.PIPE)
    out, err = child.communicate(timeout=timeout)
    children.remove(child)
    return child.returncode, out.strip(), err.strip()


def until(what, test, seconds=40):
    return need(wait(test, seconds), f"waited in vain until {what}")


def copy(source, target):
    subprocess.run(["cp", "-a", "--sparse=always", source, target], stderr=subprocess.DEVNULL)


class Etcd:
    """An etcd of one member."""

    def __init__(self, folder="etcd", port=2379):
        self.folder, self.url, self.peer = (
            folder,
            f"http://127.0.0.1:{port}",
            f"http://127.0.0.1:{port + 1}",
        )
        self.identity = f"--data-dir {folder} --name one --initial-cluster one={self.peer} --initial-advertise-peer-urls {self.peer}"
        self.start()

    def start(self):
        urls = f"--listen-client-urls {self.url} --advertise-client-urls {self.url} --listen-peer-urls {self.peer}"
        self.process = spawn(f"etcd {self.identity} {urls}".split(), self.folder + ".log")
        until("etcd answers", lambda: self.ctl("get x").returncode == 0)

    def stop(self):
        kill(self.process)

    def ctl(self, command):
        return subprocess.run(
            f"etcdctl --endpoints {self.url} {command}".split(),
            capture_output=True,
            text=True,
            errors="replace",
        )


class Owner:
    """What the owner of a cluster or of `serve` does, by the API and the commands."""

    def must(self, method, path, body=None, seconds=40, **more):
        """A request that must succeed. It is sent again after a 503, as the guide says."""
        key, last = str(uuid.uuid4()), []
        wait(
            lambda: (
                last.append(self.api(method, path, body, key=key, **more))
                or last[-1][0] not in (0, 503)
            ),
            seconds,
        )
        need(last[-1][0] // 100 == 2, f"{method} {path} got {last[-1]}")
        return last[-1][1]

    def run(self, command, program=None, **more):
        return run(command, self.variables(), program or self.program, **more)

    def events(self, call=None, **more):
        """All events and whether any page says `may_be_short`, or None if a page fails."""
        found, is_short, after = [], False, ""
        while True:
            status, page = self.api(
                "GET", "events?limit=1000" + (f"&call={call}" if call else "") + after, **more
            )
            if status != 200:
                return None
            found, is_short = found + page["events"], is_short or page.get("may_be_short", False)
            if not page["next"]:
                return found, is_short
            after = f"&after={page['next']}"


class Cluster(Owner):
    """Relays with keys, founded as the guide says. Relay n keeps its recordings in NAME/n."""

    def __init__(
        self,
        ids,
        etcd=None,
        name="main",
        base=4000,
        flags=lambda n: "",
        env=None,
        program=None,
        edges=(),
    ):
        self.edges = edges  # These keep no recordings, and have NAME/n as their state folder.
        self.etcd, self.name, self.base, self.flags, self.env, self.program = (
            etcd,
            name,
            base,
            flags,
            env,
            program,
        )
        self.relays, self.lines, self.before = {}, {}, lambda n: []
        os.makedirs(name, exist_ok=True)
        pathlib.Path(f"{name}/keys").write_text(run("key")[1] + "\n")
        self.new_token()
        if program != RELEASED:
            need(self.catalog("init")[0] == 0, "`catalog init` failed")
        self.start(*ids)

    def new_token(self):
        self.token = run(
            f"token --keys {self.name}/keys --call * --right publish,watch,guide,administer --valid 8h"
        )[1]

    def folder(self, n):
        return f"{self.name}/{n}"

    def port(self, n):
        return self.base + 10 * n

    def place(self):
        return (
            f"--etcd {self.etcd.url} --cluster {self.name}"
            if self.etcd
            else f"--catalog {self.name}/catalog"
        )

    def catalog(self, command):
        return run(f"catalog {command} {self.place()}")

    def start(self, *ids, program=None):
        members = pathlib.Path(f"{self.name}/members")
        for n in ids:
            flags = f"relay --id {n} --port {self.port(n)} --http-port {self.port(n)} --threads 1 --keys {self.name}/keys"
            flags += f" {self.flags(n)} {self.place()}" + f" --recordings {self.folder(n)}" * (
                n not in self.edges
            )
            env = {
                **(self.env or {}),
                **({"STATE_DIRECTORY": os.path.abspath(self.folder(n))} if n in self.edges else {}),
            }
            if not self.etcd:
                members.touch()
                flags += f" --members {members}"
            relay = spawn(
                [*self.before(n), program or self.program or PROGRAM, *flags.split()],
                f"{self.name}/{n}.log",
                env,
            )
            need(line := relay.stdout.readline(), f"relay {n} did not start: {self.log(n)[-500:]}")
            self.relays[n], self.lines[n] = relay, line
        self.write_members()

    def write_members(self):
        if not self.etcd:
            pathlib.Path(f"{self.name}/list").write_text("".join(self.lines.values()))
            os.replace(f"{self.name}/list", f"{self.name}/members")

    def log(self, n):
        return pathlib.Path(f"{self.name}/{n}.log").read_text(errors="replace")

    def kill(self, *ids):
        for n in ids:
            relay = self.relays.pop(n)
            relay.kill()
            relay.wait()

    def stop(self, *ids):
        """Sends SIGTERM to them all, and returns their exit statuses."""
        relays = [self.relays.pop(n) for n in ids]
        for relay in relays:
            relay.terminate()
        return [relay.wait(90) for relay in relays]

    def variables(self):
        addresses = ",".join(f"127.0.0.1:{self.port(n)}" for n in list(self.relays))
        return {
            "PANORELAY_RELAY": addresses,
            "PANORELAY_HTTP": addresses,
            "PANORELAY_TOKEN": self.token,
        }

    def status(self):
        status, out, _ = self.run("status --json")
        return json.loads(out) if out.startswith("{") else {}

    def is_safe(self):
        return self.status().get("recordings_are_safe")

    def await_safe(self, seconds=50):
        need(
            wait(self.is_safe, seconds),
            f"`status` does not say that the recordings are safe: {self.run('status')}",
        )

    def api(self, method, path, body=None, key=None, relay=None, token=None):
        port = self.port(relay or min(self.relays, default=1))
        return request(
            f"http://127.0.0.1:{port}/api/{path}", method, body, token or self.token, key
        )
