/** Runs the Rust viewer on the browser's clock and connections. */

import { complain } from "../clean";
import { sharedNowMs } from "../draw/queue";
import { type Picture, SOUND, type Unit } from "../media";
import {
  type Credentials,
  type Endpoint,
  type MediaMessage,
  type NetCommand,
  type NetEvent,
  NO_LINK,
} from "../messages";
import { speechOf } from "../replay/speech";
import type { NetStatus, Reason } from "../status";
import { Client, type Input, type Memory, type Micros, type Output } from "./client";
import { type Connection, Dialer } from "./dialer";
import { Throttle } from "./throttle";

/** The two threads' clocks may part when the device sleeps, and are matched again after this. */
const LAG_MEMORY: Micros = 4e6;
/** Units for later frames go to the decoders with the next picture, or alone when this many have gathered. */
const MAX_UNSENT = 256;
/** A viewer that has panicked is replaced after this long. */
const RESTART_MS = 1000;
/** A viewer that cannot show a take asks this often whether another has begun. */
const SUSPEND_MS = 15_000;

const clock = (): Micros => Math.round(performance.now() * 1000);

/** What an input is called, such as `look` or `rule`. */
const nameOf = (input: Input) => Object.keys(Object(input).room ?? input)[0];

/** Everything that the network's thread holds. */
export class Driver {
  private readonly throttle = new Throttle<(now: Micros) => void>();
  /** The way back, which only delays. */
  private readonly upstream = new Throttle<() => void>();
  private readonly dialer: Dialer;
  private readonly connections = new Map<number, Connection>();
  private client: Client | undefined;
  /** This thread's clock less the page's, by the quickest of its recent messages. */
  private pageLag = { span: 0, until: 0 };
  private units: Unit[] = [];
  /** The frame that the decoders are at work on. They get its units, and its ancestors, at once. */
  private nextFrame = 0;
  /** Those of the take as it is sent. */
  private pace = { fps: 1, speed: 1 };
  private status: NetStatus = "connecting";
  /** The token in use, and the latest that the page has given. */
  private token = "";
  private next: Credentials;
  private memory: Memory;
  private suspendedTake: number | undefined;
  /** The latest, for a new viewer to start from. A hidden page sends no other. */
  private look: Input | undefined;
  private presence: Input;
  private joinTimer: ReturnType<typeof setTimeout> | undefined;
  private timer: ReturnType<typeof setTimeout> | undefined;
  private timerAt = Number.POSITIVE_INFINITY;

  constructor(
    private readonly module: WebAssembly.Module,
    private readonly invitation: (NetCommand & { type: "join" })["invitation"],
    credentials: Credentials,
    private readonly post: (event: NetEvent) => void,
    private readonly decoders: { postMessage(feed: MediaMessage, transfer?: Transferable[]): void },
  ) {
    this.dialer = new Dialer(invitation, (cause) => post({ type: "cause", cause }));
    this.next = credentials;
    this.memory = { ticket: null, endpoints: credentials.endpoints ?? [] };
    const { name = "", guide = false } = invitation;
    this.presence = { room: { presence: { name, guide, hand: false, microphone: false } } };
    this.join();
  }

  /** Carries out what the page says. */
  onCommand(command: NetCommand): void {
    switch (command.type) {
      case "look":
        this.step((now) => {
          const { gaze, fov, limits, stop } = command;
          const at = Math.round(command.sampledMs * 1000) + this.lag(now, command.sentMs);
          this.look = { look: { at, gaze, fov, limits, stop } };
          this.input(now, this.look);
        });
        break;
      case "turned":
        this.step((now) => this.input(now, { turned: Math.min(command.sharpMs, 2 ** 31) }));
        break;
      case "room":
        if (command.input !== "end" && "presence" in command.input)
          this.presence = { room: command.input };
        this.step((now) => this.input(now, { room: command.input }));
        break;
      case "snapshot":
        this.step((now) => this.input(now, { snapshot: command.request }));
        break;
      case "input":
        if ("speed" in command.input.replay) this.pace.speed = command.input.replay.speed;
        this.step((now) => this.input(now, command.input));
        break;
      case "throttle":
        this.throttle.rate = command.rate;
        this.throttle.delay = this.upstream.delay = command.delayMs * 500;
        break;
      case "token":
        this.next = command.credentials;
        this.renewToken();
        break;
      case "suspend":
        // A replay numbers its takes afresh at each join, so it can only try again.
        if (!this.invitation.replay) this.suspendedTake = command.take;
        this.leave(SUSPEND_MS);
        break;
      case "leave":
      case "stepOut":
        this.sayFarewell(command.type);
        break;
      case "stop":
        if (this.client) this.leave(0);
        clearTimeout(this.joinTimer);
        break;
      case "resume":
        this.suspendedTake = undefined;
        if (!this.client) this.leave(0);
    }
  }

