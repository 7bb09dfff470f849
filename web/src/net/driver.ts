/** Runs the Rust viewer on the browser's clock and connections. */

import type { Feed, Invitation, NetNews, NetOrder } from "../mail";
import { SOUND, type Unit } from "../media";
import { Client, type Endpoint, type Input, type Micros, type Output } from "./client";
import { type Connection, Dialer } from "./dialer";
import { Throttle } from "./throttle";

/** The two threads' clocks may part when the device sleeps, and are matched again after this. */
const LAG_MEMORY: Micros = 4e6;
/** Units go to the decoders with the next picture, or alone when this many have gathered. */
const MAX_UNSENT = 256;
/** A viewer that has panicked is replaced after this long. */
const RESTART_MS = 1000;

const clock = (): Micros => Math.round(performance.now() * 1000);

/** Everything that the network's thread holds. */
export class Driver {
  private readonly throttle = new Throttle<(now: Micros) => void>();
  private readonly dialer: Dialer;
  private readonly connections = new Map<number, Connection>();
  private client: Client | undefined;
  /** This thread's clock less the page's, by the quickest of its recent messages. */
  private pageLag = { span: 0, until: 0 };
  private units: Unit[] = [];
  private sound: Unit[] = [];
  private timer: ReturnType<typeof setTimeout> | undefined;
  private timerAt = Number.POSITIVE_INFINITY;

  constructor(
    private readonly module: WebAssembly.Module,
    private readonly invitation: Invitation,
    private readonly post: (news: NetNews) => void,
    private readonly decoders: { postMessage(feed: Feed, transfer?: Transferable[]): void },
  ) {
    this.dialer = new Dialer(invitation);
    this.join();
  }

  /** Carries out what the page says. */
  obey(order: NetOrder): void {
    this.turn((now) => {
      if (order.type === "look") {
        const { gaze, fov: fovDeg, limits } = order;
        const at = Math.round(order.sampledMs * 1000) + this.lag(now, order.sentMs);
        this.input(now, { look: { at, ...gaze, fovDeg, limits } });
      } else if (order.type === "turned") {
        this.input(now, { turned: Math.min(order.sharpMs, Number.MAX_SAFE_INTEGER) });
      } else if (order.type === "throttle") {
        this.throttle.rate = order.rate;
        this.throttle.delay = order.delayMs * 1000;
      }
    });
  }

  /** Starts a new viewer. */
  private join(): void {
    const { call, token = "", relay, delay = "auto" } = this.invitation;
    const [secure, seed] = [relay.startsWith("https:"), Math.floor(Math.random() * 2 ** 32)];
    this.client = new Client(this.module);
    this.turn((now) => this.input(now, { join: { call, token, secure, delay, seed } }));
  }

  private leave(): void {
    for (const connection of this.connections.values()) connection.close();
    this.connections.clear();
    this.client = undefined;
  }

  private lag(now: Micros, sentMs: number): Micros {
    const span = now - Math.round(sentMs * 1000);
    if (span <= this.pageLag.span || now > this.pageLag.until) {
      this.pageLag = { span, until: now + LAG_MEMORY };
    }
    return this.pageLag.span;
  }

  private input(now: Micros, input: Input): void {
    this.call((client) => client.input(now, input));
  }

  private call(act: (client: Client) => Output[]): void {
    if (!this.client) return;
    try {
      for (const output of act(this.client)) this.carryOut(output);
    } catch (error) {
      console.error("panorelay: starting again after", error);
      this.leave();
      setTimeout(() => this.join(), RESTART_MS);
    }
  }

  private carryOut(output: Output): void {
    switch (output.type) {
      case "dial":
        this.dial(output.conn, output.endpoint);
        break;
      case "close":
        this.connections.get(output.conn)?.close();
        this.connections.delete(output.conn);
        break;
      case "send":
        this.connections.get(output.conn)?.send(output.bytes);
        break;
      case "datagram":
        this.connections.get(output.conn)?.sendDatagram(output.bytes);
        break;
      case "probe":
        void this.probe(output.probe, output.endpoint);
        break;
      case "status":
        this.post({ type: "status", status: output.status });
        break;
      case "link": {
        const { type, bytes, ...link } = output;
        this.post({ type, link: { ...link, transport: this.dialer.transport } });
        break;
      }
      case "take": {
        const { type, bytes, ...take } = output;
        [this.units, this.sound] = [[], []];
        this.decoders.postMessage({ type, take });
        break;
      }
      case "unit":
        if (output.track === SOUND) this.sound = [...this.sound.slice(-MAX_UNSENT), output];
        else if (this.units.push(output) >= MAX_UNSENT) this.postUnits();
        break;
      case "picture":
        this.postUnits();
        this.decoders.postMessage({ type: "picture", picture: output });
        this.post({ type: "sound", frame: output.frame, units: this.sound.splice(0) });
    }
  }

  private dial(conn: number, endpoint: Endpoint): void {
    const { client } = this;
    // A packet that the throttle holds may outlive its viewer, and the next numbers afresh.
    const tell = (act: (client: Client) => Output[]) => client === this.client && this.call(act);
    const connection = this.dialer.dial(endpoint, {
      opened: () => this.turn((now) => this.input(now, { opened: conn })),
      closed: () => this.turn((now) => this.input(now, { closed: conn })),
      stream: (bytes) => this.turn((now) => tell((it) => it.stream(now, conn, bytes))),
      datagram: (bytes) =>
        this.turn((now) => {
          const deliver = (at: Micros) => tell((it) => it.datagram(at, conn, bytes));
          if (this.throttle.isIdle()) deliver(now);
          else this.throttle.offer(now, bytes.length, deliver);
        }),
    });
    this.connections.set(conn, connection);
  }

  private async probe(probe: number, endpoint: Endpoint | null): Promise<void> {
    const { client } = this;
    const body = await this.dialer.probe(endpoint);
    if (client === this.client) this.turn((now) => this.input(now, { probed: { probe, body } }));
  }

  /** Does something now, after all that came before it and before all that it makes due. */
  private turn(act: (now: Micros) => void = () => {}): void {
    const now = clock();
    for (const { at, packet } of this.throttle.crossed(now)) packet(at);
    act(now);
    if (this.client && this.client.deadline <= now) this.input(now, "wake");
    if (this.client) this.arm(now, Math.min(this.client.deadline, this.throttle.deadline()));
  }

  /** A timer is set again only to bring it forward: packets come too often for more. */
  private arm(now: Micros, at: Micros): void {
    if (at >= this.timerAt) return;
    clearTimeout(this.timer);
    this.timerAt = at;
    const fire = () => {
      this.timerAt = Number.POSITIVE_INFINITY;
      this.turn();
    };
    this.timer = setTimeout(fire, Math.ceil((at - now) / 1000));
  }

  private postUnits(): void {
    const units = this.units.splice(0);
    const buffers = units.map((unit) => unit.bytes.buffer);
    this.decoders.postMessage({ type: "units", units }, buffers);
  }
}
