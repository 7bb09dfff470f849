/** Which tiles lie in and around a view. */

import {
  axesOf,
  clamp,
  degrees,
  dot,
  type Fov,
  type Gaze,
  type Layout,
  radians,
  tileAt,
  tileCount,
  type Vec3,
} from "./sphere";

/** The focus, where sharpness matters most, is the part of the viewport this near the gaze. */
const FOCUS_RADIUS_DEG = 30;
/** Gazes are rounded to cells of this size, and fields of view up to multiples of this. */
const CELL_DEG = 2;
const FOV_STEP_DEG = 5;
/** The sphere is sampled at this many points, about 1.6 degrees apart. */
const POINTS = 16_384;
const GOLDEN_ANGLE_DEG = 180 * (3 - Math.sqrt(5));
/** How much nearer a tile's edge is than its nearest point, on average. */
const EDGE_DEG = 0.4;
/** Tiles farther than this from the focus, and outside the viewport, are left out. */
const REACH_DEG = 30;

/** How one tile stands to one view. */
export interface Nearby {
  readonly tile: number;
  /** How far it is from the focus; negative by as much as it reaches in. */
  readonly focusGapDeg: number;
  /** The same for the viewport. */
  readonly viewGapDeg: number;
  /** The percentage of the focus that it covers. */
  readonly focusShare: number;
}

/** The geometry of one layout. */
export class Atlas {
  /** For each tile, the sample points that lie in it. */
  private readonly patches: Vec3[][];
  private last: { readonly key: string; readonly nearby: readonly Nearby[] } | undefined;

  constructor(layout: Layout) {
    this.patches = Array.from({ length: tileCount(layout) }, () => []);
    for (let index = 0; index < POINTS; index++) {
      const pitchDeg = degrees(Math.asin((2 * (index + 0.5)) / POINTS - 1));
      const [, , point] = axesOf({ yawDeg: index * GOLDEN_ANGLE_DEG, pitchDeg });
      this.patches[tileAt(layout, point)]?.push(point);
    }
  }

  /** Like {@link survey}, with the view rounded as a relay rounds it. */
  around({ yawDeg, pitchDeg }: Gaze, [width, height]: Fov): readonly Nearby[] {
    const cell = (angleDeg: number) => Math.round(angleDeg / CELL_DEG) * CELL_DEG;
    const step = (fovDeg: number) =>
      Math.ceil(clamp(fovDeg, 10, 170) / FOV_STEP_DEG) * FOV_STEP_DEG;
    const gaze = { yawDeg: cell(yawDeg), pitchDeg: cell(pitchDeg) };
    const fov: Fov = [step(width), step(height)];
    const key = JSON.stringify([gaze, fov]);
    if (this.last?.key !== key) this.last = { key, nearby: this.survey(gaze, fov) };
    return this.last.nearby;
  }

  /** The tiles in and around a view, those deepest in the focus first. */
  survey(gaze: Gaze, fov: Fov): Nearby[] {
    const [right, up, forward] = axesOf(gaze);
    const [wide, tall, cone] = [edge(fov[0] / 2), edge(fov[1] / 2), edge(FOCUS_RADIUS_DEG)];
    const gapDeg = (sine: number) => Math.round(degrees(Math.asin(sine)) - EDGE_DEG);
    const measured = this.patches.map((points, tile) => {
      let [toFocus, toView, inside] = [1, 1, 0];
      for (const point of points) {
        const z = dot(point, forward);
        if (z <= 0) continue;
        const x = Math.abs(dot(point, right));
        const y = Math.abs(dot(point, up));
        const view = Math.max(beyond(x, z, wide), beyond(y, z, tall));
        const focus = Math.max(view, beyond(Math.sqrt(x * x + y * y), z, cone));
        toFocus = Math.min(toFocus, focus);
        toView = Math.min(toView, view);
        if (focus < 0) inside++;
      }
      return { tile, focusGapDeg: gapDeg(toFocus), viewGapDeg: gapDeg(toView), inside };
    });
    const total = measured.reduce((sum, { inside }) => sum + inside, 0) || 1;
    return measured
      .filter((near) => near.focusGapDeg < REACH_DEG || near.viewGapDeg < 5)
      .sort((a, b) => b.inside - a.inside || a.focusGapDeg - b.focusGapDeg)
      .map(({ inside, ...near }) => ({ ...near, focusShare: Math.round((100 * inside) / total) }));
  }
}

/** An edge of the view at an angle from the gaze. */
const edge = (angleDeg: number) => ({
  sin: Math.sin(radians(angleDeg)),
  cos: Math.cos(radians(angleDeg)),
});

/** The sine of how far a point lies beyond an edge. */
const beyond = (aside: number, ahead: number, { sin, cos }: ReturnType<typeof edge>) =>
  aside * cos - ahead * sin;
