/** The canvas: its context, its size in pixels, and when it needs drawing. */

import type { Decoded } from "../decode/pipeline";
import type { Level } from "../media";
import type { Fov, Layout, Viewport } from "../sphere";
import { type Camera, cameraOf } from "./camera";
import { Renderer } from "./renderer";

/** Finer pixels than this cost a phone its battery and show nothing more. */
const MAX_PIXEL_RATIO = 2;
/** Without a GPU, this many take about a core at 30 frames a second. */
const MAX_SOFTWARE_PIXELS = 960 * 540;

/** Shows one picture after another, of one take after another. */
export class Surface {
  private readonly maxPixels: number;
  private layout: Layout | undefined;
  private renderer: Renderer | undefined;
  /** All that the canvas was last drawn from, so that it is not drawn again for nothing. */
  private drawn = "";

  private constructor(
    private readonly canvas: HTMLCanvasElement,
    readonly gl: WebGL2RenderingContext,
    signal: AbortSignal,
  ) {
    const names = gl.getExtension("WEBGL_debug_renderer_info");
    const name = gl.getParameter(names?.UNMASKED_RENDERER_WEBGL ?? gl.RENDERER);
    const software = /swiftshader|llvmpipe|basic render/i.test(name);
    this.maxPixels = software ? MAX_SOFTWARE_PIXELS : Number.POSITIVE_INFINITY;
    // Only a page that asks for it gets a lost context back.
    canvas.addEventListener("webglcontextlost", (event) => event.preventDefault(), { signal });
    canvas.addEventListener("webglcontextrestored", () => this.rebuild(), { signal });
    signal.addEventListener("abort", () => this.renderer?.free());
  }

  /** Takes over a canvas until `signal` aborts, if the browser has WebGL2. */
  static open(canvas: HTMLCanvasElement, signal: AbortSignal): Surface | undefined {
    const gl = canvas.getContext("webgl2", { alpha: false, antialias: false, depth: false });
    return gl ? new Surface(canvas, gl, signal) : undefined;
  }

  /** The level of each tile of the picture. */
  get levels(): ReadonlyMap<number, Level> {
    return this.renderer?.levels ?? new Map();
  }

  /** Whether the picture is the camera's own. */
  get isOriginal(): boolean {
    return this.renderer?.isOriginal ?? false;
  }

  /** The frame that the canvas shows of the present take, if any. */
  get frame(): number | undefined {
    return this.gl.isContextLost() ? undefined : this.renderer?.frame;
  }

  /** The detail that the canvas can show, across the longer side of a view. */
  pixelsPerDeg(fov: Fov): number {
    const side = Math.max(this.canvas.clientWidth, this.canvas.clientHeight, 1);
    return (side * Math.min(devicePixelRatio, MAX_PIXEL_RATIO)) / Math.max(...fov);
  }

  /** Gets ready for a new take. The canvas keeps what it shows until that has a picture. */
  begin(layout: Layout): void {
    this.layout = layout;
    this.drawn = "";
    if (this.renderer) this.renderer.begin(layout);
    else this.rebuild();
  }

  show(decoded: Decoded): void {
    this.renderer?.show(decoded);
    this.drawn = "";
  }

  /** Draws the picture if that would change the canvas, and then returns its frame. */
  draw({ gaze, fov }: Viewport, grid: boolean): number | undefined {
    const { canvas, renderer } = this;
    if (renderer?.frame === undefined || this.gl.isContextLost()) return undefined;
    const fitting = Math.sqrt(this.maxPixels / (canvas.clientWidth * canvas.clientHeight));
    const ratio = Math.min(devicePixelRatio, MAX_PIXEL_RATIO, fitting);
    const width = Math.round(canvas.clientWidth * ratio);
    const height = Math.round(canvas.clientHeight * ratio);
    const drawn = JSON.stringify([renderer.frame, gaze, fov, width, height, grid]);
    if (drawn === this.drawn) return undefined;
    this.drawn = drawn;
    if (canvas.width !== width) canvas.width = width;
    if (canvas.height !== height) canvas.height = height;
    this.gl.viewport(0, 0, this.gl.drawingBufferWidth, this.gl.drawingBufferHeight);
    return this.drawView(cameraOf(gaze, fov), grid);
  }

  /** Draws the picture into the present framebuffer and viewport, and returns its frame. */
  drawView(camera: Camera, grid: boolean): number | undefined {
    if (this.renderer?.frame !== undefined) this.renderer.draw(camera, grid);
    return this.renderer?.frame;
  }

  private rebuild(): void {
    this.renderer = this.layout && new Renderer(this.gl, this.layout);
    this.drawn = "";
  }
}
