/** Reads what `publish --stamp` burned in from a still image, by a projection of its own. */

import type { Page } from "playwright-core";
import type { Layout, Vec3 } from "../../src/sphere";
import { marksOf, type Stamp } from "./probe";

/** How an image looks at the sphere. */
export interface View {
  readonly yawDeg: number;
  readonly pitchDeg: number;
  /** With the right ear down. */
  readonly rollDeg: number;
  /** The tangents of the angles to its left, right, lower and upper edges. */
  readonly slopes: readonly [number, number, number, number];
}

/** Where a direction falls in an image, from 0 to 1 across and down, if it does. */
export function project([x, y, z]: Vec3, view: View): [number, number] | undefined {
  const turn = (a: number, b: number, angleDeg: number) => {
    const [sin, cos] = [Math.sin(angleDeg / 57.29578), Math.cos(angleDeg / 57.29578)];
    return [a * cos - b * sin, a * sin + b * cos] as const;
  };
  const [side, level] = turn(x, z, view.yawDeg);
  const [above, depth] = turn(y, level, view.pitchDeg);
  const [right, up] = turn(side, above, view.rollDeg);
  const [left, rightmost, bottom, top] = view.slopes;
  const at = [(right / depth - left) / (rightmost - left), (top - up / depth) / (top - bottom)];
  return depth > 0 && at.every((it) => it >= 0 && it < 1) ? (at as [number, number]) : undefined;
}

/** The red, green and blue of an image at some points. */
export function colours(page: Page, image: string, points: number[][]): Promise<number[][]> {
  return page.evaluate(
    async ([image, points]) => {
      const bitmap = await createImageBitmap(await (await fetch(image)).blob());
      const { width, height } = bitmap;
      const pen = new OffscreenCanvas(width, height).getContext("2d");
      pen?.drawImage(bitmap, 0, 0);
      const pixel = ([x = 0, y = 0]: number[]) => pen?.getImageData(x * width, y * height, 1, 1);
      return points.map((point) => [...(pixel(point)?.data.subarray(0, 3) ?? [])]);
    },
    [image, points] as const,
  );
}

/** The stamp of each tile that lies wholly in an image. */
export async function readStamps(page: Page, image: string, layout: Layout, view: View) {
  const stamps: Stamp[] = [];
  for (const [tile, { squares }] of marksOf(layout).entries()) {
    const points = squares.map((it) => project(it, view)).filter((it) => it !== undefined);
    if (points.length < squares.length) continue;
    const values = (await colours(page, image, points)).map((colour) => Math.max(...colour));
    const bits = values.reduce((sum, value, bit) => sum | (Number(value > 128) << bit), 0);
    const legible = bits >> 14 === 1 && values.every((value) => Math.abs(value - 128) > 48);
    stamps.push({ tile, frame: bits & 0xfff, quality: (bits >> 12) & 3, legible });
  }
  return stamps;
}