  /** Starts a new viewer. */
  private join(): void {
    const { call, relay, delay = "auto", video = true, replay, maxMbps = 0 } = this.invitation;
    const max_kbps = maxMbps > 0 ? Math.ceil(Math.min(maxMbps, 1000) * 1000) : undefined;
    const [secure, seed] = [relay.startsWith("https:"), Math.floor(Math.random() * 2 ** 32)];
    if (!this.memory.ticket) {
      this.token = this.next.token;
      this.memory = { ...this.memory, ticket: this.next.ticket };
    }
    const { memory } = this;
    this.client = new Client(this.module);
    this.step((now) => {
      this.input(now, {
        join: { call, token: this.token, secure, delay, max_kbps, video, replay, seed, memory },
      });
      this.input(now, this.presence);
      if (this.look) this.input(now, this.look);
    });
  }

  /** Ends the viewer, and starts another after so long. */
  private leave(forMs: number): void {
    for (const connection of this.connections.values()) connection.close();
    this.connections.clear();
    this.client = undefined;
    this.setStatus("connecting");
    this.post({ type: "link", link: NO_LINK });
    if (this.invitation.replay) this.post({ type: "replay", event: { served: false } });
    clearTimeout(this.joinTimer);
    this.joinTimer = setTimeout(() => this.join(), forMs);
  }

  /** The connections stay open for now, since closing one discards what it has yet to send. */
  private sayFarewell(word: "leave" | "stepOut"): void {
    this.call((client) => client.input(clock(), word).filter((it) => it.type === "send"));
    this.client = undefined;
    clearTimeout(this.joinTimer);
    this.joinTimer = setTimeout(() => this.leave(0), RESTART_MS);
  }

  /** A ticket is tied to the token that got it, so a viewer that is in keeps its old token. */
  private renewToken(): void {
    if (this.status !== "denied" || this.next.token === this.token) return;
    this.memory = { ...this.memory, ticket: null };
    this.leave(0);
  }

  private setStatus(status: NetStatus, reason?: Reason): void {
    this.status = status;
    this.renewToken();
    if (this.status === status) this.post({ type: "status", status, reason });
  }

  private lag(now: Micros, sentMs: number): Micros {
    const span = now - Math.round(sentMs * 1000);
    if (span <= this.pageLag.span || now > this.pageLag.until) {
      this.pageLag = { span, until: now + LAG_MEMORY };
    }
    return this.pageLag.span;
  }

  private input(now: Micros, input: Input): void {
    this.call((client) => {
      const outputs = client.input(now, input);
      for (const it of outputs) {
        if (it.type === "badInput")
          complain(
            `a bad ${nameOf(input)} is ignored: a value has the wrong type, or is out of range`,
          );
      }
      return outputs;
    });
  }

  private call(act: (client: Client) => Output[]): void {
    const { client } = this;
    try {
      const outputs = client ? act(client) : [];
      if (outputs.some((it) => it.type === "take" && it.id === this.suspendedTake)) {
        this.leave(SUSPEND_MS);
      }
      for (const output of outputs) if (client === this.client) this.onOutput(output);
    } catch (error) {
      console.error("panorelay: starting again after", error);
      this.leave(RESTART_MS);
    }
  }

