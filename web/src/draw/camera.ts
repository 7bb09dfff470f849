/** How directions fall on a screen. */

import { axesOf, type Fov, type Gaze, radians, type Vec3 } from "../sphere";

/** The rows of a projection. A direction's dot products with them are its clip coordinates. */
export type Camera = readonly [x: Vec3, y: Vec3, w: Vec3];

/** The vector `a * ofA + b * ofB`. */
export const combine = (a: Vec3, ofA: number, b: Vec3 = a, ofB = 0): Vec3 => [
  a[0] * ofA + b[0] * ofB,
  a[1] * ofA + b[1] * ofB,
  a[2] * ofA + b[2] * ofB,
];

/** The camera of a level screen that is centred on a gaze. */
export function cameraOf(gaze: Gaze, [widthDeg, heightDeg]: Fov): Camera {
  const [right, up, forward] = axesOf(gaze);
  const zoom = (angleDeg: number) => 1 / Math.tan(radians(angleDeg / 2));
  return [combine(right, zoom(widthDeg)), combine(up, zoom(heightDeg)), forward];
}
