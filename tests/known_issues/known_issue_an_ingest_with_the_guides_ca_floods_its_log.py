"""Relays have certificates of a public authority, and an ingest keeps the `--ca` of
deploy/ingest.env. It warns 15 times a second.
"""

import pathlib
import time

from harness.common import CONTROL, need
from harness.pages import Cluster, main, request, run

NEW = "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -days 2"


def case():
    for name in "private", "public":
        need(
            run(f"{NEW} -subj /CN={name} -keyout {name}-key.pem -out {name}.pem".split()).returncode
            == 0,
            "openssl failed",
        )
    signing = "-CA public.pem -CAkey public-key.pem -addext basicConstraints=CA:FALSE -addext subjectAltName=DNS:localhost"
    need(
        run(
            f"{NEW} -subj /CN=relay {signing} -keyout key.pem -out certificate.pem".split()
        ).returncode
        == 0,
        "openssl failed",
    )
    cluster = Cluster(
        lambda n: (
            "--certificate certificate.pem --certificate-key key.pem --server-name localhost --ca public.pem --name localhost"
        )
    )
    cluster.ingest(1, f"--server-name localhost --ca {'public' if CONTROL else 'private'}.pem")
    time.sleep(20)
    lines = pathlib.Path("ingest1.log").read_text().splitlines()
    ready = request("http://127.0.0.1:5010/ready")[0]
    return (
        len(lines) > 40,
        f"/ready is {ready}, and the idle ingest logged {len(lines)} lines in 20 s. The last: {lines[-1:]}",
    )


main(case)
