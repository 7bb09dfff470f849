"""MP4s have no bound and lie among the recordings, so ordinary exports stop the saving of every
call for a day (P20, P263).

Three relays have a bucket, and disks with 5 MiB for recordings beside the 64 MiB that they
leave free. Short recordings are made and exported, each at the relay that has most room.
Another call is then recorded. With --control nothing is exported.
"""

import os
import shutil
import subprocess

from harness import bills
from harness.common import CONTROL, need

RELAYS, RESERVE = [1, 2, 3], 64 << 20


def case():
    for n in RELAYS:
        os.makedirs(f"main/{n}")
        subprocess.run(f"mount -t tmpfs -o size=69m none main/{n}".split(), check=True)
    bucket = bills.Bucket()
    c = bills.Cluster(RELAYS, bills.Etcd(), flags=lambda n: bucket.flags, env=bucket.env)
    c.await_safe()
    source = "testsrc2=size=768x384:rate=10,noise=alls=60:allf=t"
    subprocess.run(
        f"ffmpeg -v error -f lavfi -i {source} -t 2 -c:v libx264 -preset ultrafast -g 10 -pix_fmt yuv420p clip.mp4".split(),
        check=True,
    )

    def free(n):
        return shutil.disk_usage(c.folder(n)).free

    calls, sizes = [f"old{number}" for number in range(6)], []
    for call in calls:
        bills.until("the disks have room", lambda: min(map(free, RELAYS)) > RESERVE + (3 << 20), 60)
        need(
            c.run(f"publish --call {call} --record --top-mbps 10 clip.mp4")[0] == 0,
            "a camera failed",
        )
    bills.until(
        "the bucket has the recordings", lambda: min(map(free, RELAYS)) > RESERVE + (4 << 20), 60
    )
    for call in calls * (not CONTROL):
        path, relay = (
            f"recordings/{call}/{c.recordings(call)[0]['id']}/export",
            max(RELAYS, key=free),
        )

        def ask():
            return (answer := c.api("POST", path, relay=relay))[1].get(
                "state"
            ) != "working" and answer

        sizes.append(bills.until("an export is over", ask, 60)[1].get("bytes"))
    status, out, err = c.run(
        f"publish --call new {bills.CAMERA} --record --duration-s 3 --save-timeout-s 30"
    )
    room = [round((free(n) - RESERVE) / 2**20, 1) for n in RELAYS]
    bills.show(c.run("status"))
    return (
        status != 0,
        f"after MP4s of {sizes} bytes the disks have {room} MiB for recordings; a new call's camera exits with {status}: {(out + ' ' + err)[-260:]}",
    )


bills.main(case)
