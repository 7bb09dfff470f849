/** A viewer's gaze and how fast it moves. */

import { type Gaze, gaze, radians, wrapDeg } from "../sphere";
import { type Micros, ms } from "../unit";

/** Velocity is smoothed over about this long, because sensors sample unevenly. */
const SMOOTHING = ms(20);

/** Follows samples of a gaze. */
export class Head {
  at: Micros = 0;
  gaze = gaze(0, 0);
  velocityDegS: readonly [yaw: number, pitch: number] = [0, 0];
  private seen = false;

  look(now: Micros, to: Gaze): void {
    const elapsed = now - this.at;
    if (this.seen && elapsed > 0) {
      const weight = Math.min(elapsed / SMOOTHING, 1);
      const blend = (old: number, moved: number) => old + weight * ((moved * 1e6) / elapsed - old);
      this.velocityDegS = [
        blend(this.velocityDegS[0], wrapDeg(to.yawDeg - this.gaze.yawDeg)),
        blend(this.velocityDegS[1], to.pitchDeg - this.gaze.pitchDeg),
      ];
    }
    this.at = now;
    this.gaze = to;
    this.seen = true;
  }

  speedDegS(): number {
    const [yaw, pitch] = this.velocityDegS;
    return Math.hypot(yaw * Math.cos(radians(this.gaze.pitchDeg)), pitch);
  }
}
