#!/usr/bin/env python3
"""Times the API of a test cluster of your own. The calls that it makes stay there."""

import argparse
import functools
import http.client
import json
import os
import random
import threading
import time
import uuid
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from typing import Any

Request = tuple[str, str, object]


@functools.cache
def connection_to(url: str, _thread: threading.Thread) -> http.client.HTTPConnection:
    scheme, address = url.split("://")
    kind = http.client.HTTPSConnection if scheme == "https" else http.client.HTTPConnection
    return kind(address, timeout=60)


def send(relay: str, request: Request) -> tuple[float, Any]:
    """Returns the milliseconds that a request took, and its answer."""
    method, path, body = request
    headers = {
        "Authorization": "Bearer " + os.environ["PANORELAY_TOKEN"],
        "Content-Type": "application/json",
        "Idempotency-Key": str(uuid.uuid4()),
    }
    began, connection = time.monotonic(), connection_to(relay, threading.current_thread())
    connection.request(method, "/api/" + path, None if body is None else json.dumps(body), headers)
    response = connection.getresponse()
    text = response.read()
    elapsed_ms = 1000 * (time.monotonic() - began)
    if response.status >= 300:
        raise SystemExit(f"{method} {path}: {response.status} {text.decode()}")
    return elapsed_ms, json.loads(text or "null")


def measure(args: argparse.Namespace, what: str, count: int, make: Callable[[], Request]) -> Any:
    """Prints how long so many requests took, and returns their answers."""
    began = time.monotonic()
    with ThreadPoolExecutor(args.clients) as pool:
        done = list(pool.map(lambda _: send(random.choice(args.relays), make()), range(count)))
    times = sorted(elapsed_ms for elapsed_ms, _ in done)
    print(
        f"{what}: {count} in {time.monotonic() - began:.1f} s, "
        f"median {times[count // 2]:.0f} ms, p99 {times[count * 99 // 100]:.0f} ms"
    )
    return [answer for _, answer in done]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, epilog="It needs $PANORELAY_TOKEN.")
    parser.add_argument("relays", nargs="+", metavar="https://HOST:PORT")
    parser.add_argument("--calls", type=int, default=3000)
    parser.add_argument("--clients", type=int, default=8)
    args = parser.parse_args()
    calls = measure(args, "make a call", args.calls, lambda: ("POST", "calls", {"record": True}))
    first_page = send(args.relays[0], ("GET", "recordings?limit=1000", None))[1]["recordings"]
    recorded = [it["call"] for it in first_page] or ["none"]

    def call() -> str:
        return f"calls/{random.choice(calls)['name']}"

    def recordings(query: str) -> Request:
        return "GET", f"recordings?{query}={random.choice(recorded)}", None

    measure(args, "read a call", 500, lambda: ("GET", call(), None))
    measure(args, "list 100 calls", 500, lambda: ("GET", "calls?limit=100", None))
    measure(args, "sign a token", 500, lambda: ("POST", call() + "/tokens", {"viewer": "ann"}))
    measure(args, "list participants", 500, lambda: ("GET", call() + "/participants", None))
    measure(args, "lock a call", 200, lambda: ("POST", call() + "/lock", None))
    measure(args, "list a call's recordings", 500, lambda: recordings("call"))
    measure(args, "list 100 recordings", 200, lambda: recordings("limit=100&after"))


if __name__ == "__main__":
    main()
