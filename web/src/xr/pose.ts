/** From WebXR's poses, where z points backward, to directions on the sphere. */

import { type Camera, combine } from "../draw/camera";
import { type Axes, degrees, type Fov, radians, type Vec3 } from "../sphere";

/** A matrix of 4 by 4, column by column. */
type Matrix = ArrayLike<number>;

/** The axes of a pose, in a room whose "ahead" lies at `aheadDeg` of yaw on the sphere. */
export function axesOfPose(pose: Matrix, aheadDeg: number): Axes {
  const [sin, cos] = [Math.sin(radians(aheadDeg)), Math.cos(radians(aheadDeg))];
  const column = (first: number): Vec3 => {
    const [x, y, z] = [pose[first] ?? 0, pose[first + 1] ?? 0, -(pose[first + 2] ?? 0)];
    return [x * cos + z * sin, y, z * cos - x * sin];
  };
  return [column(0), column(4), combine(column(8), -1)];
}

/** One eye's camera. Its frustum is not centred on its axis. */
export function cameraOfEye([right, up, forward]: Axes, projection: Matrix): Camera {
  const row = (axis: Vec3, zoom = 1, shift = 0) => combine(axis, zoom, forward, -shift);
  return [row(right, projection[0], projection[8]), row(up, projection[5], projection[9]), forward];
}

/** The least centred field of view that holds the frustum of each eye. */
export function fovOfEyes(projections: readonly Matrix[]): Fov {
  const spanDeg = (zoom: number, shift: number) => {
    const slopes = projections.map((it) => (1 + Math.abs(it[shift] ?? 0)) / (it[zoom] ?? 1));
    return 2 * degrees(Math.atan(Math.max(...slopes)));
  };
  return [spanDeg(0, 8), spanDeg(5, 9)];
}
