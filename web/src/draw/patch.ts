/** One tile's patch of the sphere, in WebGL. */

import { type Axes, dot, type Fov, radians, type Vec3 } from "../sphere";
import type { Mesh } from "./mesh";

const VERTEX_FLOATS = 5;
const VERTEX_BYTES = VERTEX_FLOATS * 4;

/** A mesh that can be drawn. */
export class Patch {
  private readonly vertices: WebGLVertexArrayObject;
  private readonly buffers: WebGLBuffer[];
  private readonly indexCount: number;
  private readonly directions: Vec3[] = [];

  constructor(
    private readonly gl: WebGL2RenderingContext,
    { vertices, indices }: Mesh,
  ) {
    const fill = (target: GLenum, data: ArrayBufferView) => {
      const buffer = gl.createBuffer();
      gl.bindBuffer(target, buffer);
      gl.bufferData(target, data, gl.STATIC_DRAW);
      return buffer;
    };
    this.vertices = gl.createVertexArray();
    gl.bindVertexArray(this.vertices);
    this.buffers = [fill(gl.ARRAY_BUFFER, vertices), fill(gl.ELEMENT_ARRAY_BUFFER, indices)];
    this.indexCount = indices.length;
    gl.enableVertexAttribArray(0);
    gl.vertexAttribPointer(0, 3, gl.FLOAT, false, VERTEX_BYTES, 0);
    gl.enableVertexAttribArray(1);
    gl.vertexAttribPointer(1, 2, gl.FLOAT, false, VERTEX_BYTES, 3 * 4);
    for (let at = 0; at < vertices.length; at += VERTEX_FLOATS) {
      const [x = 0, y = 0, z = 0] = vertices.subarray(at, at + 3);
      this.directions.push([x, y, z]);
    }
  }

  /** False only if all of it lies beyond one edge of a screen. */
  mayShow([right, up, forward]: Axes, [widthDeg, heightDeg]: Fov): boolean {
    const reaches = (axis: Vec3, fovDeg: number, side: number) => {
      const slope = Math.tan(radians(fovDeg / 2));
      return this.directions.some((it) => side * dot(it, axis) <= slope * dot(it, forward));
    };
    return [-1, 1].every((side) => reaches(right, widthDeg, side) && reaches(up, heightDeg, side));
  }

  /** Draws it with the program and the textures in use. */
  draw(): void {
    const { gl } = this;
    gl.bindVertexArray(this.vertices);
    gl.drawElements(gl.TRIANGLES, this.indexCount, gl.UNSIGNED_SHORT, 0);
  }

  free(): void {
    for (const buffer of this.buffers) this.gl.deleteBuffer(buffer);
    this.gl.deleteVertexArray(this.vertices);
  }
}
