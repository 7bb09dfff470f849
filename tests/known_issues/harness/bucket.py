"""Usage: bucket.py ADDRESS FOLDER. A small S3 server without versions, which checks no signature.

s3s-fs walks all of its bucket for every listing, so under this load its answers come to take seconds. This one keeps its keys in order.
"""

import bisect
import email.utils
import hashlib
import html
import http.server
import itertools
import os
import pathlib
import re
import socket
import sys
import threading
import time
import urllib.parse

ROOT, LOCK, SERIAL = pathlib.Path(sys.argv[2], "bucket"), threading.Lock(), itertools.count()


def describe(data, made):
    return len(data), f'"{hashlib.md5(data).hexdigest()}"', made


OBJECTS = {
    str(file.relative_to(ROOT)): describe(file.read_bytes(), file.stat().st_mtime)
    for file in ROOT.rglob("*")
    if file.is_file()
}
KEYS = sorted(OBJECTS)


def remove(key):
    if OBJECTS.pop(key, None):
        del KEYS[bisect.bisect_left(KEYS, key)]
        (ROOT / key).unlink()


def listing(query):
    prefix, delimiter, most = (
        query.get("prefix", ""),
        query.get("delimiter"),
        int(query.get("max-keys", 1000)),
    )
    after, rows, more = (
        max(query.get("start-after", ""), query.get("continuation-token", "")),
        {},
        "",
    )
    for key in itertools.islice(
        KEYS, max(bisect.bisect_left(KEYS, prefix), bisect.bisect_right(KEYS, after)), None
    ):
        if not key.startswith(prefix):
            break
        folder = (
            delimiter
            and delimiter in key[len(prefix) :]
            and key[: key.index(delimiter, len(prefix)) + 1]
        )
        if len(rows) == most and folder not in rows:
            more = f"<NextContinuationToken>{html.escape(after)}</NextContinuationToken>"
            break
        size, tag, made = OBJECTS[key]
        date, after = time.strftime("%Y-%m-%dT%H:%M:%S.000Z", time.gmtime(made)), key
        rows[folder or key] = (
            f"<CommonPrefixes><Prefix>{html.escape(folder)}</Prefix></CommonPrefixes>"
            if folder
            else f"<Contents><Key>{html.escape(key)}</Key><Size>{size}</Size><ETag>{html.escape(tag)}</ETag><LastModified>{date}</LastModified></Contents>"
        )
    return f"<ListBucketResult><IsTruncated>{str(bool(more)).lower()}</IsTruncated>{more}{''.join(sorted(rows.values(), key=lambda row: row[:5]))}</ListBucketResult>"


class Bucket(http.server.BaseHTTPRequestHandler):
    protocol_version, disable_nagle_algorithm = "HTTP/1.1", True

    def act(self, key, query, body):
        if not key and "delete" in query:
            keys = re.findall("<Key>(.*?)</Key>", body.decode())
            [remove(html.unescape(each)) for each in keys]
            return (
                200,
                f"<DeleteResult>{''.join(f'<Deleted><Key>{each}</Key></Deleted>' for each in keys)}</DeleteResult>",
                {},
            )
        if not key and "list-type" in query:
            return 200, listing(query), {}
        if not key and "versioning" in query:
            return 200, "<VersioningConfiguration/>", {}
        if not key or self.command == "POST" or "x-amz-copy-source" in self.headers:
            return 501, "<Error><Code>NotImplemented</Code></Error>", {}
        if self.command == "DELETE":
            return remove(key) or (204, "", {})
        if self.command == "PUT":
            if (
                self.headers["if-none-match"]
                and key in OBJECTS
                or self.headers["if-match"] not in (None, OBJECTS.get(key, "  ")[1])
            ):
                return 412, "<Error><Code>PreconditionFailed</Code></Error>", {}
            (ROOT / key).parent.mkdir(parents=True, exist_ok=True)
            (part := ROOT.parent / f"part-{next(SERIAL)}").write_bytes(body)
            os.replace(part, ROOT / key)
            key in OBJECTS or bisect.insort(KEYS, key)
            OBJECTS[key] = describe(body, time.time())
            return 200, "", {"ETag": OBJECTS[key][1]}
        if key not in OBJECTS:
            return 404, "<Error><Code>NoSuchKey</Code></Error>", {}
        data, (size, tag, made) = (ROOT / key).read_bytes(), OBJECTS[key]
        headers = {"ETag": tag, "Last-Modified": email.utils.formatdate(made, usegmt=True)}
        if not (wanted := re.match(r"bytes=(\d*)-(\d*)", self.headers["range"] or "")):
            return 200, data, headers
        first, end = (
            (int(wanted[1]), min(int(wanted[2] or size) + 1, size))
            if wanted[1]
            else (max(size - int(wanted[2]), 0), size)
        )
        return (
            (206, data[first:end], headers | {"Content-Range": f"bytes {first}-{end - 1}/{size}"})
            if first < size
            else (416, "<Error><Code>InvalidRange</Code></Error>", {})
        )

    def answer(self):
        url, length = urllib.parse.urlsplit(self.path), int(self.headers["content-length"] or 0)
        if len(body := self.rfile.read(length)) < length:
            raise ConnectionError
        with LOCK:
            status, data, headers = self.act(
                urllib.parse.unquote(url.path)[len("/bucket/") :],
                dict(urllib.parse.parse_qsl(url.query, True)),
                body,
            )
        data = data.encode() if isinstance(data, str) else data
        self.send_response(status)
        for name, value in (headers | {"Content-Length": len(data)}).items():
            self.send_header(name, value)
        self.end_headers()
        self.wfile.write(data * (self.command != "HEAD"))

    do_GET = do_HEAD = do_PUT = do_POST = do_DELETE = answer

    def log_message(self, *_):
        pass


class Server(http.server.ThreadingHTTPServer):
    request_queue_size = 512

    def server_bind(self):
        self.socket.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        self.socket.bind(self.server_address)

    def handle_error(self, *_):
        if not isinstance(sys.exc_info()[1], OSError):
            super().handle_error(*_)


Server((sys.argv[1], 8014), Bucket).serve_forever()
