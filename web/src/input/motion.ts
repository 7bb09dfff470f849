/** Looking around by pointing a phone. */

import { isWithheld } from "../policy";
import { degrees, type Gaze, gaze, radians, wrapDeg } from "../sphere";
import type { Eye } from "./eye";

/** Where the back of a device points, from its three angles, however its screen is rotated. */
export function gazeOfDevice(alphaDeg: number, betaDeg: number, gammaDeg: number): Gaze {
  const [beta, gamma] = [radians(betaDeg), radians(gammaDeg)];
  const right = -Math.sin(gamma);
  const ahead = Math.sin(beta) * Math.cos(gamma);
  const up = -Math.cos(beta) * Math.cos(gamma);
  return gaze(degrees(Math.atan2(right, ahead)) - alphaDeg, degrees(Math.asin(up)));
}

/** Whether this device is likely to be held in the hand, and to know how. */
export const hasMotion = () =>
  "DeviceOrientationEvent" in window &&
  matchMedia("(pointer: coarse)").matches &&
  !isWithheld("gyroscope");

/**
 * Lets the device's sensors steer an eye until `signal` aborts, and says whether they may. Call it
 * from a tap: iOS asks the user first.
 */
export async function bindMotion(eye: Eye, signal: AbortSignal): Promise<boolean> {
  const asker = DeviceOrientationEvent as { requestPermission?: () => Promise<string> };
  if ((await asker.requestPermission?.().catch(() => "denied")) === "denied") return false;
  let last: Gaze | undefined;
  const onOrientation = ({ alpha, beta, gamma, timeStamp }: DeviceOrientationEvent) => {
    if (alpha === null || beta === null || gamma === null) return;
    const now = gazeOfDevice(alpha, beta, gamma);
    // Yaw is relative, so that a drag can still turn the view; the horizon stays the true one.
    eye.turn(
      wrapDeg(now.yawDeg - (last ?? now).yawDeg),
      now.pitchDeg - eye.gaze.pitchDeg,
      timeStamp,
    );
    last = now;
  };
  window.addEventListener("deviceorientation", onOrientation, { signal });
  return true;
}
