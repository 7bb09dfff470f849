#!/usr/bin/env python3
"""Holds real relays and commands to what docs/guide/access.md and docs/guide/operations.md say of a live call.

Usage: audit_calls.py PANORELAY. It exits 1 if one of them is untrue.

Tokens are made here, from the documentation alone.
"""

import base64
import hmac
import json
import secrets
import signal
import time
import urllib.error
import urllib.request

from audit_commands import CAMERA, LONGEST_FREEZE_MS, Cluster, attempt_all, expect

HEALED_S = 3  # After its own outage: a handshake, a join and a keyframe, with room for a busy machine.
KEYS_READ_S = 2
HTTP = urllib.request.build_opener(urllib.request.ProxyHandler({}))


def encode(data):
    return base64.urlsafe_b64encode(data).rstrip(b"=").decode()


class Guarded(Cluster):
    """A cluster with keys, whose relays log all that they can."""

    def __init__(self, folder, size):
        super().__init__(folder, size)
        self.secrets = []
        self.key = self.new_key()
        self.set_keys(self.key)

    def flags(self, _number):
        return "--keys keys --log trace"

    def new_key(self):
        self.secrets.append(secrets.token_hex(32))
        return self.secrets[-1]

    def set_keys(self, *keys):
        (self.folder / "new").write_text("\n".join(keys))
        (self.folder / "new").replace(self.folder / "keys")

    def token(self, right, call="hall", valid_s=300, key=None, alg="HS256", **claims):
        claims = {"call": call, "right": right, "exp": time.time() + valid_s, **claims}
        signed = ".".join(encode(json.dumps(part).encode()) for part in ({"alg": alg, "typ": "JWT"}, claims))
        self.secrets.append(encode(hmac.digest((key or self.key).encode(), signed.encode(), "sha256")))
        return f"{signed}.{'' if alg == 'none' else self.secrets[-1]}"

    def film(self, seconds):
        return self.client(f"{CAMERA} {seconds} --token {self.token('publish')}")

    def shows(self, token):
        return '"state":"watching"' in watch(self, 3, f"--token {token}" if token else "").communicate()[0]

    def status(self, path, token):
        url = f"http://127.0.0.1:{self.members[0]['web']['http_port']}{path}"
        try:
            return HTTP.open(urllib.request.Request(url, headers={"Authorization": f"Bearer {token}"})).status
        except urllib.error.HTTPError as error:
            return error.code

    def expect_discretion(self):
        log = (self.folder / "log").read_text()
        expect(log and not any(secret in log for secret in self.secrets), "a secret was logged")


class Regions(Cluster):
    """Even relays are in one region, and odd ones in another."""

    def flags(self, number):
        return f"--region {number % 2}"


def watch(cluster, seconds, flags="", through=None):
    return cluster.client(f"watch --call hall --json --duration-s {seconds} {flags}", through)


def after(viewer, seconds):
    """What a viewer says once it has watched for so long."""
    for line in viewer.stdout:
        if (seen := json.loads(line))["seconds"] >= seconds:
            return seen
    return expect(False, f"the viewer ended before {seconds} s")


def expect_unfrozen(seen):
    is_smooth = seen["frames"] > 20 * seen["seconds"] and seen["longest_gap_ms"] <= LONGEST_FREEZE_MS
    expect(is_smooth, f"the viewer froze: {seen}")


def only_the_right_token_shows_a_call(cluster):
    cluster.film(60)
    expect(cluster.shows(cluster.token("watch")), "a good token was refused")
    for name, token in {
        "no token": None,
        "an expired token": cluster.token("watch", valid_s=-2),
        "a token from the future": cluster.token("watch", nbf=time.time() + 200),
        "another call's token": cluster.token("watch", call="hal"),
        "every other right": cluster.token(["publish", "read", "monitor", "administer"], call="*"),
        "another key's token": cluster.token("watch", key=cluster.new_key()),
        "an unsigned token": cluster.token("watch", alg="none"),
    }.items():
        expect(not cluster.shows(token), f"{name} showed the call")
    cluster.expect_discretion()


