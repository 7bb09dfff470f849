/** One track's latest image, in WebGL. */

import type { Image } from "../decode/image";
import { colourMatrix, type Paint, type Program } from "./shaders";

/** One texture of colours, or three of planes. */
export class Textures {
  /** What they hold. */
  paint: Paint = "frame";
  /** The image's width and height in pixels. */
  size: readonly [number, number] = [1, 1];
  /** For planes, the matrix that makes colours of them. */
  private colours: number[] = [];
  private textures: WebGLTexture[] = [];
  /** Their size and kind. They are made anew only when it changes. */
  private shape = "";

  constructor(private readonly gl: WebGL2RenderingContext) {}

  upload(image: Image): void {
    const { gl } = this;
    if (!("planes" in image)) {
      this.size = [image.displayWidth, image.displayHeight];
      this.reshape("frame", 1, "");
      this.select(0);
      gl.texImage2D(gl.TEXTURE_2D, 0, gl.RGBA, gl.RGBA, gl.UNSIGNED_BYTE, image);
      return;
    }
    const fresh = this.reshape("planes", 3, JSON.stringify(image.planes));
    this.colours = colourMatrix(image.colours);
    for (const [index, { offset, width, height }] of image.planes.entries()) {
      const bytes = new Uint8Array(image.buffer, offset);
      if (index === 0) this.size = [width, height];
      this.select(index);
      if (fresh) gl.texStorage2D(gl.TEXTURE_2D, 1, gl.R8, width, height);
      gl.texSubImage2D(gl.TEXTURE_2D, 0, 0, 0, width, height, gl.RED, gl.UNSIGNED_BYTE, bytes);
    }
  }

  /** Has the program in use draw from them. */
  bind(program: Program): void {
    for (const index of this.textures.keys()) this.select(index);
    if (this.paint !== "planes") return;
    this.gl.uniformMatrix4fv(program.uniform("colours"), false, this.colours);
  }

  free(): void {
    for (const texture of this.textures) this.gl.deleteTexture(texture);
  }

  private select(index: number): void {
    this.gl.activeTexture(this.gl.TEXTURE0 + index);
    this.gl.bindTexture(this.gl.TEXTURE_2D, this.textures[index] ?? null);
  }

  /** Whether the textures had to be made anew. */
  private reshape(paint: Paint, count: number, size: string): boolean {
    const { gl } = this;
    if (paint + size === this.shape) return false;
    this.free();
    this.paint = paint;
    this.shape = paint + size;
    this.textures = Array.from({ length: count }, () => gl.createTexture());
    for (const index of this.textures.keys()) {
      this.select(index);
      gl.texParameteri(gl.TEXTURE_2D, gl.TEXTURE_MIN_FILTER, gl.LINEAR);
      gl.texParameteri(gl.TEXTURE_2D, gl.TEXTURE_WRAP_S, gl.CLAMP_TO_EDGE);
      gl.texParameteri(gl.TEXTURE_2D, gl.TEXTURE_WRAP_T, gl.CLAMP_TO_EDGE);
    }
    return true;
  }
}
