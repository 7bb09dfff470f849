"""Three zones with each process in a network namespace of its own, behind one router."""

import asyncio
import base64
import hmac
import http.client
import http.server
import json
import os
import pathlib
import re
import shlex
import shutil
import signal
import socket
import ssl
import subprocess
import sys
import tempfile
import threading
import time
import traceback

from harness.common import PROGRAM, S3S_FS, NoCase

HERE = os.path.dirname(os.path.abspath(__file__))
OWNER = ["administer", "publish", "guide"]
SMALL = "--synthetic walk --grid 2x2 --top-mbps 0.3"
now = time.time


def enter():
    """Starts the script again in new network and process namespaces, so that nothing outlives it."""
    if not os.environ.get("RECORD_INSIDE"):
        flags = ["-rnpf" if os.getuid() else "-npf", "--mount-proc", "--kill-child"]
        os.execvpe(
            "unshare",
            ["unshare", *flags, sys.executable, "-B", *sys.argv],
            os.environ | {"RECORD_INSIDE": "1"},
        )
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))


def main(case):
    """Runs `case(folder, is_control)`, which returns whether it saw the bug, and a line that says what it saw."""
    enter()
    folder = tempfile.mkdtemp(prefix="record-")
    try:
        is_bug, words = case(folder, "--control" in sys.argv)
        code = int(bool(is_bug))
    except Exception as error:
        if not isinstance(error, NoCase):
            traceback.print_exc()
        code, words = 2, f"could not set up: {error}"
    finally:
        for cluster in Cluster.all:
            cluster.close()
        if os.environ.get("KEEP_LOGS"):
            shutil.copytree(f"{folder}/logs", os.environ["KEEP_LOGS"], dirs_exist_ok=True)
        shutil.rmtree(folder, ignore_errors=True)
    print(words, flush=True)
    os._exit(code)


def wait_for(what, test, seconds, pause=0.2):
    ends = now() + seconds
    while now() < ends:
        if value := test():
            return value
        time.sleep(pause)
    if what:
        raise NoCase(f"{what} did not happen within {seconds} s")


def address(node):
    fixed = {
        "me": "10.9.0.2",
        "field": "10.9.0.3",
        "thrifty": "10.9.0.4",
        "s3": "10.9.3.1",
        "front": "10.9.4.1",
    }
    return fixed.get(node) or f"10.9.{dict(r=1, e=2, t=4)[node[0]]}.{10 + int(node[1:])}"


def b64(data):
    return base64.urlsafe_b64encode(data).rstrip(b"=").decode()


def finish(child, seconds):
    """Its exit status, or None if it had to be killed."""
    try:
        return child.wait(seconds)
    except subprocess.TimeoutExpired:
        child.kill()
        child.wait()
    finally:
        child.listener.join(3)


def text(child):
    return "\n".join(line for _, line in child.lines)


