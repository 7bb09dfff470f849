/** Reads back, from the pixels of each screen that is drawn, what `publish --stamp` burned in. */

import type { Page } from "playwright-core";
import { directionOf, type Layout, type Vec3 } from "../../src/sphere";

/** What one tile's stamp says. */
export interface Stamp {
  readonly tile: number;
  /** Modulo 4096. */
  readonly frame: number;
  /** 0 for the base, then 1 to 3 for the levels. */
  readonly quality: number;
  /** Whether each square is plainly black or white, and the two fixed squares are right. */
  readonly legible: boolean;
}

/** One drawn screen. */
export interface Shot {
  readonly yawDeg: number;
  /** Of each tile whose stamp is wholly on the screen. */
  readonly stamps: Stamp[];
  /** Of the points on the screen that lie between stamps, the share that are black. */
  readonly blackShare: number;
}

/** The directions to look in, for one tile: each square of its stamp, and points around that. */
interface Marks {
  readonly squares: Vec3[];
  readonly around: Vec3[];
}

declare global {
  /** The screens drawn since the probe was put in. */
  var shots: Shot[];
}

/** Where each tile of a layout has its stamp. */
export function marksOf(layout: Layout): Marks[] {
  return layout.tiles.map(([left, top, width, height]) => {
    const grid = (first: number, step: number) =>
      Array.from({ length: 16 }, (_, index) =>
        directionOf(layout.projection, [
          left + width * (first + step * (index % 4)),
          top + height * (first + step * (index >> 2)),
        ]),
      );
    const around = grid(0.05, 0.3).filter((_, index) => ![5, 6, 9, 10].includes(index));
    return { squares: grid(0.3125, 0.125), around };
  });
}

/** Runs in the page. It does its own projection, and trusts the viewer only for its gaze. */
export function record(marks: Marks[]): void {
  const gl = viewer.canvas.getContext("webgl2") as WebGL2RenderingContext;
  globalThis.shots = [];
  viewer.on("draw", () => {
    const [{ width, height }, { gaze, fov }] = [viewer.canvas, viewer.eye];
    const pixels = new Uint8Array(width * height * 4);
    gl.readPixels(0, 0, width, height, gl.RGBA, gl.UNSIGNED_BYTE, pixels);
    const turn = (a: number, b: number, angleDeg: number) => {
      const [sin, cos] = [Math.sin(angleDeg / 57.29578), Math.cos(angleDeg / 57.29578)];
      return [a * cos - b * sin, a * sin + b * cos] as const;
    };
    const brightness = ([x, y, z]: Vec3) => {
      const [right, level] = turn(x, z, gaze.yawDeg);
      const [up, depth] = turn(y, level, gaze.pitchDeg);
      const pixel = (along: number, fovDeg: number, size: number) =>
        Math.floor(((along / depth / Math.tan(fovDeg / 114.59156) + 1) * size) / 2);
      const [column, row] = [pixel(right, fov[0], width), pixel(up, fov[1], height)];
      if (depth <= 0 || column < 0 || column >= width || row < 0 || row >= height) return [];
      const at = (row * width + column) * 4;
      return [Math.max(...pixels.subarray(at, at + 3))];
    };
    const stamps = marks.flatMap(({ squares }, tile) => {
      const values = squares.flatMap(brightness);
      const bits = values.reduce((sum, value, bit) => sum | (Number(value > 128) << bit), 0);
      const legible = bits >> 14 === 1 && values.every((value) => Math.abs(value - 128) > 48);
      const stamp = { tile, frame: bits & 0xfff, quality: (bits >> 12) & 3, legible };
      return values.length === squares.length ? [stamp] : [];
    });
    const between = marks.flatMap(({ around }) => around.flatMap(brightness));
    const blackShare = between.filter((value) => value < 3).length / between.length;
    shots.push({ yawDeg: gaze.yawDeg, stamps, blackShare });
  });
}

/** Starts to record every screen that a page's viewer draws, once it knows its take. */
export async function startProbe(page: Page): Promise<void> {
  const layout = await page.waitForFunction(() => viewer.take?.layout);
  await page.evaluate(record, marksOf((await layout.jsonValue()) as Layout));
}
