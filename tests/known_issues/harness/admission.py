"""Relays on cores of their own, with `bench` as the load."""

import json
import os
import pathlib
import re
import resource
import shutil
import signal
import ssl
import subprocess
import sys
import tempfile
import threading
import time
import traceback
import urllib.request

from harness.common import PROGRAM, NoCase, need

CORES = sorted(os.sched_getaffinity(0))
ETCD = "http://127.0.1.1:2379"
CGROUPS = pathlib.Path("/sys/fs/cgroup")
IS_CGROUP_V1 = (CGROUPS / "cpu/cpu.cfs_quota_us").exists()


def within(seconds, holds):
    deadline = time.monotonic() + seconds
    while not holds():
        if time.monotonic() > deadline:
            return False
        time.sleep(0.1)
    return True


def main(case):
    """Runs case(cluster), which returns (whether the bug is there, what it saw), and exits."""
    if "IN_NAMESPACE" not in os.environ:
        os.execvpe(
            "unshare",
            ["unshare", "-n", "-m", sys.executable, "-B", *sys.argv],
            {**os.environ, "IN_NAMESPACE": "1"},
        )
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    sys.stdout.reconfigure(line_buffering=True)
    cluster = Cluster()
    try:
        cluster.prepare()
        is_there, saw = case(cluster)
        status, line = int(bool(is_there)), ("BUG: " if is_there else "ok: ") + saw
    except Exception as error:
        if not isinstance(error, NoCase):
            traceback.print_exc()
        status, line = 2, f"could not set up: {error}"
    finally:
        cluster.stop()
    print(line)
    sys.exit(status)


def ip(n):
    return f"10.97.0.{n + 1}"


