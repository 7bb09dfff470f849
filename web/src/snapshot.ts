/**
 * A still of one view at the best level that the camera sends. Its units come apart from the live
 * picture's, and it has a decoder and a canvas of its own.
 */

import { imageOf, release } from "./decode/image";
import { type Decoded, imagesOf } from "./decode/pipeline";
import { cameraOf } from "./draw/camera";
import { Renderer } from "./draw/renderer";
import { BASE, type Level, type Take, trackOf, type Unit } from "./media";
import type { SnapshotOutput, SnapshotRequest } from "./messages";
import { clamp, coverage, radians, type Viewport } from "./sphere";

/** A snapshot fails if no unit arrives for this long. On a thin link a keyframe takes many seconds. */
const TIMEOUT_MS = 60_000;
/** The longer side of a snapshot, in pixels. Between these it has the detail of its tiles. */
const SIDE_PX = { least: 1280, most: 4096 };
/** Tiles are sought in a view that is this much wider, so that none is missed at an edge. */
const MARGIN = 1.05;
const JPEG_QUALITY = 0.95;
const LEVELS: readonly Level[] = [0, 1, 2];

/** One snapshot, from its request to its image. */
export class Snapshot {
  readonly request: SnapshotRequest;
  /** A JPEG. */
  readonly image: Promise<Blob>;
  private units: Unit[] = [];
  /** The size of all its units, once a relay has said, and of those that have come. */
  private bytes: { all: number; received: number } | undefined;
  private timer: number | undefined;
  private finish = () => {};
  private reject = (_: Error) => {};

  constructor(
    private readonly take: Take,
    frame: number,
    private readonly viewport: Viewport,
    private readonly onProgress: (share: number) => void,
  ) {
    const { gaze, fov } = viewport;
    const tiles = coverage(take.layout, gaze, [fov[0] * MARGIN, fov[1] * MARGIN]).keys();
    this.request = { frame, tiles: [...tiles] };
    const arrived = new Promise<void>((finish, reject) => {
      this.finish = finish;
      this.reject = reject;
    });
    this.image = arrived.finally(() => clearTimeout(this.timer)).then(() => this.develop());
    this.restartTimer();
  }

  /** Takes what the network's thread has received. */
  add(output: SnapshotOutput): void {
    this.restartTimer();
    if (output.type === "snapshotSize") {
      this.units = [];
      this.bytes = { all: output.size, received: 0 };
    } else if (this.bytes) {
      this.units.push(output);
      this.bytes.received += output.bytes.length;
      this.onProgress(this.bytes.received / this.bytes.all);
    }
    if (this.bytes && this.bytes.received >= this.bytes.all) this.finish();
  }

  /** Whether more than the base has arrived. */
  get hasTiles(): boolean {
    return this.units.some((unit) => unit.track !== BASE);
  }

  /** Gives up, unless all of it has arrived. */
  fail(why: string): void {
    this.reject(new Error(why));
  }

  private restartTimer(): void {
    clearTimeout(this.timer);
    this.timer = window.setTimeout(() => this.fail("the relay does not answer"), TIMEOUT_MS);
  }

  private async develop(): Promise<Blob> {
    const chainOf = (track: number) => this.units.filter((unit) => unit.track === track);
    const frame = chainOf(BASE).at(-1)?.frame;
    if (frame === undefined) throw new Error("the relay has no picture");
    const config = await configOf(this.take.codec ?? "");
    const tiles = new Map<number, NonNullable<ReturnType<Decoded["tiles"]["get"]>>>();
    const picture = { frame, tiles, base: await imageOf(await decode(config, chainOf(BASE))) };
    let pixelsAround = 0;
    try {
      for (const tile of this.request.tiles) {
        const level = LEVELS.find((level) => chainOf(trackOf(tile, level)).length > 0);
        if (level === undefined) continue;
        const decoded = await decode(config, chainOf(trackOf(tile, level)));
        pixelsAround = Math.max(pixelsAround, this.pixelsAround(tile, decoded.displayWidth));
        tiles.set(tile, { level, image: await imageOf(decoded) });
      }
      return await this.draw(picture, pixelsAround);
    } finally {
      imagesOf(picture).forEach(release);
    }
  }

  /** How many pixels the horizon would have at the detail of a tile that is `width` pixels wide. */
  private pixelsAround(tile: number, width: number): number {
    const { projection, tiles } = this.take.layout;
    // A cube's picture is three faces wide, and the horizon crosses four.
    return (width / (tiles[tile]?.[2] ?? 1)) * (projection === "eac" ? 4 / 3 : 1);
  }

  private async draw(picture: Decoded, pixelsAround: number): Promise<Blob> {
    const { gaze, fov } = this.viewport;
    const [wide = 1, tall = 1] = fov.map((angleDeg) => 2 * Math.tan(radians(angleDeg / 2)));
    const longer = Math.max(wide, tall);
    const side = clamp((longer * pixelsAround) / (2 * Math.PI), SIDE_PX.least, SIDE_PX.most);
    const pixels = (span: number) => Math.round((side * span) / longer);
    // WebKitGTK has no WebGL 2 on an `OffscreenCanvas`.
    const canvas = document.createElement("canvas");
    [canvas.width, canvas.height] = [pixels(wide), pixels(tall)];
    const gl = canvas.getContext("webgl2", {
      alpha: false,
      antialias: false,
      depth: false,
      preserveDrawingBuffer: true,
    });
    if (!gl) throw new Error("the browser has no canvas to spare");
    const renderer = new Renderer(gl, this.take.layout);
    renderer.show(picture);
    renderer.draw(cameraOf(gaze, fov), false);
    try {
      await finished(gl);
      const image = await new Promise<Blob | null>((it) =>
        canvas.toBlob(it, "image/jpeg", JPEG_QUALITY),
      );
      if (!image) throw new Error("the browser cannot make a JPEG of that size");
      return image;
    } finally {
      gl.getExtension("WEBGL_lose_context")?.loseContext();
    }
  }
}

/** Waits for the drawing, so that reading it back does not block the page and the live picture. */
async function finished(gl: WebGL2RenderingContext): Promise<void> {
  const fence = gl.fenceSync(gl.SYNC_GPU_COMMANDS_COMPLETE, 0);
  gl.flush();
  while (fence && gl.clientWaitSync(fence, 0, 0) === gl.TIMEOUT_EXPIRED) {
    await new Promise((resolve) => setTimeout(resolve));
  }
}

/** Software where there is a choice, since the live picture may need every hardware decoder. */
async function configOf(codec: string): Promise<VideoDecoderConfig> {
  const software = { codec, hardwareAcceleration: "prefer-software" } as const;
  return (await VideoDecoder.isConfigSupported(software)).supported ? software : { codec };
}

/** The frame of a chain's last unit. */
async function decode(config: VideoDecoderConfig, chain: readonly Unit[]): Promise<VideoFrame> {
  let last: VideoFrame | undefined;
  const output = (frame: VideoFrame) => {
    last?.close();
    last = frame;
  };
  // An error also rejects the flush.
  const decoder = new VideoDecoder({ output, error: () => {} });
  decoder.configure(config);
  for (const { parent, frame: timestamp, bytes: data } of chain) {
    decoder.decode(
      new EncodedVideoChunk({ type: parent === null ? "key" : "delta", timestamp, data }),
    );
  }
  await decoder.flush();
  decoder.close();
  if (!last) throw new Error("a tile cannot be decoded");
  return last;
}
