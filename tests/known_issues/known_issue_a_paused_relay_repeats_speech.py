"""Ann talks to Bob, both in Chromium. Her relay is paused for 8 s, three times. Bob's player must
play none of her speech a second time. With --control the pauses last 2 s. Both use WebSockets,
unless --webtransport is given.

It shows only now and then.
"""

import signal
import sys
import time

from harness.common import CONTROL, need
from harness.pool import main, runs, until
from harness.talk import Page

# Notes the pitch of each piece of sound that the page plays, as the number of its word.
SPY = """globalThis.played = []; { const start = AudioBufferSourceNode.prototype.start;
  AudioBufferSourceNode.prototype.start = function (...all) {
    const samples = this.buffer.getChannelData(0), rises = [];
    for (let at = 1; at < samples.length; at++) if (samples[at - 1] < 0 && samples[at] >= 0) rises.push(at - samples[at] / (samples[at] - samples[at - 1]));
    if (rises.length > 5) played.push(Math.round((48000 * (rises.length - 1) / (rises.at(-1) - rises[0]) - 600) / 16));
    return start.apply(this, all); } }""".replace("\n", " ")


def case(lab):
    lab.cluster(3).publish("--synthetic walk --grid 4x2 --top-mbps 0.5 --fps 15", "c")
    settings = "guide&video=off" + "&transport=websocket" * ("--webtransport" not in sys.argv)
    ann, bob = (Page(lab, "c", "guide", f"name={it}&{settings}") for it in ("Ann", "Bob"))

    def is_settled():
        return all(
            it("viewer.room.maySpeak && viewer.status == 'live' && !!viewer.link.standby")
            for it in (ann, bob)
        )

    need(until(is_settled, 60), "both are in the call")
    need(bob(SPY + "; true") is True, "the loudspeaker can be watched")
    ann("viewer.room.setMicrophone(true)")
    need(until(lambda: bob("played.length") > 150, 20), "Bob hears her")
    for _ in range(3):
        need(until(is_settled, 20), "both have a standby")
        relay = lab.relays[ann("viewer.link.relay.id")]
        relay.send_signal(signal.SIGSTOP)
        time.sleep(2 if CONTROL else 8)
        relay.send_signal(signal.SIGCONT)
        time.sleep(8)
    played = bob("played")

    # A piece counts if it and the next two are of a word that was played before, over 2 s back.
    def latest(at):
        return sorted(played[max(0, at - 150) : at])[-10]

    again = [
        at
        for at in range(50, len(played) - 2)
        if all(it < latest(at) - 10 and abs(it - played[at]) < 2 for it in played[at : at + 3])
        and played[at] in played[: max(0, at - 100)]
    ]
    print(
        "Bob's player played the words",
        runs([it for at, it in enumerate(played[2:]) if it == played[at + 1] != played[at]])[:700],
    )
    return (
        len(again) > 5,
        f"{len(again) / 50:.2f} s of speech were played a second time (words {sorted({played[at] for at in again})})",
    )


main(case, 200)
