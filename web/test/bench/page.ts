/** What runs in the browser for `panorelay bench --viewer`. Each function is sent there as its source. */

import type { Delay, Transport, Viewer } from "../../src";
import type { MediaMessage } from "../../src/messages";

/** One viewer's part, from `crates/lab/src/bench/external.rs`. Times are microseconds of the run. */
export interface Assignment {
  readonly viewer: number;
  readonly relay: string;
  readonly call: string;
  readonly join: number;
  readonly leave: number;
  readonly fov_deg: [number, number];
  readonly decoders: number | null;
  readonly max_mbps: number | null;
  readonly delay: Delay;
  readonly gaze: [at: number, yawDeg: number, pitchDeg: number][];
}

export interface Settings {
  readonly transport: Transport | undefined;
  /** The window's longer side. */
  readonly pixels: number;
  /** How many levels to ask for, in place of those that the player finds it can decode. */
  readonly levels: number | undefined;
  /** Whether to judge pictures as they are composed, before any decoding. */
  readonly composed: boolean;
}

/** Its levels are null if it is the camera's own picture. */
type Shown = [at: number, take: number, frame: number, levels: readonly (number | null)[] | null];

/** What the network's thread has handed to the decoders'. Times are milliseconds since 1970. */
interface Handed {
  readonly received: ({ at: number } & Record<string, number | null>)[];
  readonly composed: Shown[];
}

/** Runs first in each worker. Notes what is {@link Handed} over, and answers with that when asked. */
export function spyOnMedia(): void {
  const table = Int32Array.from({ length: 256 }, (_, byte) => {
    let crc = byte;
    for (let bit = 0; bit < 8; bit++) crc = (crc >>> 1) ^ (crc & 1 ? 0x82f63b78 : 0);
    return crc;
  });
  const crc32c = (bytes: Uint8Array) => {
    let crc = -1;
    for (let at = 0; at < bytes.length; at++)
      crc = (crc >>> 8) ^ (table[(crc ^ (bytes[at] as number)) & 255] as number);
    return ~crc >>> 0;
  };
  const handed: Handed = { received: [], composed: [] };
  const post = MessagePort.prototype.postMessage;
  let take = 0;
  MessagePort.prototype.postMessage = function (message: MediaMessage, transfer) {
    const at = performance.timeOrigin + performance.now();
    if (message?.type === "take") take = message.take.id;
    if (message?.type === "media") {
      for (const { track, frame, parent, bytes } of message.units) {
        const [size, checksum] = [bytes.length, crc32c(bytes)];
        handed.received.push({ at, take, track, frame, parent, size, checksum });
      }
      const { picture } = message;
      if (picture) handed.composed.push([at, take, picture.frame, picture.levels]);
    }
    post.call(this, message, transfer as StructuredSerializeOptions);
  };
  const channel = new BroadcastChannel("bench");
  channel.onmessage = () => take > 0 && channel.postMessage(handed);
}

/** Without a GPU, drawing would take more CPU than all the rest. */
export function stubDrawing(): void {
  for (const name of ["drawElements", "texSubImage2D", "texImage2D", "texStorage2D"]) {
    Object.assign(WebGL2RenderingContext.prototype, { [name]: () => {} });
  }
  for (const side of ["width", "height"]) {
    Object.defineProperty(HTMLCanvasElement.prototype, side, { get: () => 1, set: () => {} });
  }
}

/** Has a script run first in every worker that the page starts from now on. */
export function prependToWorkers(script: string): void {
  // Workers are made from blobs.
  globalThis.Blob = class extends Blob {
    constructor(parts: BlobPart[] = [], options?: BlobPropertyBag) {
      super([script, ...parts], options);
    }
  };
}

/** Waits for the run to start, watches the call, and returns what was seen. */
export async function play(Player: typeof Viewer, part: Assignment, settings: Settings) {
  const canvas = document.body.appendChild(document.createElement("canvas"));
  canvas.style.cssText = `width: ${settings.pixels}px; height: 1px`;
  const startMs: number = await (await fetch("/start")).json();
  const pageMs = (at: number) => startMs + at / 1000 - performance.timeOrigin;
  const ofRun = (ms = performance.timeOrigin + performance.now()) =>
    Math.round((ms - startMs) * 1000);
  const until = (at: number) =>
    new Promise((resolve) => setTimeout(resolve, pageMs(at) - performance.now()));

  await until(part.join);
  // Like an input's events, the head's samples reach the viewer just before each redraw.
  let next = 0;
  requestAnimationFrame(function steer() {
    requestAnimationFrame(steer);
    for (let sample = part.gaze[next]; sample && sample[0] <= ofRun(); sample = part.gaze[++next]) {
      const { yawDeg, pitchDeg } = viewer.eye.gaze;
      viewer.eye.turn(sample[1] - yawDeg, sample[2] - pitchDeg, pageMs(sample[0]));
    }
  });
  const { relay, call, delay, decoders } = part;
  const maxMbps = part.max_mbps ?? undefined;
  const viewer = new Player(canvas, { relay, call, delay, maxMbps, transport: settings.transport });
  viewer.eye.fixedFov = part.fov_deg;
  viewer.fixedLimits = { decoders: decoders ?? undefined, levels: settings.levels };

  const [notes, estimates, drawn] = [[] as unknown[], [] as unknown[], [] as Shown[]];
  let edge: number | undefined;
  viewer.on("change", () => {
    const { link, status } = viewer;
    estimates.push([ofRun(), link.rate]);
    if (status === "full" || status === "denied") notes.push([ofRun(), "refused"]);
    if (!link.relay || link.relay.id === edge) return;
    notes.push([ofRun(), { relay: link.relay.id }]);
    if (edge === undefined) notes.push([ofRun(), "admitted"]);
    edge = link.relay.id;
  });
  viewer.on("draw", ({ frame }) => {
    const { take, levels } = viewer;
    if (!take || frame === drawn.at(-1)?.[2]) return;
    const tiles = take.layout.tiles.map((_, tile) => levels.get(tile) ?? null);
    drawn.push([ofRun(), take.id, frame, viewer.showsOriginal ? null : tiles]);
  });

  await until(part.leave);
  const channel = new BroadcastChannel("bench");
  const handed = await new Promise<Handed>((resolve) => {
    if (!viewer.take) resolve({ received: [], composed: [] });
    channel.onmessage = ({ data }) => resolve(data);
    channel.postMessage("ask");
  });
  const { limits, status } = viewer;
  viewer.close();
  const received = handed.received.map((unit) => ({ ...unit, at: ofRun(unit.at) }));
  const composed = handed.composed.map(([at, ...rest]): Shown => [ofRun(at), ...rest]);
  const shown = (settings.composed ? composed : drawn).filter(([at]) => at < part.leave);
  return { notes, estimates, received, shown, composed, limits, status };
}
