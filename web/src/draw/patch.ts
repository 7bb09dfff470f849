/** One tile's patch of the sphere, in WebGL. */

import { dot, type Vec3 } from "../sphere";
import type { Camera } from "./camera";
import type { Mesh, Seams } from "./mesh";

const VERTEX_FLOATS = 5;
const VERTEX_BYTES = VERTEX_FLOATS * 4;

/** A mesh that can be drawn, whole or along its seams. */
export class Patch {
  /** The tiles that it touches. */
  readonly neighbours: readonly number[];
  private readonly vertices: WebGLVertexArrayObject;
  private readonly buffers: WebGLBuffer[];
  /** For each vertex, how opaque a seam is there. */
  private readonly opacities: Float32Array;
  private readonly opacityBuffer: WebGLBuffer;
  private readonly indexCount: number;
  private readonly directions: Vec3[] = [];

  constructor(
    private readonly gl: WebGL2RenderingContext,
    { vertices, indices }: Mesh,
    private readonly seams: Seams,
  ) {
    const fill = (target: GLenum, data: ArrayBufferView, usage: GLenum = gl.STATIC_DRAW) => {
      const buffer = gl.createBuffer();
      gl.bindBuffer(target, buffer);
      gl.bufferData(target, data, usage);
      return buffer;
    };
    this.vertices = gl.createVertexArray();
    gl.bindVertexArray(this.vertices);
    this.opacities = new Float32Array(vertices.length / VERTEX_FLOATS);
    this.opacityBuffer = fill(gl.ARRAY_BUFFER, this.opacities, gl.DYNAMIC_DRAW);
    gl.enableVertexAttribArray(2);
    gl.vertexAttribPointer(2, 1, gl.FLOAT, false, 0, 0);
    this.buffers = [
      this.opacityBuffer,
      fill(gl.ARRAY_BUFFER, vertices),
      fill(gl.ELEMENT_ARRAY_BUFFER, Uint16Array.from([...indices, ...seams.indices])),
    ];
    this.indexCount = indices.length;
    gl.enableVertexAttribArray(0);
    gl.vertexAttribPointer(0, 3, gl.FLOAT, false, VERTEX_BYTES, 0);
    gl.enableVertexAttribArray(1);
    gl.vertexAttribPointer(1, 2, gl.FLOAT, false, VERTEX_BYTES, 3 * 4);
    for (let at = 0; at < vertices.length; at += VERTEX_FLOATS) {
      const [x = 0, y = 0, z = 0] = vertices.subarray(at, at + 3);
      this.directions.push([x, y, z]);
    }
    this.neighbours = [...new Set([...seams.neighbours.values()].flat())];
  }

  /** False only if all of it lies beyond one edge of a screen. */
  mayShow([x, y, w]: Camera): boolean {
    const reaches = (axis: Vec3, side: number) =>
      this.directions.some((it) => side * dot(it, axis) <= dot(it, w));
    return [-1, 1].every((side) => reaches(x, side) && reaches(y, side));
  }

  /** Draws it with the program and the textures in use. */
  draw(): void {
    const { gl } = this;
    gl.bindVertexArray(this.vertices);
    gl.drawElements(gl.TRIANGLES, this.indexCount, gl.UNSIGNED_SHORT, 0);
  }

  /** Draws its outermost cells: opaque where they touch one of these tiles, and fading from there. */
  drawSeams(beside: readonly number[]): void {
    const { gl, seams, opacities } = this;
    for (const [vertex, tiles] of seams.neighbours) {
      opacities[vertex] = Number(tiles.some((tile) => beside.includes(tile)));
    }
    gl.bindVertexArray(this.vertices);
    gl.bindBuffer(gl.ARRAY_BUFFER, this.opacityBuffer);
    gl.bufferSubData(gl.ARRAY_BUFFER, 0, opacities);
    gl.drawElements(gl.TRIANGLES, seams.indices.length, gl.UNSIGNED_SHORT, 2 * this.indexCount);
  }

  free(): void {
    for (const buffer of this.buffers) this.gl.deleteBuffer(buffer);
    this.gl.deleteVertexArray(this.vertices);
  }
}
