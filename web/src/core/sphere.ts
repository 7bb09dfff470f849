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

/** Where a head points. */
export interface Gaze {
  /** From -180 to 180. */
  readonly yawDeg: number;
  /** From -90 to 90. */
  readonly pitchDeg: number;
}

/** Equirectangular, or an equi-angular cube: left, front and right above; down, back and up below. */
export type Projection = "erp" | "eac";

/** A projection cut into rectangles, numbered row by row from the top left. */
export interface Layout {
  readonly projection: Projection;
  readonly columns: number;
  readonly rows: number;
  /** One more row at the top and one at the bottom, with the grid between them. */
  readonly poles?: { readonly columns: number; readonly height_deg: number };
}

/** The directions of a screen's or a cube face's right, up and forward. */
export type Axes = readonly [right: Vec3, up: Vec3, forward: Vec3];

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

/** A tile's left, top, right and bottom edge, where the picture runs from 0 to 1. */
export function rectOf(layout: Layout, tile: number): [number, number, number, number] {
  const [polar, margin] = polesOf(layout);
  const south = tileCount(layout) - polar;
  if (tile < polar) return [tile / polar, 0, (tile + 1) / polar, margin];
  if (tile >= south) return [(tile - south) / polar, 1 - margin, (tile - south + 1) / polar, 1];
  const { columns, rows } = layout;
  const [column, row] = [(tile - polar) % columns, Math.floor((tile - polar) / columns)];
  const edge = (nth: number) => margin + ((1 - 2 * margin) * nth) / rows;
  return [column / columns, edge(row), (column + 1) / columns, edge(row + 1)];
}

/** The tile that shows a direction. */
export function tileAt(layout: Layout, direction: Vec3): number {
  const [across, down] = placeOf(layout.projection, direction);
  const [polar, margin] = polesOf(layout);
  if (polar && down < margin) return cell(across, polar);
  if (polar && down >= 1 - margin) return tileCount(layout) - polar + cell(across, polar);
  const row = cell((down - margin) / (1 - 2 * margin), layout.rows);
  return polar + row * layout.columns + cell(across, layout.columns);
}

export const tileCount = (layout: Layout) => layout.columns * layout.rows + 2 * polesOf(layout)[0];

/** The tiles in each polar row, and its share of the picture's height. */
const polesOf = ({ poles }: Layout) =>
  [poles?.columns ?? 0, (poles?.height_deg ?? 0) / 180] as const;

const cell = (at: number, cells: number) => clamp(Math.floor(at * cells), 0, cells - 1);
