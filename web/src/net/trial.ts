/**
 * Decides whether WebTransport really works here. Some browsers and networks complete its handshake and
 * then pass no stream or no datagram, so it is trusted only once a relay has answered by both.
 */

import type { Channel, Listener } from "./transport";

/** A relay answers a first message, and each report, at once. This is several of the longest round trips. */
const ANSWER_MS = 2000;

/** The silence may have been an outage, so connections that are made after this long try again. */
const RETRY_MS = 60_000;

type Way = "stream" | "datagram";

/** Watches all the WebTransport connections of one viewer. */
export class Trial {
  private readonly asked = new Set<Way>();
  private readonly answered = new Set<Way>();
  private readonly overdue = new Set<Way>();
  private readonly open = new Set<Channel>();

  get hasFailed(): boolean {
    return [...this.overdue].some((way) => !this.answered.has(way));
  }

  /** Opens a channel, which is closed again if the trial fails. */
  watch(open: (listener: Listener) => Channel, listener: Listener): Channel {
    const hear = (way: Way) => (bytes: Uint8Array) => {
      this.answered.add(way);
      listener[way](bytes);
    };
    const channel = open({
      opened: listener.opened,
      stream: hear("stream"),
      datagram: hear("datagram"),
      closed: () => {
        this.open.delete(channel);
        listener.closed();
      },
    });
    this.open.add(channel);
    const ask = (way: Way, send: Channel["send"]) => (bytes: Uint8Array) => {
      if (!this.asked.has(way)) setTimeout(() => this.judge(way), ANSWER_MS);
      this.asked.add(way);
      send(bytes);
    };
    const { send, sendDatagram, close } = channel;
    return { send: ask("stream", send), sendDatagram: ask("datagram", sendDatagram), close };
  }

  private judge(way: Way): void {
    this.overdue.add(way);
    if (!this.hasFailed) return;
    for (const channel of this.open) channel.close();
    setTimeout(() => this.asked.delete(way) && this.overdue.delete(way), RETRY_MS);
  }
}
