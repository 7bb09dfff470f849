import { expect, test } from "vitest";
import { type Mesh, seamsOf, tileMesh } from "../src/draw/mesh";
import { gazeOfDevice } from "../src/input/motion";
import { coverage, directionOf, gaze, type Layout } from "../src/sphere";
import { grid } from "./take";

/** The middle of each triangle: three numbers of direction, and two of place. */
function middles({ vertices, indices }: Mesh): number[][] {
  return Array.from({ length: indices.length / 3 }, (_, triangle) => {
    const corners = [...indices.subarray(triangle * 3, triangle * 3 + 3)];
    const mean = (part: number) =>
      corners.reduce((sum, c) => sum + (vertices[c * 5 + part] ?? 0), 0);
    return [0, 1, 2, 3, 4].map((part) => mean(part) / 3);
  });
}

test.each([
  { projection: "erp", columns: 7, rows: 3 },
  { projection: "eac", columns: 6, rows: 4 },
  { projection: "eac", columns: 5, rows: 3 },
] as const)(
  "every triangle of $projection $columns by $rows shows its own part of the picture",
  ({ projection, columns, rows }) => {
    const layout = grid(projection, columns, rows);
    const error = (mesh: Mesh, placed: (across: number, down: number) => [number, number]) =>
      middles(mesh).reduce((worst, [x = 0, y = 0, z = 0, across = 0, down = 0]) => {
        const should = directionOf(projection, placed(across, down));
        return Math.max(worst, Math.hypot(x - should[0], y - should[1], z - should[2]));
      }, 0);
    for (let tile = 0; tile < layout.tiles.length; tile++) {
      const [column, row] = [tile % columns, Math.floor(tile / columns)];
      const placed = (x: number, y: number): [number, number] => [
        (column + x) / columns,
        (row + y) / rows,
      ];
      expect(error(tileMesh(layout, tile), placed)).toBeLessThan(0.002);
    }
  },
);

test.each([
  ["upright", [0, 90, 0], [0, 0]],
  ["turned left", [30, 90, 0], [-30, 0]],
  ["tilted up", [0, 120, 0], [0, 30]],
  ["on its side, facing east", [0, 0, -90], [90, 0]],
] as const)("a phone that is %s looks that way", (_, [alpha, beta, gamma], [yaw, pitch]) => {
  const { yawDeg, pitchDeg } = gazeOfDevice(alpha, beta, gamma);
  expect(Math.hypot(yawDeg - yaw, pitchDeg - pitch)).toBeLessThan(0.001);
});

test("a view on the seam is shared by both edges of the picture, and one on a pole by a whole row", () => {
  const shares = (yawDeg: number, pitchDeg: number) =>
    [...coverage(grid("erp", 8, 4), gaze(yawDeg, pitchDeg), [90, 90], 30)].sort(
      ([a], [b]) => a - b,
    );
  expect(shares(179.9, 0.1).map(([tile]) => tile)).toEqual([8, 15, 16, 23]);
  for (const [, share] of shares(179.9, 0.1)) expect(share).toBeCloseTo(0.25, 1);
  expect(shares(33, 90).map(([tile]) => tile)).toEqual([0, 1, 2, 3, 4, 5, 6, 7]);
});

test("a tile's seams are with the tiles that it touches on the sphere", () => {
  const neighbours = (layout: Layout, tile: number) => {
    const { neighbours } = seamsOf(layout, tile, tileMesh(layout, tile));
    return [...new Set([...neighbours.values()].flat())].sort((a, b) => a - b);
  };
  expect(neighbours(grid("erp", 8, 4), 8)).toEqual([0, 1, 7, 9, 15, 16, 17, 23]);
  // The face that looks down touches all but the one that looks up.
  expect(neighbours(grid("eac", 3, 2), 3)).toEqual([0, 1, 2, 4]);
});
