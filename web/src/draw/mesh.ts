/** The patch of sphere that a rectangle of the picture covers, as triangles. */

import {
  axesOf,
  degrees,
  directionOf,
  type Layout,
  type Projection,
  placeOf,
  ray,
  tileAt,
} from "../sphere";

/** Cells are at most about three degrees wide, which bends no straight line visibly. */
const CELLS = { erp: [120, 60], eac: [72, 48] } as const;

/** Steps of a twentieth of a degree from a vertex, in eight directions, none along a tile's edge. */
const AROUND = Array.from({ length: 8 }, (_, step) => {
  const angle = ((step + 0.5) * Math.PI) / 4;
  return [Math.cos(angle) / 1000, Math.sin(angle) / 1000] as const;
});

/** A range of the picture, across it or down it, within 0 to 1. */
type Range = readonly [from: number, to: number];

/** Five numbers for each vertex: a direction, then a place in the rectangle from 0 to 1. */
export interface Mesh {
  readonly vertices: Float32Array;
  /** Three vertices for each triangle. */
  readonly indices: Uint16Array;
}

/** The mesh of one tile. */
export function tileMesh({ projection, tiles }: Layout, tile: number): Mesh {
  const [left, top, width, height] = tiles[tile] ?? [0, 0, 1, 1];
  return mesh(projection, [left, left + width], [top, top + height]);
}

function mesh(projection: Projection, across: Range, down: Range): Mesh {
  const vertices: number[] = [];
  const indices: number[] = [];
  const within = (at: number, [from, to]: Range) => (at - from) / (to - from);
  const xs = cuts(across, CELLS[projection][0]);
  // A cube's two strips of faces do not meet along the line between them, so each has its own rows.
  const strips: Range[] = [
    [down[0], Math.min(down[1], 0.5)],
    [Math.max(down[0], 0.5), down[1]],
  ];
  for (const strip of strips.filter(([from, to]) => from < to)) {
    for (const [row, y] of cuts(strip, CELLS[projection][1]).entries()) {
      for (const [column, x] of xs.entries()) {
        const [here, above] = [vertices.length / 5, vertices.length / 5 - xs.length];
        if (row > 0 && column > 0) indices.push(above - 1, above, here, above - 1, here, here - 1);
        const direction = directionOf(projection, [x, y], [x, strip[0]]);
        vertices.push(...direction, within(x, across), within(y, down));
      }
    }
  }
  return { vertices: Float32Array.from(vertices), indices: Uint16Array.from(indices) };
}

/** A range's ends, and between them the lines of a grid that includes the edges of cube faces. */
function cuts([from, to]: Range, cells: number): number[] {
  const lines = Array.from({ length: cells }, (_, line) => line / cells);
  return [from, ...lines.filter((at) => at > from && at < to), to];
}

/** A mesh's border, and the tiles across it. */
export interface Seams {
  /** The triangles that have a vertex on the border. */
  readonly indices: Uint16Array;
  /** For each vertex on the border, the other tiles that meet there. */
  readonly neighbours: ReadonlyMap<number, readonly number[]>;
}

/** Finds neighbours on the sphere, since a picture's own edges and a cube's faces meet elsewhere. */
export function seamsOf(layout: Layout, tile: number, { vertices, indices }: Mesh): Seams {
  const neighbours = new Map<number, number[]>();
  for (let vertex = 0; vertex < vertices.length / 5; vertex++) {
    const [x = 0, y = 0, z = 0, across = 0, down = 0] = vertices.subarray(5 * vertex);
    if (Math.min(across, 1 - across, down, 1 - down) > 0) continue;
    const axes = axesOf({ yawDeg: degrees(Math.atan2(x, z)), pitchDeg: degrees(Math.asin(y)) });
    const around = AROUND.map(([right, up]) => ray(axes, right, up));
    const tiles = new Set(around.map((it) => tileAt(layout, placeOf(layout.projection, it))));
    tiles.delete(tile);
    neighbours.set(vertex, [...tiles]);
  }
  const touches = (first: number) =>
    indices.subarray(first, first + 3).some((it) => neighbours.has(it));
  return { indices: indices.filter((_, at) => touches(at - (at % 3))), neighbours };
}
