"""Usage: sender.py URL KEY SECONDS OPTIONS. Sends numbered pictures by aiortc, with a white flash and a beep each second.

OPTIONS is JSON: `codec`, `fps`, `stamp` (the first RTP timestamp), `silent` (connect, and send nothing), `sound_after_s`, `pause` (of pictures: from and until, in seconds).
"""

import asyncio
import fractions
import json
import sys
import time
import urllib.parse
import urllib.request

import aiortc
import av
import numpy
from harness.whip import numbered

URL, KEY, SECONDS, OPTIONS = sys.argv[1], sys.argv[2], int(sys.argv[3]), json.loads(sys.argv[4])
FPS, began = OPTIONS.get("fps", 30), []
if "stamp" in OPTIONS:
    aiortc.rtcrtpsender.random32 = lambda usual=aiortc.rtcrtpsender.random32: (
        OPTIONS["stamp"] if began else usual()
    )


async def wait_until(time_s):
    began.append(began[0] if began else time.time())
    await asyncio.sleep(
        3600 if time_s >= SECONDS or OPTIONS.get("silent") else began[0] + time_s - time.time()
    )


class Pictures(aiortc.MediaStreamTrack):
    kind, nth, pictures = "video", -1, numbered(FPS * SECONDS + 1)

    async def recv(self):
        self.nth += 1
        while OPTIONS.get("pause", [0, 0])[0] <= self.nth / FPS < OPTIONS.get("pause", [0, 0])[1]:
            self.nth += 1
        await wait_until(self.nth / FPS)
        planes = numpy.full((384, 512), 128, "u1")
        planes[:256] = self.pictures[self.nth]
        planes[:16] = 235 if self.nth % FPS == 0 else 16
        frame = av.VideoFrame.from_ndarray(planes, format="yuv420p")
        frame.pts, frame.time_base = self.nth * 90000 // FPS, fractions.Fraction(1, 90000)
        return frame


class Sound(aiortc.MediaStreamTrack):
    kind, nth = "audio", 50 * OPTIONS.get("sound_after_s", 0) - 1

    async def recv(self):
        self.nth += 1
        await wait_until(self.nth / 50)
        samples = (
            numpy.sin(numpy.arange(960) * numpy.pi / 24) * 20000 * (self.nth % 50 < 3)
        ).astype("i2")
        frame = av.AudioFrame.from_ndarray(samples[None], format="s16", layout="mono")
        frame.pts, frame.sample_rate, frame.time_base = (
            self.nth * 960,
            48000,
            fractions.Fraction(1, 48000),
        )
        return frame


async def main():
    link = aiortc.RTCPeerConnection(aiortc.RTCConfiguration(iceServers=[]))
    codecs = [
        it
        for it in aiortc.RTCRtpSender.getCapabilities("video").codecs
        if it.name in (OPTIONS.get("codec", "VP8"), "rtx")
    ]
    link.addTransceiver(Pictures(), "sendonly").setCodecPreferences(codecs)
    link.addTransceiver(Sound(), "sendonly")
    await link.setLocalDescription(await link.createOffer())
    headers = {"Authorization": f"Bearer {KEY}", "Content-Type": "application/sdp"}
    answer = urllib.request.urlopen(
        urllib.request.Request(URL, link.localDescription.sdp.encode(), headers), timeout=10
    )
    await link.setRemoteDescription(aiortc.RTCSessionDescription(answer.read().decode(), "answer"))
    while not began and link.connectionState != "failed":
        await asyncio.sleep(0.05)
    for _ in range(10 * SECONDS + 3):
        await asyncio.sleep(0.1)
        if link.getSenders()[0].transport.state == "closed":
            print(f"closed by the server after {time.time() - began[0]:.1f} s", flush=True)
            break
    ending = urllib.request.Request(
        urllib.parse.urljoin(URL, answer.headers["Location"]), headers=headers, method="DELETE"
    )
    print("ended:", urllib.request.urlopen(ending, timeout=10).read().decode(), flush=True)
    await link.close()


asyncio.run(main())
