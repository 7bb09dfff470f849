"""A camera on a host of its own, behind a link that can delay or lose single packets."""

import collections
import contextlib
import fcntl
import heapq
import http.client
import json
import os
import re
import select
import shutil
import signal
import ssl
import struct
import subprocess
import sys
import tempfile
import threading
import time
import traceback
import uuid
from pathlib import Path

from harness.common import PROGRAM, NoCase, family, need, until

BEGAN = time.monotonic()
SERVER, CAMERA = "10.9.0.1", "10.9.0.2"


def say(*words):
    print(f"[{time.monotonic() - BEGAN:6.1f}]", *words, flush=True)


def run(case):
    """Runs `case(world)` in a network namespace. It returns whether the bug showed, and a sentence."""
    if not os.environ.get("WHIP_FINDS_INSIDE"):
        os.environ["WHIP_FINDS_INSIDE"] = "1"
        os.execvp(
            "unshare",
            ["unshare", "-n" if os.geteuid() == 0 else "-rn", sys.executable, "-B", *sys.argv],
        )
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    world = World()
    try:
        is_bug, sentence = case(world)
        code, sentence = int(is_bug), ("BUG: " if is_bug else "OK: ") + sentence
    except NoCase as why:
        code, sentence = 2, f"NO CASE: {why}"
    except Exception as why:
        traceback.print_exc()
        code, sentence = 2, f"NO CASE: {why!r}"
    finally:
        world.close()
    print(sentence, flush=True)
    os._exit(code)


class World:
    def __init__(self):
        self.folder = Path(tempfile.mkdtemp(prefix="whip-"))
        self.processes = []
        self.env = {
            k: v
            for k, v in os.environ.items()
            if not k.startswith("PANORELAY") and "proxy" not in k.lower()
        }
        self.env.update(
            HOME=str(self.folder),
            XDG_STATE_HOME=str(self.folder / "state"),
            TMPDIR=str(self.folder),
            NO_COLOR="1",
        )

    def start(self, name, *arguments, stdin=subprocess.DEVNULL, **env):
        path = self.folder / f"{name}-{uuid.uuid4().hex[:8]}"
        with open(f"{path}.out", "w") as out, open(f"{path}.err", "w") as err:
            process = subprocess.Popen(
                [str(it) for it in arguments],
                stdin=stdin,
                stdout=out,
                stderr=err,
                env={**self.env, **env},
                cwd=self.folder,
                start_new_session=True,
            )
        process.out, process.err = Path(f"{path}.out").read_text, Path(f"{path}.err").read_text
        self.processes.append(process)
        return process

    def output(self, *arguments, given=None):
        done = subprocess.run(
            [str(it) for it in arguments],
            capture_output=True,
            env=self.env,
            cwd=self.folder,
            timeout=150,
            input=given or b"",
        )
        if done.returncode:
            raise NoCase(f"{arguments[0]} failed: {done.stderr.decode()[-400:]}")
        self.said = done.stderr.decode()
        return done.stdout

    def close(self):
        for process in reversed(self.processes):
            kill(process)
        if os.environ.get("KEEP_FILES"):
            say("the files are in", self.folder)
        else:
            time.sleep(0.3)
            shutil.rmtree(self.folder, ignore_errors=True)


def kill(process, how=signal.SIGKILL):
    """Signals a process and all that it has started."""
    if process.poll() is None:
        for pid in family(process.pid):
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, how)
        if how == signal.SIGKILL:
            process.wait()


