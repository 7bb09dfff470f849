/** Looking around by mouse, touch and keys. */

import { degrees, radians } from "../sphere";
import type { Eye, Spin } from "./eye";

/** A fling takes its speed from this much of the end of a drag. */
const FLING_MS = 80;
/** Held keys turn the view by so many of its widths in a second. */
const KEY_WIDTHS_S = 1.2;
/** The wheel doubles the zoom in so many pixels. A pinch on a touchpad sends far fewer. */
const WHEEL_PX = { plain: 600, pinch: 100, line: 30 };

const TURN_KEYS: Record<string, Spin> = {
  ArrowLeft: [-1, 0],
  KeyA: [-1, 0],
  ArrowRight: [1, 0],
  KeyD: [1, 0],
  ArrowUp: [0, 1],
  KeyW: [0, 1],
  ArrowDown: [0, -1],
  KeyS: [0, -1],
};
const ZOOM_KEYS: Record<string, number> = { "+": 1.15, "=": 1.15, "-": 1 / 1.15 };

/** Lets a canvas steer an eye, until `signal` aborts. */
export function bindControls(canvas: HTMLCanvasElement, eye: Eye, signal: AbortSignal): void {
  canvas.style.touchAction = "none";
  canvas.tabIndex = 0;
  bindPointers(canvas, eye, signal);
  bindKeys(canvas, eye, signal);
  const onWheel = (event: WheelEvent) => {
    event.preventDefault();
    const pixels = event.deltaY * (event.deltaMode ? WHEEL_PX.line : 1);
    eye.zoom(2 ** (-pixels / (event.ctrlKey ? WHEEL_PX.pinch : WHEEL_PX.plain)));
  };
  canvas.addEventListener("wheel", onWheel, { signal, passive: false });
}

function bindPointers(canvas: HTMLCanvasElement, eye: Eye, signal: AbortSignal): void {
  const pointers = new Map<number, PointerEvent>();
  let steps: { atMs: number; yawDeg: number; pitchDeg: number }[] = [];
  const recent = (nowMs: number) => steps.filter((step) => step.atMs > nowMs - FLING_MS);
  const spread = () => {
    const [a, b] = pointers.values();
    return a && b ? Math.max(1, Math.hypot(a.clientX - b.clientX, a.clientY - b.clientY)) : 1;
  };
  const onDown = (event: PointerEvent) => {
    if (event.button !== 0) return;
    canvas.setPointerCapture(event.pointerId);
    pointers.set(event.pointerId, event);
    eye.spin = [0, 0];
  };
  const onMove = (event: PointerEvent) => {
    const [last, before] = [pointers.get(event.pointerId), spread()];
    if (!last) return;
    pointers.set(event.pointerId, event);
    eye.zoom(spread() / before);
    // What is in the middle of the screen stays under the finger.
    const pixelDeg = degrees((2 * Math.tan(radians(eye.fov[0] / 2))) / canvas.clientWidth);
    const yawDeg = ((last.clientX - event.clientX) * pixelDeg) / pointers.size;
    const pitchDeg = ((event.clientY - last.clientY) * pixelDeg) / pointers.size;
    eye.turn(yawDeg, pitchDeg, event.timeStamp);
    steps = [...recent(event.timeStamp), { atMs: event.timeStamp, yawDeg, pitchDeg }];
  };
  const onUp = (event: PointerEvent) => {
    if (!pointers.delete(event.pointerId) || pointers.size > 0) return;
    const speed = (part: "yawDeg" | "pitchDeg") =>
      (recent(event.timeStamp).reduce((sum, step) => sum + step[part], 0) * 1000) / FLING_MS;
    eye.spin = [speed("yawDeg"), speed("pitchDeg")];
  };
  canvas.addEventListener("pointerdown", onDown, { signal });
  canvas.addEventListener("pointermove", onMove, { signal });
  canvas.addEventListener("pointerup", onUp, { signal });
  canvas.addEventListener("pointercancel", onUp, { signal });
}

function bindKeys(canvas: HTMLCanvasElement, eye: Eye, signal: AbortSignal): void {
  const held = new Map<string, Spin>();
  const steer = () => {
    const speed = (axis: 0 | 1) =>
      Math.sign([...held.values()].reduce((sum, way) => sum + way[axis], 0)) *
      (Math.max(...eye.fov) * KEY_WIDTHS_S);
    eye.push = [speed(0), speed(1)];
  };
  const onDown = (event: KeyboardEvent) => {
    const [way, zoom] = [TURN_KEYS[event.code], ZOOM_KEYS[event.key]];
    if (event.ctrlKey || event.metaKey || event.altKey || !(way || zoom)) return;
    event.preventDefault();
    if (way) held.set(event.code, way);
    eye.zoom(zoom ?? 1);
    steer();
  };
  const onUp = (event: KeyboardEvent) => {
    held.delete(event.code);
    steer();
  };
  const onBlur = () => {
    held.clear();
    steer();
  };
  canvas.addEventListener("keydown", onDown, { signal });
  canvas.addEventListener("keyup", onUp, { signal });
  canvas.addEventListener("blur", onBlur, { signal });
}
