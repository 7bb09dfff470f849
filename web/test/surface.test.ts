/** The work that a new take costs the page's thread, counted at a WebGL context that draws nothing. */

import { expect, test, vi } from "vitest";
import type { Decoded } from "../src/decode/pipeline";
import { tileMesh } from "../src/draw/mesh";
import { Renderer } from "../src/draw/renderer";
import { Surface } from "../src/draw/surface";
import { gaze, type Layout, tileAt } from "../src/sphere";
import { grid } from "./take";

vi.mock("../src/draw/mesh", { spy: true });
vi.stubGlobal("devicePixelRatio", 1);

const VIEW = { gaze: gaze(0, 0), fov: [90, 90] } as const;

/** A picture with the one tile that is straight ahead, so that it has seams. */
function pictureOf(layout: Layout, frame: number): Decoded {
  const image = { buffer: new ArrayBuffer(1), planes: [], colours: {} };
  return {
    frame,
    base: image,
    tiles: new Map([[tileAt(layout, [0.5, 0.5]), { level: 2, image }]]),
  };
}

/** A surface that has shown a take of 8 by 4 tiles. Only what it does afterwards is counted. */
function afterATake() {
  const calls: string[] = [];
  const call = (name: string) => () => calls.push(name) && name !== "isContextLost";
  const gl = new Proxy({}, { get: (_, name: string) => (/^[a-z]/.test(name) ? call(name) : 0) });
  const size = { clientWidth: 400, clientHeight: 300 };
  const canvas = Object.assign(new EventTarget(), size, { getContext: () => gl });
  const { signal } = new AbortController();
  const surface = Surface.open(canvas as unknown as HTMLCanvasElement, signal) as Surface;
  const count = (name: string) => calls.filter((it) => it === name).length;
  const play = (layout: Layout) => {
    surface.begin(layout);
    surface.show(pictureOf(layout, 7));
    expect(surface.draw(VIEW, false)).toBe(7);
  };
  play(grid("erp", 8, 4));
  expect(count("linkProgram")).toBe(2);
  calls.length = 0;
  vi.mocked(tileMesh).mockClear();
  return { surface, canvas, count, play };
}

test("a new take of the same layout compiles no shader and makes no mesh, nor does its snapshot", () => {
  const { surface, count, play } = afterATake();
  const layout = grid("erp", 8, 4);
  play(layout);
  expect([count("linkProgram"), count("createBuffer")]).toEqual([0, 0]);
  new Renderer(surface.gl, layout);
  expect(tileMesh).not.toHaveBeenCalled();
});

test("a new take of another layout compiles no shader, and replaces every mesh", () => {
  for (const layout of [grid("eac", 6, 4), grid("eac", 8, 4), grid("erp", 4, 8)]) {
    const { count, play } = afterATake();
    play(layout);
    const counts = ["linkProgram", "deleteVertexArray", "createVertexArray"].map(count);
    expect(counts).toEqual([0, 32, layout.tiles.length]);
  }
});

test("nothing of the last take's picture is drawn in a new take", () => {
  const { surface, count } = afterATake();
  surface.begin(grid("erp", 8, 4));
  expect([surface.draw(VIEW, true), surface.levels.size]).toEqual([undefined, 0]);
  expect(count("drawElements")).toBe(0);
});

test("a context that is restored gets programs and meshes anew, for the latest take", () => {
  const { surface, canvas, count } = afterATake();
  const layout = grid("erp", 4, 2);
  surface.begin(layout);
  canvas.dispatchEvent(new Event("webglcontextrestored"));
  surface.show(pictureOf(layout, 0));
  expect(surface.draw(VIEW, false)).toBe(0);
  expect([count("linkProgram"), count("createVertexArray")]).toEqual([2, 2 * 8]);
});
