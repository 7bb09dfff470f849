/** Reaches a place by WebTransport where that works, and else by WebSocket. */

import type { Connection, NetEvent } from "../core/net";
import { decodeMessage, encodeMessage, type Place, type Request } from "../core/wire/message";
import type { Invitation, Transport } from "../mail";
import { type Listener, openWebSocket, openWebTransport, type Pipe } from "./pipe";

/**
 * A network that blocks UDP does so in silence. So a WebSocket is tried too once WebTransport has
 * had this head start, which is shorter when it lost the last race.
 */
const HEAD_START_MS = { webtransport: 600, websocket: 250 };
/** About how long TCP tries to connect. Giving a request up sooner would not free its socket. */
const ASK_FOR_MS = 130_000;

/** Dials the relays of one cluster. */
export class Dialer {
  /** What the latest connection uses. */
  transport: Transport | undefined;

  constructor(private readonly invitation: Invitation) {}

  /** Starts a connection. If `hear` throws, it is closed. */
  dial(place: Place, hear: (event: NetEvent) => void): Connection {
    const only = "WebTransport" in globalThis ? this.invitation.transport : "websocket";
    const transports: Transport[] = only ? [only] : ["webtransport", "websocket"];
    const openers = transports.map((transport) => (listener: Listener) => {
      const opened = () => {
        this.transport = transport;
        listener.opened();
      };
      return this.open(place, transport, { ...listener, opened });
    });
    return new Race(openers, HEAD_START_MS[this.transport ?? "webtransport"], hear);
  }

  /** What a relay, or else the host that the page named, gives as places to enter by. */
  async ask(place: Place | undefined): Promise<Place[]> {
    const base = place ? this.origin("http", place) : this.invitation.relay;
    try {
      // Requests for one URL would wait for each other at the browser's cache.
      const options = { cache: "no-store", signal: AbortSignal.timeout(ASK_FOR_MS) } as const;
      return [...(await (await fetch(new URL("entry", base), options)).json()).places];
    } catch {
      return [];
    }
  }

  /** Only WebTransport can pin the key of a relay whose certificate bears no name of its own. */
  canAsk({ web }: Place): boolean {
    return web !== undefined && (web.name !== undefined || !this.isSecure);
  }

  private get isSecure(): boolean {
    return this.invitation.relay.startsWith("https:");
  }

  private origin(scheme: "http" | "ws", place: Place): string {
    return `${scheme}${this.isSecure ? "s" : ""}://${hostOf(place)}:${place.web?.http_port}`;
  }

  private open(place: Place, transport: Transport, listener: Listener): Pipe {
    const { address, web } = place;
    if (transport === "webtransport") {
      const port = address.slice(address.lastIndexOf(":") + 1);
      return openWebTransport(`https://${hostOf(place)}:${port}/`, web?.public_key, listener);
    }
    const query = new URLSearchParams({ shard: address });
    return openWebSocket(`${this.origin("ws", place)}/ws?${query}`, listener);
  }
}

const hostOf = ({ address, web }: Place) => web?.name ?? address.slice(0, address.lastIndexOf(":"));

/** Tries one pipe after another without giving up the last, and keeps the first that opens. */
class Race implements Connection {
  private readonly running = new Set<Pipe>();
  private winner: Pipe | undefined;
  private unsent: Request[] = [];
  private timer: ReturnType<typeof setTimeout> | undefined;

  constructor(
    private readonly untried: ((listener: Listener) => Pipe)[],
    private readonly headStartMs: number,
    private readonly hear: (event: NetEvent) => void,
  ) {
    this.tryNext();
  }

  send(request: Request): void {
    if (this.winner) this.winner.send(encodeMessage(request));
    else this.unsent.push(request);
  }

  sendDatagram(bytes: Uint8Array): void {
    this.winner?.sendDatagram(bytes);
  }

  close(): void {
    this.keepOnly(undefined);
  }

  private tryNext(): void {
    const open = this.untried.shift();
    if (!open) return;
    const pipe: Pipe = open({
      opened: () => this.running.has(pipe) && this.onOpened(pipe),
      message: (json) =>
        pipe === this.winner && this.hear({ type: "message", message: decodeMessage(json) }),
      datagram: (bytes) => pipe === this.winner && this.hear({ type: "datagram", bytes }),
      closed: () => this.running.delete(pipe) && this.onClosed(),
    });
    this.running.add(pipe);
    this.timer = setTimeout(() => this.tryNext(), this.headStartMs);
  }

  private onOpened(pipe: Pipe): void {
    this.keepOnly(pipe);
    for (const request of this.unsent.splice(0)) this.send(request);
    this.hear({ type: "opened" });
  }

  private onClosed(): void {
    clearTimeout(this.timer);
    this.tryNext();
    if (this.running.size === 0) this.hear({ type: "closed" });
  }

  private keepOnly(winner: Pipe | undefined): void {
    this.winner = winner;
    this.untried.length = 0;
    for (const pipe of this.running) {
      if (pipe !== winner && this.running.delete(pipe)) pipe.close();
    }
  }
}