class Link:
    """A second host, CAMERA, which reaches this one, SERVER, by a link with a delay.

    `fate(packet, is_up)` may return None to lose a packet, or the seconds by which it is held up further.
    """

    def __init__(self, world, round_trip_s=0.0):
        self.one_way_s, self.fate = round_trip_s / 2, lambda packet, is_up: 0
        holder = world.start("host", "unshare", "-n", "sleep", "3600")
        until(
            "the host is there",
            lambda: os.readlink(f"/proc/{holder.pid}/ns/net") != os.readlink("/proc/self/ns/net"),
            pause=0.01,
        )
        self.enter = ["nsenter", "-n", "-t", str(holder.pid)]
        self.ends = [os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK) for _ in range(2)]
        for end, name in zip(self.ends, (b"near", b"far"), strict=False):
            fcntl.ioctl(end, 0x400454CA, struct.pack("16sH", name, 0x1001))
        up = "ip addr add {1}/24 dev {0} && ip link set {0} txqueuelen 10000 up"
        world.output(
            "sh", "-c", f"ip link set far netns {holder.pid} && " + up.format("near", SERVER)
        )
        world.output(
            *self.enter,
            "sh",
            "-c",
            "ip link set lo up && "
            + up.format("far", CAMERA)
            + f" && ip route add default via {SERVER}",
        )
        threading.Thread(target=self.carry, daemon=True).start()

    def carry(self):
        held, count = [], 0
        while True:
            wait = max(0, held[0][0] - time.monotonic()) if held else 1
            for end in select.select(self.ends, [], [], wait)[0]:
                for _ in range(64):
                    try:
                        packet = os.read(end, 2000)
                    except OSError:
                        break
                    is_up = end == self.ends[1]
                    if packet[0] >> 4 == 4 and (more := self.fate(packet, is_up)) is not None:
                        count += 1
                        heapq.heappush(
                            held,
                            (
                                time.monotonic() + self.one_way_s + more,
                                count,
                                self.ends[not is_up],
                                packet,
                            ),
                        )
            while held and held[0][0] <= time.monotonic():
                _, _, end, packet = heapq.heappop(held)
                with contextlib.suppress(OSError):
                    os.write(end, packet)


Rtp = collections.namedtuple("Rtp", "kind is_last number stamp source size")


class Service:
    def request(self, method, path, body=None):
        headers = {"Authorization": f"Bearer {self.token}", "Content-Type": "application/json"}
        connection = self.connect()
        try:
            connection.request(
                method, f"/api/{path}", None if body is None else json.dumps(body), headers
            )
            answer = connection.getresponse()
            return answer.status, json.loads(answer.read() or "null")
        except (OSError, ValueError, http.client.HTTPException) as why:
            return 0, repr(why)
        finally:
            connection.close()

    def ask(self, method, path, body=None):
        for _ in range(40):
            status, answer = self.request(method, path, body)
            if status not in (0, 503):
                break
            time.sleep(0.5)
        need(200 <= status < 300, f"{method} {path} succeeds: {status} {answer}")
        return answer

    def call(self, name, **more):
        self.ask("POST", "calls", {"name": name, "record": True, **more})
        return until(
            "the call has an ingest",
            lambda: (it := self.ask("GET", f"calls/{name}")).get("whip_url") and it,
        )

    def camera(self, name):
        return self.ask("GET", f"calls/{name}").get("camera") or {}

    def export(self, name):
        """Ends a call, and returns the file of its recording and the export's notes."""
        self.ask("POST", f"calls/{name}/close")

        def listed():
            return self.ask("GET", f"recordings?call={name}")["recordings"]

        until(
            "the recording is finished",
            lambda: (all_ := listed()) and all(it["ended"] for it in all_),
            60,
        )
        time.sleep(1)
        (self.recording,) = listed()
        path = f"recordings/{name}/{self.recording['id']}/export"
        export = until(
            "the export ends",
            lambda: (it := self.ask("POST", path))["state"] != "working" and it,
            120,
            0.3,
        )
        need(export["state"] == "ready", f"the export succeeds: {export}")
        connection = self.connect()
        connection.request("GET", re.sub(r"^https?://[^/]+", "", export["url"]))
        (self.world.folder / f"{name}.mp4").write_bytes(connection.getresponse().read())
        return self.world.folder / f"{name}.mp4", export["notes"]


