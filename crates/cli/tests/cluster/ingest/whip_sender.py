"""Usage: whip_sender.py URL KEY CODEC CERTIFICATE

Sends a pattern and a tone by WHIP until its input ends.
"""

import asyncio
import sys
import urllib.parse
import urllib.request

import aioice.ice
from aiortc import RTCConfiguration, RTCPeerConnection, RTCRtpSender, RTCSessionDescription
from aiortc.contrib.media import MediaPlayer
from cryptography.hazmat.primitives.asymmetric import ec, rsa

SOURCE = "testsrc2=s=768x384:r=30,realtime[out0];sine=r=48000[out1]"


async def send(url: str, key: str, codec: str, certificate: str) -> None:
    if certificate == "RSA":
        ec.generate_private_key = lambda *_: rsa.generate_private_key(65537, 2048)
    # By default aiortc would ask a public server for its address, and leave loopback out.
    aioice.ice.get_host_addresses = lambda **_: ["127.0.0.1"]
    connection = RTCPeerConnection(RTCConfiguration(iceServers=[]))
    player = MediaPlayer(SOURCE, format="lavfi")
    pictures = connection.addTransceiver(player.video, "sendonly")
    connection.addTransceiver(player.audio, "sendonly")
    codecs = RTCRtpSender.getCapabilities("video").codecs
    pictures.setCodecPreferences([it for it in codecs if it.name in (codec, "rtx")])
    await connection.setLocalDescription(await connection.createOffer())

    headers = {"Authorization": f"Bearer {key}", "Content-Type": "application/sdp"}
    offer = connection.localDescription.sdp.encode()
    with urllib.request.urlopen(urllib.request.Request(url, offer, headers)) as response:
        session = urllib.parse.urljoin(url, response.headers["Location"])
        answer = response.read().decode()
    await connection.setRemoteDescription(RTCSessionDescription(answer, "answer"))

    await asyncio.to_thread(sys.stdin.read)
    urllib.request.urlopen(
        urllib.request.Request(session, headers=headers, method="DELETE")
    ).close()
    await connection.close()


asyncio.run(send(*sys.argv[1:]))
