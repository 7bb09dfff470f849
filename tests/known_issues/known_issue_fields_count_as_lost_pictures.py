"""`publish --record` is given sound H.264 of 250 interlaced pictures at 25 a second. Each field is
a packet with its own timestamp. It must exit with 0, and the export must have every picture.
With --control both fields share a packet.

No common encoder writes such fields, so the script does: one row of raw macroblocks, which the
others copy downwards.
"""

import re

from harness.common import CONTROL, need
from harness.pool import VIDEO, flv, main

ACROSS, DOWN, GROUP = 24, 6, 25


def golomb(number):
    return "0" * ((number + 1).bit_length() - 1) + f"{number + 1:b}"


def nal(head, bits):
    bits += "1" + "0" * (-(len(bits) + 1) % 8)
    return bytes([head]) + re.sub(
        rb"\x00\x00(?=[\x00-\x03])", b"\0\0\3", int(bits, 2).to_bytes(len(bits) // 8, "big")
    )


def configuration():
    sizes = "".join(map(golomb, [0, 4, 0, 4, 2])) + "0" + golomb(ACROSS - 1) + golomb(DOWN - 1)
    timing = f"00001{1:032b}{50:032b}10000"
    sps = nal(0x67, f"{77:08b}{0:08b}{30:08b}{sizes}00101{timing}")
    pps = nal(0x68, "1100111000111100")

    def sized(it):
        return len(it).to_bytes(2, "big") + it

    return VIDEO, 0, b"\x17\0\0\0\0\1" + sps[1:4] + b"\xff\xe1" + sized(sps) + b"\1" + sized(pps)


def field(number, is_bottom):
    place = number % GROUP
    is_idr = not place and not is_bottom
    bits = f"1{golomb(7)}1{place:08b}1{is_bottom}" + golomb(number // GROUP % 2) * is_idr
    bits += f"{2 * place + is_bottom:08b}" + "0" * (1 + is_idr) + "1" + golomb(1)
    for block in range(ACROSS):
        bits += golomb(25)
        row = "".join(
            f"{50 + 150 * (number >> (16 * block + x) // ACROSS & 1):08b}" for x in range(16)
        )
        bits += "0" * (-len(bits) % 8) + row * 16 + "10000000" * 128
    bits += "01011000011" * ACROSS + "010111" * ACROSS * (DOWN - 2)
    unit = nal(0x65 if is_idr else 0x61, bits)
    return len(unit).to_bytes(4, "big") + unit


def case(lab):
    stream = [configuration()]
    for number in range(250):
        top, bottom = (
            (b"\x27" if number % GROUP else b"\x17") + b"\1\0\0\0" + field(number, 0),
            field(number, 1),
        )
        apart = [(VIDEO, 40 * number, top), (VIDEO, 40 * number + 20, b"\x27\1\0\0\0" + bottom)]
        stream += [(VIDEO, 40 * number, top + bottom)] if CONTROL else apart
    (lab.folder / "a.flv").write_bytes(b"FLV\1\1\0\0\0\x09\0\0\0\0" + b"".join(map(flv, stream)))
    need(lab.read("a.flv").frames == list(range(250)), "ffmpeg decodes the file")
    publish = lab.cluster().publish("a.flv --record", "c")
    code, movie = publish.wait(100), lab.export("c")
    missing = movie.lacks(range(250))
    return code or missing, (
        f"publish exits with {code} ({publish.said().splitlines()[-1]}); the export has "
        f"{movie.fps:.0f} frames/s, and lacks {len(missing)} pictures"
    )


main(case)
