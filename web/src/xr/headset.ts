/** Watching in a headset, by WebXR. The head's pose is the gaze, and both eyes see one sphere. */

import type { Surface } from "../draw/surface";
import type { Eye } from "../input/eye";
import type { Stop } from "../messages";
import { LOOK_HERE_MS, type Room } from "../room/room";
import { type Gaze, gazeOf, wrapDeg } from "../sphere";
import { Markers } from "./markers";
import { axesOfPose, cameraOfEye, fovOfEyes } from "./pose";

/** A push of a thumbstick beyond this turns the view by this much, for someone who is seated. */
const STICK_THRESHOLD = 0.7;
const STICK_TURN_DEG = 45;

/** Whether this browser has a headset to offer. */
export async function hasHeadset(): Promise<boolean> {
  return (await navigator.xr?.isSessionSupported("immersive-vr").catch(() => false)) ?? false;
}

/**
 * One immersive session. The sphere is only ever turned at once, and about the vertical: a view
 * that glides or tilts while the head is still makes people sick.
 */
export class Headset {
  /** The detail that its screens can show. */
  pixelsPerDeg = 0;
  /** The yaw on the sphere that lies straight ahead in the user's room. */
  private aheadDeg: number;
  /** A "look here" whose tiles are on their way. */
  private jump: { spot: Gaze; atMs: number } | undefined;
  private frame: XRFrame | undefined;
  /** The controller whose trigger is held. */
  private pointing: XRInputSource | undefined;
  private stickSide = 0;
  private readonly markers: Markers;

  private constructor(
    private readonly session: XRSession,
    private readonly space: XRReferenceSpace,
    private readonly surface: Surface,
    private readonly eye: Eye,
    private readonly room: Room,
  ) {
    this.aheadDeg = eye.gaze.yawDeg;
    this.markers = new Markers(surface.gl, room);
    session.addEventListener("selectstart", ({ inputSource }) => {
      this.pointing = inputSource;
    });
    session.addEventListener("selectend", () => {
      this.pointing = undefined;
    });
  }

  /** Asks for a session. It rejects if there is no headset, or the user or the browser refuses. */
  static async open(surface: Surface, eye: Eye, room: Room): Promise<Headset> {
    if (!navigator.xr) throw new Error("this browser has no WebXR");
    const session = await navigator.xr.requestSession("immersive-vr");
    try {
      await surface.gl.makeXRCompatible();
      const options = { alpha: false, antialias: false, depth: false };
      session.updateRenderState({ baseLayer: new XRWebGLLayer(session, surface.gl, options) });
      return new Headset(session, await session.requestReferenceSpace("local"), surface, eye, room);
    } catch (error) {
      void session.end();
      throw error;
    }
  }

  /** Where the view is about to jump, so that the relay sends those tiles first. */
  get stop(): Stop | undefined {
    if (!this.jump) return undefined;
    return { gaze: this.jump.spot, inMs: Math.max(0, this.jump.atMs - performance.now()) };
  }

  /** Calls `onFrame` for each refresh of its screens, with the eye following the head. */
  run(onFrame: () => void, onEnd: () => void): void {
    const step = (_: number, frame: XRFrame) => {
      this.session.requestAnimationFrame(step);
      this.frame = frame;
      this.followHead(frame);
      this.followControllers(frame);
      onFrame();
    };
    this.session.requestAnimationFrame(step);
    this.session.addEventListener("end", () => {
      const { gl } = this.surface;
      gl.bindFramebuffer(gl.FRAMEBUFFER, null);
      this.markers.free();
      this.eye.fixedFov = undefined;
      onEnd();
    });
  }

  /** Brings a spot's yaw before the user, once its tiles have had time to arrive. */
  lookAt(spot: Gaze): void {
    this.jump = { spot, atMs: performance.now() + LOOK_HERE_MS };
  }

  /** Draws both eyes, and returns the picture's frame. Call it only from `onFrame`. */
  draw(grid: boolean): number | undefined {
    const [{ gl }, layer] = [this.surface, this.session.renderState.baseLayer];
    let drawn: number | undefined;
    gl.bindFramebuffer(gl.FRAMEBUFFER, layer?.framebuffer ?? null);
    for (const view of this.frame?.getViewerPose(this.space)?.views ?? []) {
      const viewport = layer?.getViewport(view);
      if (!viewport?.width) continue;
      gl.viewport(viewport.x, viewport.y, viewport.width, viewport.height);
      this.pixelsPerDeg = viewport.height / this.eye.fov[1];
      const axes = axesOfPose(view.transform.matrix, this.aheadDeg);
      const camera = cameraOfEye(axes, view.projectionMatrix);
      drawn = this.surface.drawView(camera, grid);
      this.markers.draw(camera, this.eye.gaze);
    }
    return drawn;
  }

  end(): void {
    this.session.end().catch(() => {});
  }

  private gazeOf({ transform }: XRPose): Gaze {
    return gazeOf(axesOfPose(transform.matrix, this.aheadDeg)[2]);
  }

  private followHead(frame: XRFrame): void {
    const head = frame.getViewerPose(this.space);
    if (!head) return;
    if (this.jump && performance.now() >= this.jump.atMs) {
      this.aheadDeg += wrapDeg(this.jump.spot.yawDeg - this.gazeOf(head).yawDeg);
      this.jump = undefined;
    }
    this.eye.gaze = this.gazeOf(head);
    this.eye.fixedFov = fovOfEyes(head.views.map((view) => view.projectionMatrix));
  }

  private followControllers(frame: XRFrame): void {
    const ray = this.pointing && frame.getPose(this.pointing.targetRaySpace, this.space);
    if (ray && this.room.maySpeak) this.room.point(this.gazeOf(ray));
    // Axis 2 is a thumbstick's left and right in the "xr-standard" mapping.
    const pushes = [...this.session.inputSources].map((source) => source.gamepad?.axes[2] ?? 0);
    const side = Math.sign(pushes.find((push) => Math.abs(push) > STICK_THRESHOLD) ?? 0);
    if (side !== this.stickSide) this.aheadDeg += side * STICK_TURN_DEG;
    this.stickSide = side;
  }
}
