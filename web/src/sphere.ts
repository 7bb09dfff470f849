/**
 * Directions, and how a picture's tiles lie on the sphere.
 *
 * Vectors have x to the right, y up and z forward. Yaw grows to the right and pitch upward.
 */

export type Vec3 = readonly [x: number, y: number, z: number];

/** A point of the picture, each part from 0 to 1. */
export type Place = readonly [across: number, down: number];

/** A width and a height, in degrees. */
export type Fov = readonly [widthDeg: number, heightDeg: number];

/** A head and a screen, as the page has them now. */
export interface Viewport {
  readonly gaze: Gaze;
  readonly fov: Fov;
}

/** Where a head points. */
export interface Gaze {
  /** From -180 to 180. */
  readonly yawDeg: number;
  /** From -90 to 90. */
  readonly pitchDeg: number;
}

/** Equirectangular, or an equi-angular cube: left, front and right above; down, back and up below. */
export type Projection = "erp" | "eac";

/** A rectangle of the picture, each part from 0 to 1. */
export type Rect = readonly [left: number, top: number, width: number, height: number];

/** A projection cut into tiles. */
export interface Layout {
  readonly projection: Projection;
  /** Where each tile lies in the picture. */
  readonly tiles: readonly Rect[];
}

/** The directions of a screen's or a cube face's right, up and forward. */
export type Axes = readonly [right: Vec3, up: Vec3, forward: Vec3];

/** A view is sampled by this many rays on each side of its middle, across and down. */
const RAYS = 12;
/** More than the rounding in a tile's edges, so that no point falls between two tiles. */
const EDGE = 1e-6;

// biome-ignore format: one face to a line
const FACES: readonly Axes[] = [
  [[0, 0, 1], [0, 1, 0], [-1, 0, 0]],
  [[1, 0, 0], [0, 1, 0], [0, 0, 1]],
  [[0, 0, -1], [0, 1, 0], [1, 0, 0]],
  [[0, 0, -1], [1, 0, 0], [0, -1, 0]],
  [[0, 1, 0], [1, 0, 0], [0, 0, -1]],
  [[0, 0, 1], [1, 0, 0], [0, 1, 0]],
];

export const radians = (angleDeg: number) => (angleDeg * Math.PI) / 180;
export const degrees = (angleRad: number) => (angleRad * 180) / Math.PI;
export const clamp = (value: number, low: number, high: number) =>
  Math.min(Math.max(value, low), high);
export const dot = (a: Vec3, b: Vec3) => a[0] * b[0] + a[1] * b[1] + a[2] * b[2];

/** The same angle, between -180 and 180 degrees. */
export const wrapDeg = (angleDeg: number) => angleDeg - 360 * Math.round(angleDeg / 360);

/** Wraps the yaw around the seam and stops the pitch at the poles. */
export function gaze(yawDeg: number, pitchDeg: number): Gaze {
  return { yawDeg: wrapDeg(yawDeg), pitchDeg: clamp(pitchDeg, -90, 90) };
}

/** The axes of a level screen that faces along a gaze. */
export function axesOf({ yawDeg, pitchDeg }: Gaze): Axes {
  const [sinYaw, cosYaw] = [Math.sin(radians(yawDeg)), Math.cos(radians(yawDeg))];
  const [sinPitch, cosPitch] = [Math.sin(radians(pitchDeg)), Math.cos(radians(pitchDeg))];
  return [
    [cosYaw, 0, -sinYaw],
    [-sinPitch * sinYaw, cosPitch, -sinPitch * cosYaw],
    [cosPitch * sinYaw, sinPitch, cosPitch * cosYaw],
  ];
}

/** The gaze along a direction. */
export function gazeOf([x, y, z]: Vec3): Gaze {
  return gaze(degrees(Math.atan2(x, z)), degrees(Math.atan2(y, Math.hypot(x, z))));
}

/** The angle between two gazes. */
export function angleDeg(a: Gaze, b: Gaze): number {
  return degrees(Math.acos(clamp(dot(axesOf(a)[2], axesOf(b)[2]), -1, 1)));
}

/** The unit vector through a point of the plane that lies one step forward. */
export function ray([right, up, forward]: Axes, x: number, y: number): Vec3 {
  const length = Math.sqrt(1 + x * x + y * y);
  const part = (i: 0 | 1 | 2) => (forward[i] + right[i] * x + up[i] * y) / length;
  return [part(0), part(1), part(2)];
}

