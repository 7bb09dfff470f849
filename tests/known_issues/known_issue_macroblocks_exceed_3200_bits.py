"""A fixed camera shows a pattern of random dark and bright pixels, with the default settings.
H.264 allows a macroblock 3,200 bits (annex A), and some keyframes have more than that for each
of theirs on average. The control has mild noise.
"""

from harness.common import CONTROL
from harness.disks import film, main, start, units_of, with_sequences

MOST_BITS = 3200
# More than parameter sets and a slice's header take.
HEADER_BYTES = 100
TWO_VALUES = "noise=alls=100:allf=u,lutyuv=y='16+219*gt(val,126)':u='16+224*gt(val,127)':v='16+224*gt(val,127)'"


def case(cluster):
    start(cluster)
    graph = f"color=gray:s=1280x640:r=30,{'noise=alls=20:allf=u' if CONTROL else TWO_VALUES}"
    units = list(with_sequences(units_of(cluster, film(cluster, graph, 5))))

    # Bytes that only escape a start code, and filling at the end, belong to no macroblock.
    def coded(payload):
        return len(payload.replace(b"\0\0\3", b"\0\0").rstrip(b"\0")) - HEADER_BYTES

    bits = sorted(
        8 * coded(unit.payload) / (sequence.columns * sequence.rows) for unit, sequence in units
    )
    over = sum(it > MOST_BITS for it in bits)
    return (
        over,
        f"{over} of {len(units)} pictures have over {MOST_BITS} bits a macroblock on average. The most is {bits[-1]:.0f}",
    )


main(case)
