import type { Take } from "../src/media";
import type { Layout, Projection } from "../src/sphere";

/** A layout of equal tiles. */
export function grid(projection: Projection, columns: number, rows: number): Layout {
  const rect = (_: unknown, tile: number) =>
    [(tile % columns) / columns, Math.floor(tile / columns) / rows, 1 / columns, 1 / rows] as const;
  return { projection, tiles: Array.from({ length: columns * rows }, rect) };
}

/** A take as a camera of 60 Mbit/s declares it. */
export const TAKE: Take = {
  id: 1,
  layout: grid("erp", 8, 4),
  fps: 30,
  baseRate: 1e6,
  levelRates: [9.6e6, 22.4e6, 60e6],
  codec: "avc1.42c01f",
  width: 7680,
  sound: true,
  maxChainFrames: 128,
};
