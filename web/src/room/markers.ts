/** Between the screen and the sphere: where a spot is shown, and which spot is under a finger. */

import { axesOf, dot, type Fov, type Gaze, gazeOf, radians, ray } from "../sphere";

/** A point of the screen. Each coordinate goes from -1 to 1, rightward and upward. */
export type ScreenPoint = readonly [x: number, y: number];

/** An arrow to a spot that is out of view stands this far from the centre, clear of the buttons. */
const ARROW_INSET = 0.72;

/** A participant's own colour. The golden angle keeps those of consecutive seats apart. */
export const tintOf = (id: number) => `hsl(${(id * 137.5) % 360} 85% 70%)`;

const halfWidths = ([width, height]: Fov) =>
  [Math.tan(radians(width / 2)), Math.tan(radians(height / 2))] as const;

/** Where to mark a spot: on it if it is in view, and else on the way toward it. */
export function markerOf(spot: Gaze, view: Gaze, fov: Fov): { at: ScreenPoint; inView: boolean } {
  const [[right, up, forward], [, , toward]] = [axesOf(view), axesOf(spot)];
  const [halfWidth, halfHeight] = halfWidths(fov);
  const [x, y] = [dot(toward, right) / halfWidth, dot(toward, up) / halfHeight];
  const [reach, depth] = [Math.max(Math.abs(x), Math.abs(y)), dot(toward, forward)];
  if (reach <= depth) return { at: [x / depth, y / depth], inView: true };
  // Straight behind, either way round will do.
  if (reach < 1e-6) return { at: [ARROW_INSET, 0], inView: false };
  return { at: [(x / reach) * ARROW_INSET, (y / reach) * ARROW_INSET], inView: false };
}

/** The spot that a point of the screen shows. */
export function spotAt([x, y]: ScreenPoint, view: Gaze, fov: Fov): Gaze {
  const [halfWidth, halfHeight] = halfWidths(fov);
  return gazeOf(ray(axesOf(view), x * halfWidth, y * halfHeight));
}
