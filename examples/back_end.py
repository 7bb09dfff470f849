#!/usr/bin/env python3
"""Takes one recorded call from its making to its bill. It needs only Python's standard library.

    PANORELAY_TOKEN=... examples/back_end.py --secret FILE https://relay1 https://relay2

Start the relays with `--webhook http://HOST:8000 --webhook-secret FILE`: see docs/guide/events.md.
It prints one line of JSON when it listens, one with the links, and one with the bill.
"""

import argparse
import base64
import hmac
import itertools
import json
import os
import sys
import time
import uuid
from http.client import HTTPException
from http.server import BaseHTTPRequestHandler, HTTPServer
from pathlib import Path
from typing import Any
from urllib.error import HTTPError
from urllib.request import Request, urlopen

CENTS_A_MINUTE, CENTS_A_GIGABYTE = 2, 9

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("relays", nargs="+", metavar="URL")
parser.add_argument("--secret", type=Path, required=True, metavar="FILE")
parser.add_argument("--listen", default="127.0.0.1")
parser.add_argument("--port", type=int, default=8000)
options = parser.parse_args()
secret = base64.b64decode(options.secret.read_text().removeprefix("whsec_"))
# An event may come twice, so they are kept by id. A real back end has a database for this.
events: dict[str, Any] = {}


def post(path: str, body: Any = None) -> Any:
    """Asks one relay after another until one answers. The key makes the request act only once."""
    headers = {
        "Authorization": f"Bearer {os.environ['PANORELAY_TOKEN']}",
        "Content-Type": "application/json",
        "Idempotency-Key": str(uuid.uuid4()),
    }
    for relay in itertools.cycle(options.relays):
        request = Request(f"{relay}/api/{path}", json.dumps(body).encode(), headers)
        try:
            with urlopen(request, timeout=10) as answer:
                return json.loads(answer.read() or "null")
        except (OSError, HTTPException) as error:
            if isinstance(error, HTTPError) and error.code != 503:
                raise SystemExit(f"{path}: {json.load(error)['error']}") from None
            print(f"{relay}: {error}", file=sys.stderr)
            time.sleep(0.3)


class Webhook(BaseHTTPRequestHandler):
    timeout = 10

    def do_POST(self) -> None:
        body = self.rfile.read(min(int(self.headers["Content-Length"]), 2 << 20))
        sent_s = self.headers.get("webhook-timestamp", "0")
        signed = f"{self.headers['webhook-id']}.{sent_s}.".encode() + body
        signature = "v1," + base64.b64encode(hmac.digest(secret, signed, "sha256")).decode()
        is_genuine = hmac.compare_digest(signature, self.headers.get("webhook-signature", ""))
        if not is_genuine or abs(time.time() - int(sent_s)) > 300:
            return self.send_error(401)
        events.update((event["id"], event) for event in json.loads(body)["events"])
        self.send_response(204)
        self.end_headers()


def await_events(server: HTTPServer, call: str, kind: str) -> list[Any]:
    while not (found := [it for it in events.values() if (it["call"], it["type"]) == (call, kind)]):
        server.handle_request()
    return found


def say(**fields: Any) -> None:
    print(json.dumps(fields), flush=True)


def main() -> None:
    server = HTTPServer((options.listen, options.port), Webhook)
    say(listening=server.server_port)
    call = post("calls", {"title": "Site visit", "record": True, "max_viewers": 10})
    name = call["name"]
    guests = {guest: post(f"calls/{name}/tokens", {"viewer": guest}) for guest in ("ann", "bob")}
    say(call=name, rtmp_url=call["rtmp_url"], stream_key=call["stream_key"], guests=guests)

    usage = await_events(server, name, "call.ended")[0]["usage"]
    recording = await_events(server, name, "recording.finished")[0]["recording"]
    while (export := post(f"recordings/{name}/{recording['id']}/export"))["state"] == "working":
        time.sleep(1)
    if export["state"] == "failed":
        raise SystemExit(export["error"])
    own = [event for _, event in sorted(events.items()) if event["call"] == name]
    stays = [stay for it in own if it["type"] == "participants.left" for stay in it["participants"]]
    # A relay that was out of reach reports late. Later additions belong on the next bill.
    parts = [usage, *(it for it in own if it["type"] == "usage.added")]
    minutes = sum(it["participant_seconds"] for it in parts) / 60
    gigabytes = sum(it["bytes"] for it in parts) / 1e9
    cents = round(minutes * CENTS_A_MINUTE + gigabytes * CENTS_A_GIGABYTE, 2)
    say(cents=cents, usage=usage, stays=stays, recording=recording, mp4=export["url"])


main()
