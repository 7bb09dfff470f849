"""A fixed 4K camera looks at very fine detail, with the default settings. Keyframes of its tiles
are larger than the H.264 level that they declare allows a picture to be (MinCR in table A-1).
The control has a fifth of the contrast.

It applies the limit for a picture within a stream. That for a decoder's first picture can only
be lower here.
"""

from harness.common import CONTROL
from harness.disks import film, main, start, units_of, with_sequences

FPS = 30
# Each level's macroblocks a second, and its least ratio of compression.
LEVELS = {
    21: (19800, 2),
    22: (20250, 2),
    30: (40500, 2),
    31: (108000, 4),
    32: (216000, 4),
    40: (245760, 4),
    41: (245760, 2),
}
LEVELS |= {
    42: (522240, 2),
    50: (589824, 2),
    51: (983040, 2),
    52: (2073600, 2),
    60: (4177920, 2),
    61: (8355840, 2),
    62: (16711680, 2),
}


def case(cluster):
    start(cluster)
    graph = f"color=gray:s=3840x1920:r={FPS},noise=alls={20 if CONTROL else 100}:allf=u,trim=end_frame=1,loop=-1:1,setpts=N/{FPS}/TB"
    units = list(with_sequences(units_of(cluster, film(cluster, graph, 5))))

    def limit(level):
        return 384 * LEVELS[level][0] // FPS // LEVELS[level][1]

    shares = sorted(
        (len(unit.payload) / limit(sequence.level), len(unit.payload), sequence.level)
        for unit, sequence in units
    )
    over, (_, size, level) = sum(it[0] > 1 for it in shares), shares[-1]
    return (
        over,
        f"{over} of {len(units)} pictures exceed their level. The worst has {size} bytes, and level {level / 10} allows {limit(level)}",
    )


main(case)
