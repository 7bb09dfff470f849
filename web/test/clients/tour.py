"""Calls every route of the API through a generated client, and prints each exchange as JSON.

Usage: tour.py ORIGIN OWNER_TOKEN MONITOR_TOKEN, in the folder of `openapi.json` and `generated`.
"""

import base64
import importlib
import json
import subprocess
import sys
import time
import typing
from pathlib import Path

import attrs

sys.path.insert(0, ".")
generated = importlib.import_module("generated")
ORIGIN, OWNER, MONITOR = sys.argv[1:]
SCHEMAS = json.loads(Path("openapi.json").read_text())["components"]["schemas"]
CAMERA = (
    "ffmpeg -v error -re -f lavfi -i testsrc2=s=768x384:r=15 -c:v libx264 -preset ultrafast -g 15"
)
PHOTO = "ffmpeg -v error -f lavfi -i testsrc2 -frames:v 1 -f mjpeg -"
exchanges = []


def undocumented(value):
    """The fields of a parsed answer that its models do not know."""
    if isinstance(value, list):
        return [field for item in value for field in undocumented(item)]
    if not attrs.has(type(value)):
        # A union that fits none of its members is left as it came.
        return list(value) if isinstance(value, dict) else []
    fields = attrs.asdict(value, recurse=False)
    return [*fields.pop("additional_properties", {}), *undocumented(list(fields.values()))]


def check(parsed, sent):
    assert not undocumented(parsed), (undocumented(parsed), sent)
    assert parsed.to_dict() == sent, (parsed, sent)


def ask(operation, *path, body=None, token=OWNER, status=None, **query):
    function = importlib.import_module(f"generated.api.default.{operation}").sync_detailed
    if body is not None:
        hint = typing.get_type_hints(function)["body"]
        model = next(it for it in (hint, *typing.get_args(hint)) if hasattr(it, "from_dict"))
        query["body"] = model.from_dict(body)
    client = generated.AuthenticatedClient(ORIGIN, token, verify_ssl=False)
    response = function(*path, client=client, **query)
    code = int(response.status_code)
    assert code == status if status else code < 300, (operation, code, response.content)
    is_json = response.headers.get("content-type") == "application/json"
    answer = json.loads(response.content) if is_json else None
    if is_json:
        check(response.parsed, answer)
    exchanges.append({"operation": operation, "body": body, "status": code, "answer": answer})
    return answer


def until(find):
    deadline = time.monotonic() + 90
    while not (found := find()):
        assert time.monotonic() < deadline, exchanges[-1]
        exchanges.pop()
        time.sleep(0.2)
    return found


def example(schema):
    """A value that has every field of a schema."""
    if "$ref" in schema:
        return example(SCHEMAS[schema["$ref"].split("/")[-1]])
    if "allOf" in schema:
        return {key: value for part in schema["allOf"] for key, value in example(part).items()}
    if "oneOf" in schema:
        return example(next(it for it in schema["oneOf"] if it.get("type") != "null"))
    if "enum" in schema:
        return schema["enum"][0]
    kind = schema["type"] if isinstance(schema["type"], str) else schema["type"][0]
    if kind == "object":
        return {name: example(field) for name, field in schema["properties"].items()}
    if kind == "array":
        return [example(schema["items"])]
    return {"string": "text", "integer": 7, "number": 0.5, "boolean": True}[kind]


def calls():
    """Makes a call, and orders all that can be ordered without a camera."""
    call = ask("create_call", body={"title": "Block B", "record": True})
    name, guide = call["name"], call["guide_link"].split("token=")[1]
    ask("show_call", "none", status=404)
    ask("change_call", name, body={"max_viewers": 40, "max_mbps": 6.5})
    ask("list_calls", limit=5)
    ask("metrics", token=MONITOR)
    for operation in ["lock_call", "unlock_call", "close_call", "open_call", "replace_link"]:
        ask(operation, name)
    for operation in ["show_to", "close_for", "open_for", "replace_link_for"]:
        ask(f"{operation}_guide", token=guide)
    viewer = ask("create_token", name, body={"viewer": "ann", "right": "speak"})
    ask("show_to_viewer", name, token=viewer["token"])
    return ask("replace_key", name)


def notes(name):
    jpeg = base64.b64encode(subprocess.check_output(PHOTO.split())).decode()
    note = {"text": "A crack", "yaw_deg": 10, "snapshot": jpeg, "photo": jpeg}
    path = name, ask("add_note", name, body=note)["id"]
    ask("change_note", *path, body={"text": "A long crack"})
    for operation in ["list_notes", "notes_as_csv"]:
        ask(operation, name)
    for operation in ["get_note", "get_snapshot", "get_photo", "delete_note"]:
        ask(operation, *path)


def live(call):
    name, address = call["name"], f"{call['rtmp_url']}/{call['stream_key']}"
    with subprocess.Popen([*CAMERA.split(), "-f", "flv", address]) as camera:
        try:
            until(lambda: ((ask("show_call", name)["camera"] or {}).get("saved") or 0) > 30)
            ask("list_participants", name)
            for operation in ["mute", "unmute", "remove", "revoke", "admit"]:
                ask(operation, name, body={"viewer": "ann"})
            ask("send_message", name, body={"text": "Hello"})
            ask("list_messages", name)
            notes(name)
            ask("end_visit", name)
        finally:
            camera.kill()


def recordings(name):
    ended = until(lambda: [it for it in ask("list_recordings")["recordings"] if it["ended"]])
    recording = name, ended[0]["id"]
    share = ask("share_recording", *recording, body={"valid_s": 60})
    until(lambda: ask("export_recording", *recording)["state"] == "ready")
    ask("list_recordings", call=name)
    ask("revoke_share", *recording, share["id"])
    until(lambda: any(it["type"] == "call.ended" for it in ask("list_events")["events"]))
    until(lambda: ask("list_visits", name)["visits"])
    ask("show_visit", name, ended[0]["end_ms"])
    ask("delete_recording", *recording)


def events():
    """Reads one event of each type, since a short call has only some."""
    page = {"events": [example(it) for it in SCHEMAS["Event"]["oneOf"]], "may_be_short": False}
    parsed = importlib.import_module("generated.models").EventPage.from_dict(page)
    check(parsed, page)
    assert len({type(it) for it in parsed.events}) == len(page["events"])
    exchanges.append({"operation": "list_events", "body": None, "status": 200, "answer": page})


call = calls()
live(call)
recordings(call["name"])
events()
ask("delete_call", call["name"])
print(json.dumps(exchanges))
