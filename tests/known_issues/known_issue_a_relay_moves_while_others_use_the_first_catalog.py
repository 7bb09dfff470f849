"""The catalog is moved to a new etcd, which has an authority of its own, by restarting relays in
turn.

The guide says that a relay refuses to move while others still use the first catalog. These do
not. A take that they then confirm is left out of reads through the other relays, which succeed.
In the control both etcds have one authority, and the relay is refused.
"""

import re
import subprocess
import time

from harness.common import CONTROL, NoCase, listens, need
from harness.procedures import CAMERA, Cluster, frames_in, main, run, spawn, until

NEW = "-newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes"


def authority(name):
    def shell(line):
        return subprocess.run(line.split(), check=True, capture_output=True)

    shell(
        f"openssl req -x509 {NEW} -days 9 -subj /CN={name} -keyout {name}-ca-key.pem -out {name}-ca.pem"
    )
    shell(
        f"openssl req -x509 {NEW} -days 9 -subj /CN=etcd -CA {name}-ca.pem -CAkey {name}-ca-key.pem -keyout {name}-key.pem -out {name}.pem "
        "-addext basicConstraints=CA:FALSE -addext extendedKeyUsage=serverAuth,clientAuth -addext subjectAltName=IP:127.0.0.1"
    )
    return name


class Secured:
    """An etcd that asks for certificates, as the guide's does."""

    def __init__(self, port, name):
        url = f"https://127.0.0.1:{port}"
        spawn(
            f"etcd --data-dir etcd{port} --listen-client-urls {url} --advertise-client-urls {url} --listen-peer-urls http://127.0.0.1:{port + 1} "
            f"--cert-file {name}.pem --key-file {name}-key.pem --trusted-ca-file {name}-ca.pem --client-cert-auth".split(),
            f"etcd{port}.log",
        )
        until("etcd listens", lambda: listens(port))
        time.sleep(3)
        self.url = f"{url} --etcd-ca {name}-ca.pem --etcd-certificate {name}.pem --etcd-certificate-key {name}-key.pem"


def case():
    c = Cluster([1, 2, 3, 4], Secured(2379, authority("old")), flags=lambda n: "--drain-s 5")
    c.await_safe()
    c.record("hall")
    id = c.catalog("id")[1]
    c.etcd = Secured(2479, "old" if CONTROL else authority("new"))
    need(c.catalog(f"restore --id {id} 1 2 3 4")[0] == 0, "`catalog restore` failed")
    for n in 1, 2:
        c.stop(n)
        try:
            c.start(n)
        except NoCase as error:
            return False, f"relay {n} does not move: {str(error)[-170:]}"
    time.sleep(20)

    def through(*ids):
        return {
            **c.variables(),
            "PANORELAY_RELAY": ",".join(f"127.0.0.1:{c.port(n)}" for n in ids),
        }

    status, out, err = run(
        f"publish --call hall {CAMERA} --record --duration-s 3 --save-timeout-s 15", through(1, 2)
    )
    take, saved = int(re.search(r"take (\d+)", out)[1]), int(re.findall(r"(\d+) saved", out)[-1])
    time.sleep(10)
    status, out, err = run("recording fetch hall", through(3, 4))
    got = sum(it == take for it, _ in frames_in("hall.panorec")) if status == 0 else 0
    page = c.api("GET", "recordings?call=hall", relay=3)[1]
    return True, (
        f"relays 1 and 2 moved while 3 and 4 used the first catalog, and confirmed {saved} frames. A fetch through 3 and 4 exits with {status}, "
        f"and has {got} of them. The API at 3 lists {[it['takes'] for it in page.get('recordings', [])]}, may_be_short {page.get('may_be_short')}"
    )


main(case)