class Serve(Service):
    def __init__(self, world, *more, address="127.0.0.1"):
        self.world, self.address, self.entries = world, address, f"{address}:4433,{address}:4436"
        self.command = [
            PROGRAM,
            "serve",
            "--data",
            "data",
            "--address",
            address,
            "--keep-size",
            "--cores",
            32,
            *more,
        ]
        self.start()

    def start(self):
        self.process = self.world.start("serve", *self.command)
        self.token = until(
            "serve prints its link",
            lambda: re.search(r"#token=([\w.-]+)", self.process.out() + self.process.err()),
            60,
        )[1]
        until("the API answers", lambda: self.request("GET", "recordings")[0] == 200, 60)

    def connect(self):
        return http.client.HTTPSConnection(
            self.address, 8443, timeout=30, context=ssl._create_unverified_context()
        )


class Cluster(Service):
    """Two relays on loopback, with a list of members and a catalog in a folder. Its ingests listen on `address`."""

    def __init__(self, world, address="127.0.0.1"):
        self.world, self.address, self.entries = world, address, "127.0.0.1:5000,127.0.0.1:5010"
        (world.folder / "keys").write_bytes(world.output(PROGRAM, "key"))
        (world.folder / "keys").chmod(0o600)
        (world.folder / "members").write_text("")
        world.output(PROGRAM, "catalog", "init", "--catalog", "catalog")
        self.token = (
            world.output(
                PROGRAM,
                *[
                    "token",
                    "--keys",
                    "keys",
                    "--call",
                    "*",
                    "--right",
                    "publish,guide,administer,monitor",
                ],
            )
            .decode()
            .strip()
        )
        flags = "relay --keys keys --catalog catalog --members members --threads 1 --id {id} --port 50{id}0 --http-port 800{id} --recordings disk{id}"
        self.relays = [
            world.start("relay", PROGRAM, *flags.format(id=it).split()) for it in range(2)
        ]
        lines = [
            until("a relay starts", lambda: re.search(r"^\{.*\n", it.out(), re.M))[0]
            for it in self.relays
        ]
        (world.folder / "list").write_text("".join(lines))
        (world.folder / "list").rename(world.folder / "members")
        until("the API answers", lambda: self.request("GET", "recordings")[0] == 200, 60)

    def ingest(self, nth=0, *more):
        flags = f"ingest --keys keys --catalog catalog --relay {self.entries} --keep-size --listen {self.address} --http-port {8090 + nth} --spool spool{nth}"
        ports = (
            f"--rtmp-port {1935 + 10 * nth} --rtmps-port {1936 + 10 * nth} --srt-port {9000 + nth}"
        )
        process = self.world.start(
            "ingest", PROGRAM, *flags.split(), *ports.split(), *(more or ("--cores", 16))
        )
        need(
            until("", lambda: "{" in process.out() or process.poll() is not None, must=False)
            and process.poll() is None,
            f"the ingest starts: {process.err()[-300:]}",
        )
        return process

    def connect(self):
        return http.client.HTTPConnection("127.0.0.1", 8000, timeout=30)