def recordings_and_status_need_their_rights(cluster):
    expect(cluster.hear(cluster.film(2)) == 0, "the camera failed")
    rights = {right: cluster.token(right, call="*") for right in ("publish", "watch", "read", "monitor", "administer")}
    for right, token in rights.items():
        fetched = cluster.client(f"recording verify hall --token {token}").wait() == 0
        expect(fetched == (right in ("read", "administer")), f"{right}: reading went wrong")
        for path in "/status", "/metrics":
            expect((cluster.status(path, token) == 200) == (right in ("monitor", "administer")), f"{right}: {path}")
    for token in rights["read"], rights["publish"], cluster.token("administer", call="yard"):
        cluster.client(f"recording delete hall --token {token}").wait()
    cluster.fetch("after deletes without the right", flags=f"--token {rights['read']}")
    expect(cluster.client(f"{CAMERA} 2 --token {rights['watch']}").wait() != 0, "a viewer's token published")
    expect(cluster.spawn("relay --listen 0.0.0.0 --advertise 127.0.0.1 --port 0 --http-port 0").wait(10), "no keys")
    cluster.expect_discretion()


def failovers_outlast_the_token_and_a_change_of_key(cluster):
    cluster.film(60)
    viewer = watch(cluster, 25, f"--token {cluster.token('watch', valid_s=3)}")
    after(viewer, 3)
    old, new = cluster.key, cluster.new_key()
    cluster.set_keys(new, old)
    for seconds in 6, 11, 16:
        cluster.kill(after(viewer, seconds)["relay"])
    expect_unfrozen(after(viewer, 20))
    cluster.set_keys(new)
    time.sleep(KEYS_READ_S)
    expect(cluster.shows(cluster.token("watch", key=new)), "the new key was refused")
    expect(not cluster.shows(cluster.token("watch", key=old)), "the old key still admits")
    cluster.expect_discretion()


def a_viewer_stays_in_its_region_through_a_death(cluster):
    cluster.client(f"{CAMERA} 60", through=[0, 2, 4])
    time.sleep(2)
    expect(all(number % 2 == 0 for number in cluster.holders()), "the camera has a far home")
    viewer = watch(cluster, 20, through=[1, 3, 5])
    before = after(viewer, 4)
    cluster.kill(before["relay"])
    for seen in before, after(viewer, 10):
        expect({seen["relay"], seen["standby"]} < {1, 3, 5}, f"the viewer has a far relay: {seen}")
    cluster.kill(cluster.holders()[0])
    expect_unfrozen(after(viewer, 15))


def a_viewer_heals_after_silences_shorter_and_longer_than_a_connection_lasts(cluster):
    cluster.client(f"{CAMERA} 90")
    viewers = {seconds: watch(cluster, 80) for seconds in (25, 35)}
    edges = {after(viewer, 3)["relay"] for viewer in viewers.values()}
    for viewer in viewers.values():
        viewer.send_signal(signal.SIGSTOP)
    stopped = time.monotonic()
    cluster.kill(min(edges))
    for seconds, viewer in viewers.items():
        time.sleep(stopped + seconds - time.monotonic())
        viewer.send_signal(signal.SIGCONT)
        first = after(viewer, 3 + seconds + HEALED_S)
        seen = after(viewer, first["seconds"] + 0.5)
        expect(seen["frame"] > max(first["frame"], 30 * seconds), f"still frozen after {seconds} s: {seen}")


if __name__ == "__main__":
    attempt_all(
        [
            (only_the_right_token_shows_a_call, 3, Guarded),
            (recordings_and_status_need_their_rights, 3, Guarded),
            (failovers_outlast_the_token_and_a_change_of_key, 5, Guarded),
            (a_viewer_stays_in_its_region_through_a_death, 6, Regions),
            (a_viewer_heals_after_silences_shorter_and_longer_than_a_connection_lasts, 3),
        ]
    )
