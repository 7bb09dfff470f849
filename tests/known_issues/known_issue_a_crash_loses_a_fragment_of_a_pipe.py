"""`publish --record` reads fragmented MP4 from a pipe, up to the end of a fragment's pictures. It
is killed 6 s after it has read the last byte, and `--spool-only` is run. The export must have
every picture that was read.

With --control the pipe has the same pictures as Matroska.
"""

import fcntl
import subprocess
import termios
import time

from harness.common import CONTROL, need
from harness.pool import main, runs, until


def case(lab):
    lab.cluster().clip("a.flv", 15, size="384x192", video="-bf 0 -g 150")
    form = "matroska -live 1" if CONTROL else "mp4 -movflags frag_keyframe+empty_moov+separate_moof"
    data = lab.ffmpeg(f"-i a.flv -c copy -f {form} -", stdout=subprocess.PIPE).communicate()[0]
    if not CONTROL:
        at, ends = 0, []
        while at < len(data):
            kind, at = data[at + 4 : at + 8], at + int.from_bytes(data[at : at + 4], "big")
            ends += [at] * (kind == b"mdat")
        data = data[
            : ends[4]
        ]  # The third fragment's pictures, without the sound that follows them.
    (lab.folder / "sent").write_bytes(data)
    sent, publish, step = (
        lab.read("sent").frames,
        lab.publish("- --record --spool spool", "c", stdin=subprocess.PIPE),
        len(data) // 100 + 1,
    )
    for at in range(0, len(data), step):
        publish.stdin.write(data[at : at + step])
        publish.stdin.flush()
        time.sleep(0.14)
    need(
        until(lambda: fcntl.ioctl(publish.stdin, termios.FIONREAD, bytes(4)) == bytes(4), 20),
        "all is read",
    )
    time.sleep(6)
    need(publish.poll() is None, "publish still runs")
    publish.kill()
    publish.wait()
    time.sleep(1)
    code, movie = lab.publish("--spool-only --spool spool", "c").wait(100), lab.export("c")
    need(movie.code == 0, "the export succeeds")
    missing = movie.lacks(sent)
    return (
        missing,
        f"pictures {runs(sent)} were read, --spool-only exits with {code}, and the export lacks {runs(missing) or 'none'}",
    )


main(case)
