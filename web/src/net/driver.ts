/** Runs a client on the browser's clock and connections. */

import { Client } from "../core/client";
import type { Path } from "../core/client/path";
import { RecentMin } from "../core/extreme";
import type { Connection, Handler, Net, NetEvent } from "../core/net";
import { Screen } from "../core/screen";
import { clamp, type Fov, gaze } from "../core/sphere";
import { type Micros, ms, NEVER, SOUND, type Unit } from "../core/unit";
import type { Place } from "../core/wire/message";
import type { Feed, Invitation, NetNews, NetOrder } from "../mail";
import type { Status } from "../status";
import { Dialer } from "./dialer";
import { Throttle } from "./throttle";

/** A native viewer's delay, less the time that a picture takes to decode and draw. */
const DELAY = ms(245);
/** How often the page is told about the link. */
const LINK_EVERY = ms(250);
/** A page that is hidden, or busy, sends no gaze. After this long its head is at rest. */
const LOOK_EVERY = ms(100);
/** The two threads' clocks may part when the device sleeps, and are matched again within this. */
const LAG_MEMORY = ms(4000);
/** Units go to the decoders with the next picture, or alone when this many have gathered. */
const MAX_UNSENT = 256;

const clock = (): Micros => Math.round(performance.now() * 1000);

/** Everything that the network's thread holds. */
export class Driver {
  private readonly screen = new Screen({ fovDeg: [90, 90], decoders: 0, delay: DELAY });
  private readonly throttle = new Throttle<(now: Micros) => void>();
  /** Our clock less the page's, by the quickest of its messages. */
  private readonly pageLag = new RecentMin(LAG_MEMORY);
  private readonly dialer: Dialer;
  private readonly client: Client;
  private units: Unit[] = [];
  private sound: Unit[] = [];
  private status: Status = "connecting";
  private linkAt = 0;
  private timer: ReturnType<typeof setTimeout> | undefined;
  private timerAt = NEVER;

  constructor(
    invitation: Invitation,
    private readonly post: (news: NetNews) => void,
    private readonly decoders: { postMessage(feed: Feed, transfer?: Transferable[]): void },
  ) {
    const credentials = { call: invitation.call, token: invitation.token ?? "" };
    this.dialer = new Dialer(invitation);
    const net: Net = {
      dial: (place, handler) => this.dial(place, handler),
      ask: (place, hear) =>
        void this.dialer.ask(place).then((places) => this.turn((now) => hear(now, places))),
      canAsk: (place) => this.dialer.canAsk(place),
    };
    this.client = new Client(clock(), credentials, net, this.screen, {
      take: (take) => {
        [this.units, this.sound] = [[], []];
        decoders.postMessage({ type: "take", take });
      },
      unit: (unit) => {
        if (unit.header.track === SOUND) this.sound = [...this.sound.slice(-MAX_UNSENT), unit];
        else if (this.units.push(unit) >= MAX_UNSENT) this.postUnits();
      },
      picture: (picture) => {
        this.postUnits();
        decoders.postMessage({ type: "picture", picture });
        post({ type: "sound", frame: picture.frame, units: this.sound.splice(0) });
      },
    });
    this.turn();
  }

  /** Carries out what the page says. */
  obey(order: NetOrder): void {
    this.turn((now) => {
      if (order.type === "look") {
        const whole = (angleDeg: number) => clamp(Math.ceil(angleDeg), 1, 179);
        const fov: Fov = [whole(order.fov[0]), whole(order.fov[1])];
        this.screen.refit(fov, order.decoders);
        this.pageLag.push(now, now - Math.round(order.sentMs * 1000));
        const sampled = Math.round(order.sampledMs * 1000) + (this.pageLag.get() ?? 0);
        const at = clamp(sampled, this.screen.view().at, now);
        this.client.look(at, gaze(order.gaze.yawDeg, order.gaze.pitchDeg));
      } else if (order.type === "turned") {
        this.client.turned(order.sharpMs);
      } else if (order.type === "throttle") {
        this.throttle.rate = order.rate;
        this.throttle.delay = ms(order.delayMs);
      }
    });
  }

  private dial(place: Place, handler: Handler): Connection {
    let open = true;
    const close = () => {
      open = false;
      connection.close();
    };
    const deliver = (now: Micros, event: NetEvent) => {
      try {
        if (open) handler(now, event);
      } catch (error) {
        console.warn(`panorelay: leaving relay ${place.relay}:`, error);
        if (open) handler(now, { type: "closed" });
      }
    };
    const connection = this.dialer.dial(place, (event) =>
      this.turn((now) => {
        if (event.type !== "datagram" || this.throttle.isIdle()) deliver(now, event);
        else this.throttle.offer(now, event.bytes.length, (at) => deliver(at, event));
      }),
    );
    return {
      send: (request) => connection.send(request),
      sendDatagram: (bytes) => connection.sendDatagram(bytes),
      close,
    };
  }

  /** Does something now, after all that came before it and before all that it makes due. */
  private turn(act: (now: Micros) => void = () => {}): void {
    const [{ client, throttle }, now] = [this, clock()];
    for (const { at, packet } of throttle.crossed(now)) packet(at);
    act(now);
    const head = this.screen.view();
    if (now - head.at > LOOK_EVERY) client.look(now, head.gaze);
    if (client.deadline() <= now) client.wake(now);
    this.tell(now);
    this.arm(now, Math.min(client.deadline(), throttle.deadline(), now + LINK_EVERY));
  }

  /** A timer is set again only to bring it forward: packets come too often for more. */
  private arm(now: Micros, at: Micros): void {
    if (at >= this.timerAt) return;
    clearTimeout(this.timer);
    this.timerAt = at;
    const fire = () => {
      this.timerAt = NEVER;
      this.turn();
    };
    this.timer = setTimeout(fire, Math.ceil((at - now) / 1000));
  }

  private tell(now: Micros): void {
    const status = this.client.status(now);
    if (status !== this.status) this.post({ type: "status", status });
    this.status = status;
    if (now - this.linkAt < LINK_EVERY) return;
    this.linkAt = now;
    const { all } = this.client.paths;
    const rate = all[0]?.estimate ?? 0;
    const describe = ({ place, welcomed }: Path) =>
      welcomed === undefined ? undefined : { id: place.relay, address: place.address };
    const [relay, standby] = all.map(describe);
    this.post({ type: "link", link: { relay, standby, transport: this.dialer.transport, rate } });
  }

  private postUnits(): void {
    const units = this.units.splice(0);
    const buffers = units.map((unit) => unit.bytes.buffer);
    this.decoders.postMessage({ type: "units", units }, buffers);
  }
}
