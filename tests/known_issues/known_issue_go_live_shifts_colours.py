"""Go live sends colour bars by H.264, and the export is compared with the page's own picture. In
the control Chromium offers only VP8.
"""

import numpy
from harness.common import CONTROL
from harness.whip import SERVER, Browsers, Link, Serve, run

BARS = [
    (40, 186, 43),
    (200, 40, 40),
    (40, 60, 200),
    (220, 170, 140),
    (10, 10, 10),
    (245, 245, 245),
    (128, 128, 128),
    (200, 200, 40),
]
ONLY_VP8 = """const add = RTCPeerConnection.prototype.addTransceiver;
RTCPeerConnection.prototype.addTransceiver = function (track, options) {
  const added = add.call(this, track, options);
  if (track.kind === "video") added.setCodecPreferences(RTCRtpSender.getCapabilities("video").codecs.filter((it) => /VP8|rtx/.test(it.mimeType)));
  return added;
};"""


def case(world):
    link = Link(world)
    serve, picture = (
        Serve(world, address=SERVER),
        numpy.repeat(numpy.array(BARS, "u1"), 64, 0)[None].repeat(256, 0),
    )
    world.output(
        *[
            "ffmpeg",
            "-f",
            "rawvideo",
            "-pix_fmt",
            "rgb24",
            "-s",
            "512x256",
            "-r",
            "30",
            "-i",
            "-",
            "-pix_fmt",
            "yuvj420p",
            "-q:v",
            "2",
            "camera.mjpeg",
        ],
        given=picture.tobytes() * 5,
    )
    browsers = Browsers(
        world,
        link,
        guide=serve.call("hall")["guide_link"],
        first=ONLY_VP8 if CONTROL else "",
        flag=f"--use-file-for-fake-video-capture={world.folder}/camera.mjpeg",
    )
    preview = browsers("""const page = await (await chromium(given.flag))(given.guide, undefined, given.first);
        await goLive(page); await page.getByText("You are live.").waitFor(); await sleep(3000);
        const bars = await page.evaluate(() => {
          const canvas = new OffscreenCanvas(64, 8).getContext("2d");
          canvas.drawImage(document.querySelector(".go-live video"), 0, 0, 64, 8);
          return [0, 1, 2, 3, 4, 5, 6, 7].map((it) => [...canvas.getImageData(8 * it + 4, 4, 1, 1).data.slice(0, 3)]);
        });
        await page.locator(".go-live .start").click(); await sleep(1000);
        return bars;""")
    small = "scale=64:8:flags=area+accurate_rnd+full_chroma_int:in_color_matrix=bt709"
    data = world.output(
        "ffmpeg",
        "-ss",
        2,
        "-i",
        serve.export("hall")[0],
        "-frames:v",
        1,
        "-vf",
        small,
        "-pix_fmt",
        "rgb24",
        "-f",
        "rawvideo",
        "-",
    )
    exported = numpy.frombuffer(data, "u1").reshape(8, 64, 3)[4, 4::8].astype(int)
    errors = numpy.abs(exported - preview).max(1)
    return (
        errors.max() > 18,
        f"the page shows {preview[errors.argmax()]} where the export has {exported[errors.argmax()].tolist()}. The bars are off by {errors.tolist()}",
    )


run(case)