/** Where a direction falls in the picture. */
export function placeOf(projection: Projection, direction: Vec3): Place {
  if (projection === "erp") {
    const [x, y, z] = direction;
    const pitch = Math.atan2(y, Math.sqrt(x * x + z * z));
    return [0.5 + Math.atan2(x, z) / (2 * Math.PI), 0.5 - pitch / Math.PI];
  }
  const depth = (face: Axes) => dot(direction, face[2]);
  const face = FACES.reduce((best, next) => (depth(next) > depth(best) ? next : best));
  const along = (axis: Vec3) => Math.atan2(dot(direction, axis), depth(face)) / (Math.PI / 2);
  const index = FACES.indexOf(face);
  return [
    ((index % 3) + 0.5 + along(face[0])) / 3,
    (Math.floor(index / 3) + 0.5 - along(face[1])) / 2,
  ];
}

/**
 * The unit vector that a point of the picture shows. On the edge of a cube's face, `inside` says
 * which face is meant.
 */
export function directionOf(projection: Projection, place: Place, inside: Place = place): Vec3 {
  const [across, down] = place;
  if (projection === "erp") {
    return axesOf({ yawDeg: (across - 0.5) * 360, pitchDeg: (0.5 - down) * 180 })[2];
  }
  const [column, row] = [cell(inside[0], 3), cell(inside[1], 2)];
  const slope = (within: number) => Math.tan(((within - 0.5) * Math.PI) / 2);
  return ray(FACES[row * 3 + column] as Axes, slope(across * 3 - column), -slope(down * 2 - row));
}

/** The tile that holds a point of the picture. The `likely` one is tried first. */
export function tileAt({ tiles }: Layout, place: Place, likely = 0): number {
  const across = clamp(place[0], EDGE, 1 - EDGE);
  const down = clamp(place[1], EDGE, 1 - EDGE);
  // Destructuring would make this several times slower, and it runs for every ray of a view.
  const holds = (rect: Rect | undefined) =>
    rect !== undefined &&
    across >= rect[0] &&
    across < rect[0] + rect[2] + EDGE &&
    down >= rect[1] &&
    down < rect[1] + rect[3] + EDGE;
  return holds(tiles[likely]) ? likely : tiles.findIndex(holds);
}

/**
 * The tiles in a view, each with its share of it by solid angle, the largest first. Only what lies
 * within `radiusDeg` of the gaze counts.
 */
export function coverage(
  layout: Layout,
  along: Gaze,
  fov: Fov,
  radiusDeg = 90,
): Map<number, number> {
  const axes = axesOf(along);
  const reach = (fovDeg: number) => Math.tan(radians(Math.min(fovDeg / 2, radiusDeg, 85)));
  const [wide, tall, rim] = [reach(fov[0]), reach(fov[1]), Math.cos(radians(radiusDeg))];
  const areas = new Map<number, number>();
  let total = 0;
  let tile = 0;
  for (let row = -RAYS; row <= RAYS; row++) {
    for (let column = -RAYS; column <= RAYS; column++) {
      const direction = ray(axes, (wide * column) / RAYS, (tall * row) / RAYS);
      const depth = dot(direction, axes[2]);
      if (depth < rim) continue;
      tile = tileAt(layout, placeOf(layout.projection, direction), tile);
      areas.set(tile, (areas.get(tile) ?? 0) + depth ** 3);
      total += depth ** 3;
    }
  }
  const largestFirst = [...areas].sort((a, b) => b[1] - a[1]);
  return new Map(largestFirst.map(([tile, area]) => [tile, area / total]));
}

/** A {@link coverage} that remembers its last answer, since a view is mostly at rest. */
export function cachedCoverage(layout: Layout, radiusDeg?: number) {
  let last = { key: "", tiles: new Map<number, number>() };
  return (along: Gaze, fov: Fov): ReadonlyMap<number, number> => {
    const key = `${along.yawDeg} ${along.pitchDeg} ${fov}`;
    if (key !== last.key) last = { key, tiles: coverage(layout, along, fov, radiusDeg) };
    return last.tiles;
  };
}

const cell = (at: number, cells: number) => clamp(Math.floor(at * cells), 0, cells - 1);