class Cluster:
    def __init__(self):
        self.folder = pathlib.Path(tempfile.mkdtemp(prefix="panorelay-edge-"))
        self.children, self.relays, self.commands, self.groups = [], {}, {}, {}
        # If this is set, each relay may use only this share of a core, in each 5 ms.
        self.quota = 0
        self.env = {
            k: v for k, v in os.environ.items() if "PANORELAY" not in k and "proxy" not in k.lower()
        }
        self.env |= {"HOME": str(self.folder), "XDG_STATE_HOME": str(self.folder / "state")}

    def sh(self, command):
        done = subprocess.run(
            ["sh", "-ec", command], capture_output=True, text=True, cwd=self.folder, env=self.env
        )
        need(done.returncode == 0, f"`{command[:80]}` failed: {done.stderr.strip()}")
        return done.stdout.strip()

    def spawn(self, words, log, cores=None, pipe=False, **more):
        pin = ["taskset", "-c", ",".join(map(str, cores))] if cores else []
        with open(self.folder / f"{log}.log", "a") as out:
            child = subprocess.Popen(
                [*pin, *map(str, words)],
                stdout=subprocess.PIPE if pipe else out,
                stderr=out,
                cwd=self.folder,
                env=self.env,
                text=True,
                **more,
            )
        self.children.append(child)
        return child

    def log(self, name):
        return (self.folder / f"{name}.log").read_text(errors="replace")

    def prepare(self):
        self.sh(f"mount -t tmpfs -o size=12g none {self.folder}")
        new = "-newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -days 2"
        self.sh(
            f"""cd {self.folder}; umask 077; ip link set lo up; ip addr add 10.98.0.1/32 dev lo
            ip route add local 10.97.0.0/16 dev lo src 10.98.0.1
            openssl req -x509 {new} -subj /CN=ca -keyout ca-key.pem -out ca.pem
            openssl req -x509 {new} -subj /CN=relay -CA ca.pem -CAkey ca-key.pem -addext basicConstraints=CA:FALSE \
              -addext subjectAltName=DNS:relay.test -keyout key.pem -out cert.pem
            {PROGRAM} key > keys"""
        )
        self.token = self.sh(
            f"{PROGRAM} token --keys keys --call '*' --right publish,watch,read,administer --valid 8h"
        )
        self.owner = self.sh(
            f"{PROGRAM} token --keys keys --call '*' --right administer,publish,guide --valid 8h"
        )
        self.access = ["--token", self.token, "--server-name", "relay.test", "--ca", "ca.pem"]
        trust = ssl.create_default_context(cafile=self.folder / "ca.pem")
        trust.check_hostname = False
        self.opener = urllib.request.build_opener(
            urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=trust)
        )

    def start(self, cores, zones=3, flags="", etcd_cores=None):
        """Founds a cluster with a relay for each list of cores. A relay has a shard for each of its cores, unless `flags` say."""
        urls = f"--listen-client-urls {ETCD} --advertise-client-urls {ETCD} --listen-peer-urls http://127.0.1.1:2380"
        self.etcd = self.spawn(f"etcd --data-dir etcd {urls}".split(), "etcd", etcd_cores)
        need(within(20, lambda: "ready to serve" in self.log("etcd")), "etcd did not start")
        self.sh(f"{PROGRAM} catalog init --etcd {ETCD}")
        for n, own in enumerate(cores):
            self.add(n, own, f"--zone z{n % zones} {flags(n) if callable(flags) else flags}")
        self.await_ready()

    def add(self, n, cores, flags):
        threads = "" if "--threads" in flags else f"--threads {len(cores)}"
        words = f"relay --id {n} --listen {ip(n)} --recordings disk{n} --sync-log syncs{n} --keys keys --etcd {ETCD} {threads} {flags}"
        self.commands[n] = (
            [
                PROGRAM,
                *words.split(),
                "--certificate",
                "cert.pem",
                "--certificate-key",
                "key.pem",
                *self.access[2:],
            ],
            cores,
        )
        self.restart(n)

    def await_ready(self):
        def ready():
            return len(
                re.findall(r"\d+ +ready ", self.run("status", "--http", self.entries(8080)).stdout)
            ) == len(self.relays)

        need(within(40, ready), "the relays did not start: " + self.log("relay0")[-400:])

    def restart(self, *relays):
        for n in relays:
            words, cores = self.commands[n]
            enter = (
                ["sh", "-c", f'echo $$ > {self.group(n)}/cgroup.procs && exec "$@"', "sh"]
                if self.quota
                else []
            )
            self.relays[n] = self.spawn([*enter, *words], f"relay{n}", cores)

    def group(self, n):
        """A control group that holds a relay to the quota."""
        if n not in self.groups:
            self.groups[n] = (
                CGROUPS / "cpu" if IS_CGROUP_V1 else CGROUPS
            ) / f"{self.folder.name}-{n}"
            self.groups[n].mkdir()
            self.set_quota(self.quota)
        return self.groups[n]

    def set_quota(self, share):
        self.quota, allowed = share, max(1000, round(5000 * share))
        for group in self.groups.values():
            for name, text in (
                [("cpu.cfs_period_us", 5000), ("cpu.cfs_quota_us", allowed)]
                if IS_CGROUP_V1
                else [("cpu.max", f"{allowed} 5000")]
            ):
                (group / name).write_text(str(text))

    def signal(self, number, *relays):
        for n in relays:
            self.relays[n].send_signal(number)

    def kill(self, *relays):
        self.signal(signal.SIGKILL, *relays)
        for n in relays:
            self.relays.pop(n).wait()

    def make_call(self, name, **settings):
        self.get(
            min(self.relays), "/api/calls", {"title": "Tour", "name": name, **settings}, timeout=20
        )

    def entries(self, port=4433, relays=None):
        return ",".join(
            f"{ip(n)}:{port}" for n in sorted(self.commands if relays is None else relays)
        )

    def run(self, *words):
        return subprocess.run(
            [PROGRAM, *map(str, words), *self.access],
            capture_output=True,
            text=True,
            cwd=self.folder,
            env=self.env,
        )

    def get(self, n, path, body=None, method=None, timeout=3):
        headers = {"Authorization": "Bearer " + self.owner, "Content-Type": "application/json"}
        data = None if body is None else json.dumps(body).encode()
        return (
            self.opener.open(
                urllib.request.Request(f"https://{ip(n)}:8080{path}", data, headers, method=method),
                timeout=timeout,
            )
            .read()
            .decode()
        )

    def status(self, n=None):
        return json.loads(self.get(min(self.relays) if n is None else n, "/status", timeout=10))

    def at(self, second):
        time.sleep(max(0, self.zero + second - time.time()))

    def camera(self, call, flags, cores=None, via=None, **more):
        return Printer(
            self.spawn(
                [
                    PROGRAM,
                    "publish",
                    "--call",
                    call,
                    "--relay",
                    self.entries(relays=via),
                    *self.access,
                    *flags.split(),
                ],
                "cameras",
                cores,
                True,
                **more,
            )
        )

    def viewer(self, call, flags="", cores=None, via=None):
        return Printer(
            self.spawn(
                [
                    PROGRAM,
                    "watch",
                    "--json",
                    "--call",
                    call,
                    "--relay",
                    self.entries(relays=via),
                    *self.access,
                    *flags.split(),
                ],
                "viewers",
                cores,
                True,
            )
        )

    def stop(self):
        for child in self.children:
            child.kill()
        for child in self.children:
            child.wait()
        for group in self.groups.values():
            within(3, lambda: subprocess.run(["rmdir", group], capture_output=True).returncode == 0)
        if "KEEP" in os.environ:
            shutil.rmtree(os.environ["KEEP"], ignore_errors=True)
            shutil.copytree(
                self.folder,
                os.environ["KEEP"],
                ignore=shutil.ignore_patterns("disk*", "etcd", "syncs*", "state", "*.pem", "keys"),
            )
        subprocess.run(["umount", "-l", self.folder], capture_output=True)
        shutil.rmtree(self.folder, ignore_errors=True)


class Printer:
    """A command, and the lines that it has printed."""

    def __init__(self, child):
        self.child, self.lines = child, []
        threading.Thread(
            target=lambda: [self.lines.append(line) for line in child.stdout], daemon=True
        ).start()

    def last(self):
        return json.loads(self.lines[-1]) if self.lines else {}