PRELUDE = """
const given = JSON.parse(process.env.GIVEN), sleep = (ms) => new Promise((done) => setTimeout(done, ms));
const { execSync } = require("child_process"), closers = [];
/** Starts Chromium, and returns what opens a page in it. */
const chromium = async (...flags) => {
  const browser = await require(`${process.env.MODULES}/playwright-core`).chromium.launch({ executablePath: process.env.CHROMIUM, args: [
    "--disable-background-networking", "--disable-component-update", "--disable-sync", "--no-first-run", "--enable-unsafe-swiftshader",
    "--ignore-certificate-errors", "--use-fake-device-for-media-stream", "--use-fake-ui-for-media-stream", "--autoplay-policy=no-user-gesture-required", ...flags] });
  closers.push(() => browser.close());
  return async (url, viewport = { width: 320, height: 240 }, first = "") => {
    const page = await (await browser.newContext({ ignoreHTTPSErrors: true, viewport })).newPage();
    if (first) await page.addInitScript(first);
    await page.goto(url);
    return page;
  };
};
const firefox = async (prefs = {}) => {
  const display = require("child_process").spawn("Xvfb", "-displayfd 1 -screen 0 800x600x24 -nolisten tcp -nolisten unix".split(" "));
  closers.push(() => display.kill());
  const number = String(await require("events").once(display.stdout, "data")).trim();
  const { default: puppeteer } = await import(require.resolve("puppeteer-core", { paths: [`${process.env.MODULES}/..`] }));
  const browser = await puppeteer.launch({ browser: "firefox", executablePath: process.env.FIREFOX, headless: false, acceptInsecureCerts: true,
    env: { ...process.env, DISPLAY: `:${number}` }, defaultViewport: { width: 320, height: 240 }, extraPrefsFirefox: prefs });
  closers.unshift(() => browser.close());
  return async (url) => {
    const page = await browser.newPage();
    await page.goto(url);
    return page;
  };
};
/** Waits until something is true in a page, and says whether it came to be. */
const within = async (page, seconds, truth) => {
  for (const end = Date.now() + seconds * 1000; Date.now() < end; await sleep(100)) if (await page.evaluate(truth).catch(() => false)) return true;
  return false;
};
const VIEWER = 'document.querySelector("panorelay-viewer")?.viewer';
const goLive = async (page) => {
  await page.getByRole("button", { name: "Go live with a USB camera" }).first().click();
  await page.locator(".go-live .start[aria-disabled=false]").click();
};
const panel = (page) => page.evaluate(() => Object.fromEntries(["start", "progress", "problem", "uplink"].map((it) => [it, document.querySelector(`.go-live .${it}`).textContent])));
(async () => {
  for await (const line of require("readline").createInterface(process.stdin)) {
    const result = await eval(`(async () => { ${JSON.parse(line)} })()`).then((value) => ({ value }), (error) => ({ error: String(error) }));
    console.log(JSON.stringify(result));
  }
  for (const close of closers) await close();
})();
"""


class Browsers:
    """Runs JavaScript that drives browsers, a piece at a time. It keeps what it needs in globals."""

    def __init__(self, world, link=None, **given):
        self.answers = 0
        self.process = world.start(
            "browser",
            *(link.enter if link else []),
            "node",
            "-e",
            PRELUDE,
            stdin=subprocess.PIPE,
            GIVEN=json.dumps(given),
            MODULES=os.environ.get("WEB_MODULES", os.path.abspath("web/node_modules")),
            CHROMIUM=os.environ.get("CHROMIUM") or shutil.which("chromium") or "",
            FIREFOX=os.environ.get("FIREFOX") or shutil.which("firefox-esr") or "",
        )

    def __call__(self, script, seconds=90):
        self.process.stdin.write(json.dumps(script).encode() + b"\n")
        self.process.stdin.flush()
        self.answers += 1
        until(
            "the browser answers",
            lambda: (
                self.process.out().count("\n") >= self.answers or self.process.poll() is not None
            ),
            seconds,
            0.02,
        )
        lines = self.process.out().splitlines()
        result = (
            json.loads(lines[-1]) if len(lines) >= self.answers else {"error": self.process.err()}
        )
        if "error" in result:
            raise NoCase("the browser failed: " + " ".join(result["error"].split())[:500])
        return result.get("value")


def runs(numbers):
    """Such as `3-5, 9`."""
    found = []
    for number in sorted(numbers):
        if found and found[-1][1] == number - 1:
            found[-1][1] = number
        else:
            found.append([number, number])
    return (
        ", ".join(f"{first}-{last}" if last > first else str(first) for first, last in found)
        or "none"
    )
