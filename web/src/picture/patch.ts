/** A patch of the sphere in WebGL: its triangles, and the textures of its latest image. */

import type { Image } from "./image";
import type { Mesh } from "./mesh";
import { colourMatrix, type Paint } from "./shaders";

const VERTEX_BYTES = 5 * 4;

/** The base, or one tile. */
export class Patch {
  /** What its textures hold. */
  paint: Paint = "frame";
  /** For planes, the matrix that makes colours of them. */
  colours: number[] = [];
  private readonly vertices: WebGLVertexArrayObject;
  private readonly buffers: WebGLBuffer[];
  private readonly indexCount: number;
  private textures: WebGLTexture[] = [];
  /** The size and kind of the textures, which are made anew only when it changes. */
  private shape = "";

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
  }

  upload(image: Image): void {
    const { gl } = this;
    if (!("planes" in image)) {
      this.reshape("frame", 1, 0, 0);
      this.bind(0);
      gl.texImage2D(gl.TEXTURE_2D, 0, gl.RGBA, gl.RGBA, gl.UNSIGNED_BYTE, image);
      return;
    }
    const [luma] = image.planes;
    const fresh = this.reshape("planes", 3, luma?.width ?? 0, luma?.height ?? 0);
    this.colours = colourMatrix(image.colours);
    for (const [index, { width, height, bytes }] of image.planes.entries()) {
      this.bind(index);
      if (fresh) gl.texStorage2D(gl.TEXTURE_2D, 1, gl.R8, width, height);
      gl.texSubImage2D(gl.TEXTURE_2D, 0, 0, 0, width, height, gl.RED, gl.UNSIGNED_BYTE, bytes);
    }
  }

  /** Draws it with the program in use. */
  draw(): void {
    const { gl } = this;
    for (const index of this.textures.keys()) this.bind(index);
    gl.bindVertexArray(this.vertices);
    gl.drawElements(gl.TRIANGLES, this.indexCount, gl.UNSIGNED_SHORT, 0);
  }

  free(): void {
    for (const texture of this.textures) this.gl.deleteTexture(texture);
    for (const buffer of this.buffers) this.gl.deleteBuffer(buffer);
    this.gl.deleteVertexArray(this.vertices);
  }

  private bind(index: number): void {
    this.gl.activeTexture(this.gl.TEXTURE0 + index);
    this.gl.bindTexture(this.gl.TEXTURE_2D, this.textures[index] ?? null);
  }

  /** Whether the textures had to be made anew. */
  private reshape(paint: Paint, count: number, width: number, height: number): boolean {
    const [{ gl }, shape] = [this, `${paint} ${width} ${height}`];
    if (shape === this.shape) return false;
    for (const texture of this.textures) gl.deleteTexture(texture);
    this.paint = paint;
    this.shape = shape;
    this.textures = Array.from({ length: count }, () => gl.createTexture());
    for (const index of this.textures.keys()) {
      this.bind(index);
      gl.texParameteri(gl.TEXTURE_2D, gl.TEXTURE_MIN_FILTER, gl.LINEAR);
      gl.texParameteri(gl.TEXTURE_2D, gl.TEXTURE_WRAP_S, gl.CLAMP_TO_EDGE);
      gl.texParameteri(gl.TEXTURE_2D, gl.TEXTURE_WRAP_T, gl.CLAMP_TO_EDGE);
    }
    return true;
  }
}
