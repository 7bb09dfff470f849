/** Makes Chromium behave as other devices do, and watches what it downloads. */

import type { Page } from "playwright-core";
import type { DecodeOrder, Feed } from "../../src/mail";
import { coverage, type Layout } from "../../src/sphere";

export const PHONE = { width: 390, height: 844 };
export const LAPTOP = { width: 1440, height: 900 };

/** The decoders of a device that has none in software. */
export interface Hardware {
  readonly slots: number;
  /** How one more is refused. */
  readonly refusal?: "QuotaExceededError" | "EncodingError" | "silence";
  /** Whether each gives a frame only when it has been fed the next. */
  readonly keepsBack?: boolean;
}

/** Runs in a worker. */
function limitDecoders({ slots, refusal = "EncodingError", keepsBack }: Hardware): void {
  const Real = VideoDecoder;
  const open = new Set<VideoDecoder>();
  globalThis.VideoDecoder = class extends Real {
    static override isConfigSupported = async (config: VideoDecoderConfig) =>
      config.hardwareAcceleration === "prefer-software"
        ? { supported: false }
        : Real.isConfigSupported(config);

    constructor({ output, error }: VideoDecoderInit) {
      const kept: VideoFrame[] = [];
      const keep = (frame: VideoFrame) =>
        kept.push(frame) > 1 && output(kept.shift() as VideoFrame);
      super({ output: keepsBack ? keep : output, error });
      if (open.size < slots) open.add(this);
      else if (refusal !== "silence") setTimeout(() => error(new DOMException("", refusal)));
    }

    override decode(chunk: EncodedVideoChunk) {
      if (open.has(this)) super.decode(chunk);
    }

    override close() {
      open.delete(this);
      super.close();
    }
  };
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
  Worker.prototype.postMessage = function (order: DecodeOrder, transfer) {
    if (order.type !== "listen") return postMessage.call(this, order, transfer as object);
    order.port.onmessage = ({ data }: MessageEvent<Feed>) => {
      const news = data.type === "units" ? data.units : [];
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
