"""The guide gives the player's size as under 200 kB. A relay sends 497 kB, and sends it again at
every visit.
"""

import gzip
import urllib.request

from harness.common import CONTROL
from harness.pages import Cluster, main


def case():
    cluster, size, validators = Cluster(), 0, []
    for name in "panorelay.js", "panorelay.wasm":
        asked = urllib.request.Request(
            f"{cluster.url()}/{name}", headers={"Accept-Encoding": "gzip, br"}
        )
        with urllib.request.urlopen(asked) as answer:
            body = answer.read()
            # The control stands for a proxy that compresses.
            size += len(
                gzip.compress(body) if CONTROL and not answer.headers["Content-Encoding"] else body
            )
            validators += [it for it in ("ETag", "Last-Modified") if answer.headers[it]]
    return (
        size > 210_000,
        f"{size} bytes were sent, with {validators or 'no ETag or Last-Modified'}",
    )


main(case)
