/** Makes Chromium behave as other devices do, and watches what it downloads. */

import type { Page } from "playwright-core";
import type { DecodeCommand, MediaMessage } from "../../src/messages";
import { coverage, type Layout } from "../../src/sphere";

export const PHONE = { width: 390, height: 844 };
export const LAPTOP = { width: 1440, height: 900 };

/** A device's hardware decoders. Chromium's own, in software, stand in for them. */
export interface Hardware {
  readonly slots: number;
  /** How one more is refused. */
  readonly refusal?: "QuotaExceededError" | "EncodingError" | "silence";
  /** Whether each gives a frame only when it has been fed the next. */
  readonly keepsBack?: boolean;
  /** Whether each gives the frame before the one that it should. */
  readonly isWrong?: boolean;
  /** Whether there are good decoders in software too. Each that is opened says so on the console. */
  readonly hasSoftware?: boolean;
}

/** Runs in a worker, or in a page. */
function limitDecoders(hardware: Hardware): void {
  const { slots, refusal = "EncodingError", keepsBack, isWrong, hasSoftware } = hardware;
  const Real = VideoDecoder;
  const inSoftware = (config: VideoDecoderConfig) =>
    config.hardwareAcceleration === "prefer-software";
  const open = new Set<object>();
  class Limited {
    private readonly real: VideoDecoder;
    private kind: "hardware" | "software" | "refused" = "refused";
    private kept: VideoFrame | undefined;

    static isConfigSupported = async (config: VideoDecoderConfig) => ({
      supported: hasSoftware || !inSoftware(config),
    });

    constructor(private readonly init: VideoDecoderInit) {
      this.real = new Real({ error: init.error, output: (frame) => this.output(frame) });
    }

    get state() {
      return this.real.state;
    }

    configure(config: VideoDecoderConfig) {
      const isFirst = this.real.state === "unconfigured";
      this.real.configure({ ...config, hardwareAcceleration: "no-preference" });
      if (!isFirst) return;
      if (inSoftware(config)) {
        console.log("prefer-software");
        this.kind = "software";
      } else if (open.size < slots) {
        open.add(this);
        this.kind = "hardware";
      } else if (refusal !== "silence") {
        setTimeout(() => this.init.error(new DOMException("", refusal)));
      }
    }

    decode(chunk: EncodedVideoChunk) {
      if (this.kind !== "refused") this.real.decode(chunk);
    }

    flush() {
      return this.kind === "refused" ? new Promise(() => {}) : this.real.flush();
    }

    close() {
      open.delete(this);
      this.kept?.close();
      this.real.close();
    }

    private output(frame: VideoFrame) {
      if (this.kind === "software" || !(keepsBack || isWrong)) return this.init.output(frame);
      const before = this.kept;
      this.kept = frame;
      if (isWrong)
        this.init.output(new VideoFrame(before ?? frame, { timestamp: frame.timestamp }));
      else if (before) this.init.output(before.clone());
      before?.close();
    }
  }
  Object.assign(globalThis, { VideoDecoder: Limited });
}

/** A `prepareWorkers` that gives a page such decoders. */
export const withHardware = (hardware: Hardware) =>
  `() => (${limitDecoders})(${JSON.stringify(hardware)})`;

declare global {
  /** Every unit of video that has arrived. */
  var units: { track: number; bytes: number }[];
}

/** Runs in the page, and listens in between its two workers. */
export function keepUnits(): void {
  globalThis.units = [];
  const { postMessage } = Worker.prototype;
  Worker.prototype.postMessage = function (order: DecodeCommand, transfer) {
    if (order.type !== "listen") return postMessage.call(this, order, transfer as object);
    order.port.onmessage = ({ data }: MessageEvent<MediaMessage>) => {
      const news = data.type === "media" ? data.units : [];
      units.push(...news.map(({ track, bytes }) => ({ track, bytes: bytes.length })));
      postMessage.call(this, data);
    };
  };
}

/** Waits until so many more source frames have been drawn. */
export function drawnFrames(page: Page, count: number): Promise<void> {
  return page.evaluate(
    (count) =>
      new Promise<void>((resolve) => {
        const frames = new Set<number>();
        viewer.on("draw", ({ frame }) => frames.add(frame).size > count && resolve());
      }),
    count,
  );
}

/** The share of a page's view that shows only the base. */
export async function bareShare(page: Page): Promise<number> {
  const { layout, gaze, fov, tiles } = await page.evaluate(() => {
    const { take, eye, levels } = viewer;
    return { layout: take?.layout, gaze: eye.gaze, fov: eye.fov, tiles: [...levels.keys()] };
  });
  const bare = [...coverage(layout as Layout, gaze, fov)].filter(([tile]) => !tiles.includes(tile));
  return bare.reduce((sum, [, share]) => sum + share, 0);
}
