/** Reaches an endpoint by WebTransport where that works, and else by WebSocket. */

import type { Endpoint, Invitation, Transport } from "../messages";
import { Diagnosis } from "./diagnosis";
import {
  type Channel,
  type Listener,
  openWebSocket,
  openWebTransport,
  type Traits,
} from "./transport";
import { Trial } from "./trial";

/**
 * A network that blocks UDP does so in silence. So a WebSocket is tried too once WebTransport has
 * had this head start, which is shorter when it lost the last race.
 */
const HEAD_START_MS = { webtransport: 600, websocket: 250 };
/** About how long TCP tries to connect. Giving a request up sooner would not free its socket. */
const PROBE_MS = 130_000;

/** One connection to one shard. What is sent on its stream waits until it has opened. */
export type Connection = Channel;

/** Dials the relays of one cluster. */
export class Dialer {
  /** What the latest connection uses. */
  transport: Transport | undefined;
  private readonly diagnosis: Diagnosis;
  private readonly trial = new Trial();
  /** The relay that answers at the address that the page named, which may be a proxy's. */
  private entryRelay: number | undefined;

  constructor(
    private readonly invitation: Invitation,
    onCause: (cause: string | undefined) => void,
  ) {
    this.diagnosis = new Diagnosis(invitation.relay, onCause);
  }

  /** Starts a connection. `opened` or `closed` follows. */
  dial(endpoint: Endpoint, owner: Listener): Connection {
    const hasChoice = "WebTransport" in globalThis && !this.trial.hasFailed;
    const only = hasChoice ? this.invitation.transport : "websocket";
    const routes = this.routesTo(endpoint).filter(([transport]) => !only || transport === only);
    const openers = routes.map(([transport, url]) => (listener: Listener) => {
      const opened = (traits: Traits) => {
        this.transport = transport;
        this.diagnosis.onOpened();
        listener.opened(traits);
      };
      if (transport === "websocket") return openWebSocket(url, { ...listener, opened });
      const open = (it: Listener) => openWebTransport(url, endpoint.web?.public_key, it);
      return only ? open({ ...listener, opened }) : this.trial.watch(open, { ...listener, opened });
    });
    return new Race(openers, HEAD_START_MS[this.transport ?? "webtransport"], owner);
  }

  /** The answer to `/entry` of a relay, or else of the host that the page named. Empty if none. */
  async probe(endpoint: Endpoint | null, withCredentials: boolean): Promise<string> {
    const base = endpoint ? this.origin("http", endpoint) : this.invitation.relay;
    // Requests for one URL would wait for each other at the browser's cache.
    const options = { cache: "no-store", signal: AbortSignal.timeout(PROBE_MS) } as const;
    const get = (path: string, more: RequestInit) =>
      fetch(new URL(path, base), { ...options, ...more }).catch(() => undefined);
    if (withCredentials) {
      // Another origin's answer to such a request cannot be read. That it has come is enough.
      const answer = await get("health", { credentials: "include", mode: "no-cors" });
      return answer ? JSON.stringify({ endpoints: [endpoint] }) : "";
    }
    const answer = await get("entry", { credentials: "omit" });
    const entry: Entry | undefined = await answer?.json().catch(() => undefined);
    if (!endpoint) {
      const relay = entry?.endpoints?.[0]?.relay;
      this.entryRelay = relay ?? this.entryRelay;
      void this.diagnosis.onProbed(relay !== undefined, answer?.status);
    }
    return entry ? JSON.stringify(entry) : "";
  }

  private get isSecure(): boolean {
    return this.invitation.relay.startsWith("https:");
  }

  private origin(scheme: "http" | "ws", endpoint: Endpoint): string {
    return `${scheme}${this.isSecure ? "s" : ""}://${hostOf(endpoint)}:${endpoint.web?.http_port}`;
  }

  /** The ways to a shard, the best first. The last goes through the proxy that the page named, if any. */
  private routesTo(endpoint: Endpoint): [Transport, url: string][] {
    const { address, relay, shard } = endpoint;
    const port = address.slice(address.lastIndexOf(":") + 1);
    const index = shard === undefined ? "" : `&index=${shard}`;
    const path = `ws?${new URLSearchParams({ shard: address })}${index}`;
    const direct = endpoint.web && new URL(path, this.origin("ws", endpoint)).href;
    const proxied = this.invitation.relay.replace("http", "ws") + path;
    const routes: [Transport, string][] = [
      ["webtransport", `https://${hostOf(endpoint)}:${port}/`],
    ];
    if (direct) routes.push(["websocket", direct]);
    if (relay === this.entryRelay && proxied !== direct) routes.push(["websocket", proxied]);
    return routes;
  }
}

/** The answer to `/entry`, if it is a relay's. */
interface Entry {
  readonly endpoints?: readonly Endpoint[];
}

const hostOf = ({ address, web }: Endpoint) =>
  web?.name ?? address.slice(0, address.lastIndexOf(":"));

/** Tries one channel after another without giving up the last, and keeps the first that opens. */
class Race implements Connection {
  private readonly running = new Set<Channel>();
  private winner: Channel | undefined;
  private unsent: Uint8Array[] = [];
  private timer: ReturnType<typeof setTimeout> | undefined;

  constructor(
    private readonly untried: ((listener: Listener) => Channel)[],
    private readonly headStartMs: number,
    private readonly owner: Listener,
  ) {
    this.tryNext();
  }

  send(message: Uint8Array): void {
    if (this.winner) this.winner.send(message);
    else this.unsent.push(message);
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
    const channel: Channel = open({
      opened: (traits) => this.running.has(channel) && this.onOpened(channel, traits),
      stream: (bytes) => channel === this.winner && this.owner.stream(bytes),
      datagram: (bytes) => channel === this.winner && this.owner.datagram(bytes),
      closed: () => this.running.delete(channel) && this.onClosed(),
    });
    this.running.add(channel);
    this.timer = setTimeout(() => this.tryNext(), this.headStartMs);
  }

  private onOpened(channel: Channel, traits: Traits): void {
    this.keepOnly(channel);
    for (const message of this.unsent.splice(0)) this.send(message);
    this.owner.opened(traits);
  }

  private onClosed(): void {
    clearTimeout(this.timer);
    this.tryNext();
    if (this.running.size === 0) this.owner.closed();
  }

  private keepOnly(winner: Channel | undefined): void {
    this.winner = winner;
    this.untried.length = 0;
    for (const channel of this.running) {
      if (channel !== winner && this.running.delete(channel)) channel.close();
    }
  }
}
