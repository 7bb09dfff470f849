/** Reads a number that a camera's picture shows straight ahead, as 4 by 4 black and white squares. */

import type { Page } from "playwright-core";

export const SQUARE_DEG = 8;

/** A number, and when it was seen. */
export interface Sighting {
  readonly atMs: number;
  readonly number: number;
}

/** Returns what gives the number in each new frame that a viewer has drawn from now on. */
export async function readSquares(page: Page): Promise<() => Promise<Sighting[]>> {
  const sightings = await page.evaluateHandle((squareDeg) => {
    const gl = viewer.canvas.getContext("webgl2") as WebGL2RenderingContext;
    const tan = (degrees: number) => Math.tan((degrees * Math.PI) / 180);
    const sightings: Sighting[] = [];
    let last = -1;
    viewer.on("draw", ({ frame }) => {
      if (frame === last) return;
      last = frame;
      const [{ width, height }, { fov }] = [viewer.canvas, viewer.eye];
      const pixels = new Uint8Array(width * height * 4);
      gl.readPixels(0, 0, width, height, gl.RGBA, gl.UNSIGNED_BYTE, pixels);
      let number = 0;
      for (let bit = 0; bit < 16; bit++) {
        const x = (tan(((bit % 4) - 1.5) * squareDeg) / tan(fov[0] / 2) + 1) * (width / 2);
        const y = (tan((1.5 - (bit >> 2)) * squareDeg) / tan(fov[1] / 2) + 1) * (height / 2);
        if ((pixels[(Math.round(y) * width + Math.round(x)) * 4] ?? 0) > 128) number |= 1 << bit;
      }
      sightings.push({ atMs: Date.now(), number });
    });
    return sightings;
  }, SQUARE_DEG);
  return () => sightings.jsonValue();
}

/** The value that this share of some values is below. */
export const percentile = (values: number[], share: number) =>
  values.toSorted((one, other) => one - other)[Math.floor(values.length * share)];

/** The longest time between two sightings in a row. */
export const longestGap = (sightings: Sighting[]) =>
  Math.max(...sightings.map(({ atMs }, index) => atMs - (sightings[index - 1]?.atMs ?? atMs)));
