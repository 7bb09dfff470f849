"""A viewer of the camera's own stream has a dialog open for 70 frames. The keyframes are 18 s
apart. The control keeps to tiles.

It shows only now and then.
"""

import json
import time

from harness.common import CONTROL, need
from harness.whip import Browsers, Serve, run, runs


def case(world):
    serve, browsers = Serve(world), Browsers(world)
    call = serve.call("hall", record=False)
    world.output(
        *[
            "ffmpeg",
            "-f",
            "lavfi",
            "-i",
            "smptehdbars=s=768x384:r=10",
            "-t",
            "70",
            "-c:v",
            "libx264",
            "-preset",
            "ultrafast",
            "-tune",
            "zerolatency",
        ],
        *[
            "-g",
            "180",
            "-force_key_frames",
            "0,2,4,6,8,10,12,14,16,18",
            "-crf",
            "28",
            "-pix_fmt",
            "yuv420p",
            "clip.flv",
        ],
    )
    browsers(f"""globalThis.page = await (await chromium())({json.dumps(call["viewer_link"])});
        await within(page, 30, `!!${{VIEWER}}`);
        await page.evaluate(`{{ const it = ${{VIEWER}}; globalThis.shots = []; it.fixedLimits = {"{ original: 0 }" if CONTROL else "{}"};
          it.on("draw", ({{ frame }}) => shots.push([frame, it.showsOriginal ? "own" : it.levels.size ? "tiles" : "base"])); }}`);""")
    world.start(
        "camera",
        *["ffmpeg", "-v", "error", "-re", "-i", "clip.flv", "-c", "copy", "-f", "flv"],
        f"{call['rtmp_url']}/{call['stream_key']}",
    )
    wanted = "tiles" if CONTROL else "own"
    is_ready = browsers(
        f"""return within(page, 42, `shots.at(-1)[1] === "{wanted}" && shots.at(-1)[0] > 180 && shots.at(-1)[0] % 180 < 30`)"""
    )
    need(
        is_ready,
        f"the viewer shows {wanted}: "
        + browsers(
            "return page.evaluate(`JSON.stringify([${VIEWER}.limits, shots.filter((it) => it[1] === 'own').length])`)"
        ),
    )
    browsers(
        """page.once("dialog", (it) => setTimeout(() => it.accept(), 7000)); await page.evaluate(() => { alert("Hello"); shots.length = 0; });"""
    )
    time.sleep(13)
    shots = dict(browsers("return page.evaluate('shots')"))
    soft = [frame for frame, kind in shots.items() if kind == "base"]
    return (
        len(soft) > 20,
        f"after the dialog {len(soft)} frames at 10 a second showed only the base ({runs(soft)}), and the last frame showed {list(shots.values())[-1]}",
    )


run(case)
