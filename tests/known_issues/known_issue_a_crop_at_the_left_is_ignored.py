"""H.264 of 768x384 by RTMP, which is coded 800 wide and cropped by 32 at the left. The control
crops at the right.
"""

from harness.common import CONTROL, need, until
from harness.whip import Serve, run


def case(world):
    serve, side = Serve(world), "right" if CONTROL else "left"
    call = serve.call("hall")
    world.output(
        *f"ffmpeg -f lavfi -i testsrc2=s=800x384:r=15 -t 4 -c:v libx264 -tune zerolatency -g 15 -bsf:v h264_metadata=crop_{side}=32 clip.h264".split()
    )
    need(
        world.output(
            *[
                "ffprobe",
                "-v",
                "error",
                "-show_entries",
                "stream=width,height",
                "-of",
                "csv=p=0",
                "clip.h264",
            ]
        ).strip()
        == b"768,384",
        "the clip is 768x384",
    )
    world.start(
        "ffmpeg",
        *["ffmpeg", "-v", "error", "-re", "-r", "15", "-i", "clip.h264", "-c", "copy", "-f", "flv"],
        f"{call['rtmp_url']}/{call['stream_key']}",
    ).wait(60)
    camera = until(
        "the call has frames or a problem",
        lambda: (it := serve.camera("hall")) and (it["frames"] or it["problem"]) and it,
    )
    return (
        not camera["frames"],
        f"the status gives the input as {camera['input']}, with {camera['frames']} frames and the problem: {camera['problem']}",
    )


run(case)