  private onOutput(output: Output): void {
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
      case "datagram": {
        const connection = this.connections.get(output.conn);
        const send = () => connection?.sendDatagram(output.bytes);
        if (this.upstream.isIdle()) send();
        else this.upstream.offer(clock(), output.bytes.length, send);
        break;
      }
      case "probe":
        void this.probe(output);
        break;
      case "status":
        // To a page, a call has ended however that came about.
        if (output.status === "closed") this.setStatus("ended", "closed");
        else this.setStatus(output.status, output.cause ?? undefined);
        break;
      case "missed":
        this.post({ type: "missed" });
        break;
      case "memory":
        this.memory = output.memory;
        if (this.memory.ticket)
          this.post({
            ...this.memory,
            type: "ticket",
            token: this.token,
            ticket: this.memory.ticket,
          });
        break;
      case "link": {
        const { type, bytes, ...link } = output;
        this.post({ type, link: { ...link, transport: this.dialer.transport } });
        break;
      }
      case "take": {
        const { type, bytes, ...take } = output;
        this.units = [];
        this.nextFrame = 0;
        this.pace.fps = take.fps;
        this.decoders.postMessage({ type, take });
        break;
      }
      case "room":
      case "call":
      case "seats":
      case "voice":
      case "post":
      case "said":
      case "pointer":
      case "lookHere":
        this.post({ type: "room", output });
        break;
      case "replay":
      case "snapshotSize":
      case "snapshotUnit":
        this.post(output);
        break;
      case "unit":
        if (output.track === SOUND) this.onSound(output);
        else if (this.units.push(output) >= MAX_UNSENT || output.frame <= this.nextFrame)
          this.postMedia();
        break;
      case "picture":
        this.nextFrame = output.frame + 1;
        this.postMedia({ frame: output.frame, dueMs: sharedNowMs(), levels: output.levels });
        this.post({ type: "due", frame: output.frame });
    }
  }

  /** A replay's clock waits for each frame's sound, and leaves its voices their time. */
  private onSound(unit: Unit): void {
    this.post({ type: "sound", unit });
    if (!this.invitation.replay) return;
    const { fps, speed } = this.pace;
    const { holdS, lastsS } = speechOf(unit.bytes, speed / fps);
    const ms = (seconds: number) => Math.round((1000 * seconds) / speed);
    this.input(clock(), {
      replay: { sound: [unit.frame, { holdMs: ms(holdS), lastsMs: ms(lastsS) }] },
    });
  }

  private dial(conn: number, endpoint: Endpoint): void {
    const { client } = this;
    // A packet that the throttle holds may outlive its viewer, and the next numbers afresh.
    const tell = (act: (client: Client) => Output[]) => client === this.client && this.call(act);
    const connection = this.dialer.dial(endpoint, {
      opened: (traits) => this.step((now) => this.input(now, { opened: [conn, traits] })),
      closed: () => this.step((now) => this.input(now, { closed: conn })),
      stream: (bytes) => this.step((now) => tell((it) => it.stream(now, conn, bytes))),
      datagram: (bytes) =>
        this.step((now) => {
          const deliver = (at: Micros) => tell((it) => it.datagram(at, conn, bytes));
          if (this.throttle.isIdle()) deliver(now);
          else this.throttle.offer(now, bytes.length, deliver);
        }),
    });
    this.connections.set(conn, connection);
  }

  private async probe({
    probe,
    endpoint,
    withCredentials,
  }: Output & { type: "probe" }): Promise<void> {
    const { client } = this;
    const body = await this.dialer.probe(endpoint, withCredentials);
    if (client === this.client) this.step((now) => this.input(now, { probed: { probe, body } }));
  }

  /** Does something now, after all that came before it and before all that it makes due. */
  private step(act: (now: Micros) => void = () => {}): void {
    const now = clock();
    for (const { at, packet } of this.throttle.crossed(now)) packet(at);
    for (const { packet } of this.upstream.crossed(now)) packet();
    act(now);
    if (this.client && this.client.deadline <= now) this.input(now, "wake");
    if (this.client)
      this.arm(
        now,
        Math.min(this.client.deadline, this.throttle.deadline(), this.upstream.deadline()),
      );
  }

  /** A timer is set again only to bring it forward: packets come too often for more. */
  private arm(now: Micros, at: Micros): void {
    if (at >= this.timerAt) return;
    clearTimeout(this.timer);
    this.timerAt = at;
    const fire = () => {
      this.timerAt = Number.POSITIVE_INFINITY;
      this.step();
    };
    this.timer = setTimeout(fire, Math.ceil((at - now) / 1000));
  }

  private postMedia(picture?: Picture): void {
    const units = this.units.splice(0);
    const buffers = units.map((unit) => unit.bytes.buffer);
    this.decoders.postMessage({ type: "media", units, picture }, buffers);
  }
}