class Cluster:
    all = []

    def __init__(
        self,
        folder,
        relays=3,
        etcds=1,
        archive=False,
        ingests=(),
        webhook=False,
        sets="",
        flags="",
        ingest_flags="",
        etcd_settings=None,
        delays=None,
        own_flags=None,
    ):
        """With `delays`, nodes reach the first member of etcd through a proxy. That adds the round trip, in seconds, that it has for each node."""
        self.folder, self.archive, self.sets, self.flags = (
            pathlib.Path(folder).resolve(),
            archive,
            sets,
            flags,
        )
        self.relays, self.etcds = [f"r{n}" for n in range(relays)], [f"e{n}" for n in range(etcds)]
        self.ingests, self.webhook, self.ingest_flags = list(ingests), webhook, ingest_flags
        self.children, self.running, self.spaces, self.posts, self.hook_status, self.own_flags = (
            [],
            {},
            {},
            [],
            200,
            own_flags or {},
        )
        self.etcd_settings = etcd_settings or {
            "ETCD_HEARTBEAT_INTERVAL": "40",
            "ETCD_ELECTION_TIMEOUT": "400",
            "ETCD_PRE_VOTE": "true",
        }  # As in deploy/etcd.env.
        self.tls = ssl._create_unverified_context()
        self.all.append(self)
        for name in "logs", "home", "tmp", "s3/bucket":
            (self.folder / name).mkdir(parents=True, exist_ok=True)
        kept = {
            name: value
            for name, value in os.environ.items()
            if not re.match("PANORELAY|AWS_|ETCD|.*_proxy$", name, re.I)
        }
        self.env = kept | dict(
            HOME=f"{self.folder}/home",
            XDG_STATE_HOME=f"{self.folder}/home",
            TMPDIR=f"{self.folder}/tmp",
            ETCDCTL_API="3",
            NO_COLOR="1",
            AWS_ENDPOINT=f"http://{address('s3')}:8014",
            AWS_ACCESS_KEY_ID="test",
            AWS_SECRET_ACCESS_KEY="test-secret",
            AWS_REGION="test",
        )
        self.etcd_urls = ",".join(f"http://{address(node)}:2379" for node in self.etcds)
        self.trust = "--server-name relays.test --ca ca.pem"
        self.make_network()
        new = "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -days 2"
        self.shell(f"{new} -subj /CN=ca -keyout ca-key.pem -out ca.pem")
        self.shell(
            f"{new} -subj /CN=relay -CA ca.pem -CAkey ca-key.pem -addext basicConstraints=CA:FALSE "
            "-addext subjectAltName=DNS:relays.test -keyout key.pem -out certificate.pem"
        )
        self.shell(f"umask 077; {PROGRAM} key > keys; openssl rand -base64 32 > secret")
        self.key = (self.folder / "keys").read_text().strip()
        self.owner = self.token("*", OWNER)
        if webhook:
            self.serve_webhook()
        for node in self.etcds + ["s3"] * bool(archive):
            self.start(node)
        wait_for("etcd's start", lambda: self.etcdctl("endpoint health") is not None, 30)
        if delays is not None:
            self.delay_etcd(delays)
        self.id = re.findall(
            r"\d{6,}", self.shell(f"{PROGRAM} catalog init --etcd {self.etcd_urls}")
        )[0]
        for node in self.relays + self.ingests:
            self.start(node)
        wait_for("a safe cluster", self.is_safe, 40, 0.5)
        for node in self.ingests:
            wait_for(
                "an ingest's start",
                lambda: self.api("GET", "/ready", at=node, port=8081)[0] == 200,
                20,
            )

    def make_network(self):
        def space():
            holder = subprocess.Popen(["unshare", "-n", "sleep", "7200"])
            self.children.append(holder)
            wait_for(
                "a namespace",
                lambda: (
                    os.readlink(f"/proc/{holder.pid}/ns/net") != os.readlink("/proc/self/ns/net")
                ),
                5,
                0.005,
            )
            return holder.pid

        self.spaces = {"me": os.getpid(), "router": space()}
        self.shell(
            "sysctl -qw net.ipv4.ip_forward=1; ip link set lo up; nft add table ip faults; "
            "nft add chain ip faults pass '{ type filter hook forward priority 0; }'",
            "router",
        )
        for node in ["me", "field", "thrifty", "s3", *self.relays, *self.etcds, *self.ingests]:
            pid = self.spaces[node] = self.spaces.get(node) or space()
            self.shell(
                f"ip link add v{node} type veth peer name eth0 netns {pid} && ip addr add 10.9.0.1/32 dev v{node} && "
                f"ip link set v{node} up && ip route add {address(node)} dev v{node}",
                "router",
            )
            self.shell(
                f"ip link set lo up && ip addr add {address(node)}/32 dev eth0 && ip link set eth0 up && "
                "ip route add 10.9.0.0/16 via 10.9.0.1 dev eth0 onlink",
                node,
            )

    def delay_etcd(self, delays):
        async def carry(reader, writer, node):
            loop = asyncio.get_running_loop()
            queue = asyncio.Queue()

            async def deliver():
                while (item := await queue.get())[1]:
                    await asyncio.sleep(item[0] - loop.time())
                    writer.write(item[1])
                writer.close()

            task, data = asyncio.create_task(deliver()), True
            while data:
                try:
                    data = await reader.read(65536)
                except OSError:
                    data = b""
                queue.put_nowait((loop.time() + delays.get(node, 0) / 2, data))
            await task

        async def accept(reader, writer):
            node = next(
                (
                    each
                    for each in self.relays
                    if address(each) == writer.get_extra_info("peername")[0]
                ),
                None,
            )
            far_reader, far_writer = await asyncio.open_connection(address("e0"), 2379)
            await asyncio.gather(carry(reader, far_writer, node), carry(far_reader, writer, node))

        async def serve():
            await (await asyncio.start_server(accept, sock=listener)).serve_forever()

        listener, self.etcd_urls = (
            socket.create_server((address("me"), 2379)),
            f"http://{address('me')}:2379",
        )
        threading.Thread(target=lambda: asyncio.run(serve()), daemon=True).start()

    def inside(self, node):
        return [] if node == "me" else ["nsenter", "-t", str(self.spaces[node]), "-n"]

    def shell(self, command, node="me", stdin=None):
        done = subprocess.run(
            [*self.inside(node), "sh", "-c", command],
            cwd=self.folder,
            env=self.env,
            capture_output=True,
            text=True,
            input=stdin,
        )
        if done.returncode:
            raise NoCase(f"{command[:60]}: {done.stderr.strip()[-200:]}")
        return done.stdout.strip()

    def etcdctl(self, words, nodes=None):
        urls = ",".join(f"http://{address(node)}:2379" for node in nodes or self.etcds)
        try:
            return self.shell(f"etcdctl --endpoints {urls} --command-timeout 3s {words}")
        except NoCase:
            return None

    def spawn(self, name, command, node="me", **variables):
        child = subprocess.Popen(
            [*self.inside(node), *shlex.split(command)],
            cwd=self.folder,
            text=True,
            errors="replace",
            env=self.env | variables,
            stdin=subprocess.DEVNULL,
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
        )
        child.name, child.lines, child.began = name, [], now()

        def listen():
            with open(self.folder / "logs" / f"{name}.txt", "a", buffering=1) as log, child.stdout:
                for line in child.stdout:
                    child.lines.append((now(), line.rstrip()))
                    if name != "quiet":
                        log.write(f"{now():.3f} {line}")

        child.listener = threading.Thread(target=listen, daemon=True)
        child.listener.start()
        self.children.append(child)
        return child

    def entries(self, through=None, port=4433):
        return ",".join(f"{address(node)}:{port}" for node in through or self.relays)

    def etcd_flags(self, node):
        peers = ",".join(f"{each}=http://{address(each)}:2380" for each in self.etcds)
        return f"--name {node} --data-dir disk-{node} --initial-cluster {peers} --initial-advertise-peer-urls http://{address(node)}:2380"

    def start(self, node, more="", **variables):
        ip, certificate = address(node), "--certificate certificate.pem --certificate-key key.pem"
        more += " " + self.own_flags.get(node, "")
        if node == "s3":
            command = f"{S3S_FS} --host {ip} --access-key test --secret-key test-secret s3"
            command = (
                command
                if self.archive == "s3s-fs"
                else f"{sys.executable} -B {HERE}/bucket.py {ip} s3"
            )
        elif node in self.etcds:
            command = (
                f"etcd {self.etcd_flags(node)} --listen-peer-urls http://{ip}:2380 --listen-client-urls http://{ip}:2379 "
                f"--advertise-client-urls http://{ip}:2379"
            )
            variables |= self.etcd_settings | {
                "ETCD_UNSAFE_NO_FSYNC": "true"
            }  # No fault here drops the page cache, and a busy disk would stall it.
        elif node in self.relays:
            command = (
                f"{PROGRAM} {self.sets} relay --id {node[1:]} --listen {ip} --zone z{int(node[1:]) % 3} --threads 2 --keys keys "
                f"--etcd {self.etcd_urls} --recordings disk-{node} {certificate} {self.trust} {self.flags.format(node=node)}"
            )
            command += " --archive s3://bucket/archive --archive-is-apart" * bool(self.archive)
            command += (
                f" --webhook http://{address('me')}:9099/ --webhook-secret secret" * self.webhook
            )
        else:
            command = (
                f"{PROGRAM} {self.sets} ingest --listen {ip} --keys keys --etcd {self.etcd_urls} "
                f"--relay {self.entries()} {self.trust} --spool disk-{node} --cores {0 if node == 'front' else 4} --keep-size {self.ingest_flags}"
            )
        variables |= {"PANORELAY_HWACCEL": "none"} if node in self.ingests else {"GOMAXPROCS": "2"}
        self.running[node] = self.spawn(node, f"{command} {more}", node, **variables)
        return self.running[node]

    def signal(self, nodes, which):
        for node in nodes:
            self.running[node].send_signal(which)

    def kill(self, *nodes):
        for node in nodes:
            self.running[node].was_told = True
        self.signal(nodes, signal.SIGKILL)
        for node in nodes:
            self.running[node].wait()

    def rules(self, rules=()):
        """Replaces the router's rules. Each names packets to drop."""
        self.shell(
            "nft -f -",
            "router",
            "flush chain ip faults pass\n"
            + "".join(f"add rule ip faults pass {rule} drop\n" for rule in rules),
        )

    def one_way(self, senders, receivers):
        sets = ["{ " + ", ".join(map(address, nodes)) + " }" for nodes in (senders, receivers)]
        return f"ip saddr {sets[0]} ip daddr {sets[1]}"

    def others(self, nodes):
        return [node for node in self.spaces if node != "router" and node not in nodes]

    def cut(self, these, those=None):
        those = those or self.others(these)
        self.rules([self.one_way(these, those), self.one_way(those, these)])

    def token(self, call, right, valid_s=7200, **claims):
        parts = [
            {"alg": "HS256", "typ": "JWT"},
            {"call": call, "right": right, "exp": int(now() + valid_s), **claims},
        ]
        signed = ".".join(b64(json.dumps(part).encode()) for part in parts)
        return f"{signed}.{b64(hmac.digest(self.key.encode(), signed.encode(), 'sha256'))}"

    def client(self, name, words, token=None, through=None, node="me"):
        return self.spawn(
            name,
            f"{PROGRAM} {words} --relay {self.entries(through)} {self.trust}",
            node,
            PANORELAY_TOKEN=token or self.owner,
        )

    def command(self, words, token=None, through=None, seconds=90):
        child = self.client("quiet", words, token, through)
        return finish(child, seconds), text(child)

    def status(self, through=None):
        child = self.spawn(
            "quiet",
            f"{PROGRAM} status --json --http {self.entries(through, 8080)} {self.trust}",
            PANORELAY_TOKEN=self.owner,
        )
        finish(child, 30)
        return json_in(text(child))

    def is_safe(self):
        status = self.status()
        return bool(status and status.get("recordings_are_safe")) and all(
            self.api("GET", "/ready", at=node)[0] == 200 for node in self.relays
        )

    def api(self, method, path, body=None, at="r0", token=None, key=None, seconds=20, port=8080):
        """The status and the body of the answer. The status is 0 if there was none."""
        headers = {"Authorization": f"Bearer {token or self.owner}"} | (
            {"Idempotency-Key": key} if key else {}
        )
        headers |= {"Content-Type": "application/json"} if body is not None else {}
        link = http.client.HTTPSConnection(address(at), port, timeout=1.5, context=self.tls)
        try:
            link.connect()
            link.sock.settimeout(seconds)
            link.request(method, path, None if body is None else json.dumps(body), headers)
            answer = link.getresponse()
            data = answer.read()
            return answer.status, json.loads(data) if "json" in answer.getheader(
                "Content-Type", ""
            ) else data or None
        except (OSError, http.client.HTTPException) as error:
            return 0, {"error": str(error)}
        finally:
            link.close()

    def must(self, method, path, body=None, **more):
        key, ends = os.urandom(8).hex(), now() + 20
        while True:
            status, answer = self.api(method, path, body, key=key, **more)
            if status not in (0, 503) or now() > ends:
                break
            time.sleep(0.5)
        if status // 100 != 2:
            raise NoCase(f"{method} {path} was answered {status} {answer}")
        return answer

    def events(self, call=None, at="r0"):
        events, after = [], ""
        for _ in range(200):
            page = self.must(
                "GET",
                "/api/events?limit=1000"
                + f"&call={call}" * bool(call)
                + f"&after={after}" * bool(after),
                at=at,
            )
            events, after = events + page["events"], page["next"]
            if not after:
                break
        return events

    def serve_webhook(self):
        cluster, secret = self, base64.b64decode((self.folder / "secret").read_text())

        class Hook(http.server.BaseHTTPRequestHandler):
            def do_POST(self):
                body, status = (
                    self.rfile.read(int(self.headers["content-length"])),
                    cluster.hook_status,
                )
                signed = (
                    f"{self.headers['webhook-id']}.{self.headers['webhook-timestamp']}.".encode()
                    + body
                )
                is_signed = (
                    self.headers["webhook-signature"]
                    == "v1," + base64.b64encode(hmac.digest(secret, signed, "sha256")).decode()
                )
                cluster.posts.append(
                    dict(
                        t0=now(),
                        sender=self.client_address[0],
                        signed=is_signed,
                        status=status,
                        events=json.loads(body)["events"],
                    )
                )
                self.send_response(status)
                self.end_headers()

            def log_message(self, *_):
                pass

        class Server(http.server.ThreadingHTTPServer):
            def server_bind(self):
                self.socket.bind(self.server_address)

            def handle_error(self, *_):
                pass

        threading.Thread(
            target=Server((address("me"), 9099), Hook).serve_forever, daemon=True
        ).start()

    def make_clip(self, seconds, fps=15, keyframe_s=1):
        """A camera's stream with sound, in which each picture shows its number as sixteen bars."""
        import numpy

        bars = (numpy.arange(seconds * fps)[:, None] >> numpy.arange(16) & 1) * 200 + 25
        (self.folder / "bars.raw").write_bytes(bars.astype("u1").tobytes())
        self.shell(
            f"ffmpeg -v error -y -f rawvideo -pix_fmt gray -s 16x1 -r {fps} -i bars.raw -f lavfi -i sine=d={seconds}:r=48000 "
            f"-vf scale=512:256:flags=neighbor,setsar=1 -pix_fmt yuv420p -colorspace bt709 -c:v libx264 -preset ultrafast -g {fps * keyframe_s} -c:a aac -aac_coder fast clip.flv"
        )

    def push(self, name, url, seconds, node="me"):
        form = "-f flv" if url.startswith("rtmp") else "-pes_payload_size 0 -f mpegts"
        return self.spawn(
            name,
            f"ffmpeg -v error -nostdin -re -t {seconds} -i clip.flv -c copy {form} '{url}'",
            node,
        )

    def close(self):
        for child in self.children:
            child.kill()
        for child in self.children:
            child.wait()


def json_in(output):
    try:
        return json.JSONDecoder().raw_decode(output[re.search(r"(?m)^\{", output).start() :])[0]
    except (AttributeError, ValueError):
        return None


def leb(number):
    return bytes([number]) if number < 128 else bytes([number & 127 | 128]) + leb(number >> 7)


def signed(number):
    return leb(2 * number if number >= 0 else -2 * number - 1)
