/** The programs that draw a patch of the sphere. */

/** Directions are worked out at vertices only: without a GPU, each step for a pixel is dear. */
const VERTEX = `#version 300 es
layout(location = 0) in vec3 direction;
layout(location = 1) in vec2 corner;
uniform mat3 camera;
uniform vec4 crop;
out vec2 place;
void main() {
  vec3 seen = direction * camera;
  gl_Position = vec4(seen.xy, seen.z - 0.2, seen.z);
  place = crop.xy + crop.zw * corner;
}`;

/** What a patch is drawn from: planes of luma and chroma, a frame of colours, or one tint. */
export type Paint = "planes" | "frame" | "tint";

const PAINTS: Record<Paint, string> = {
  planes: `uniform sampler2D plane0, plane1, plane2;
    uniform mat4 colours;
    void main() {
      colour = colours * vec4(
        texture(plane0, place).r, texture(plane1, place).r, texture(plane2, place).r, 1.0);
    }`,
  frame: `uniform sampler2D plane0;
    void main() { colour = texture(plane0, place); }`,
  tint: `uniform vec3 tint;
    void main() {
      vec2 pixelsFromEdge = min(place, 1.0 - place) / fwidth(place);
      float inward = min(pixelsFromEdge.x, pixelsFromEdge.y);
      float glow = 0.07 + 0.35 * exp(-inward / 18.0);
      colour = vec4(tint, mix(0.95, glow, smoothstep(1.0, 2.2, inward)));
    }`,
};

/** A linked program, and the places of its uniforms. */
export class Program {
  private readonly program: WebGLProgram;
  private readonly places = new Map<string, WebGLUniformLocation | null>();

  constructor(
    private readonly gl: WebGL2RenderingContext,
    paint: Paint,
  ) {
    this.program = gl.createProgram();
    const head = "#version 300 es\nprecision highp float;\nin vec2 place;\nout vec4 colour;\n";
    this.attach(gl.VERTEX_SHADER, VERTEX);
    this.attach(gl.FRAGMENT_SHADER, head + PAINTS[paint]);
    gl.linkProgram(this.program);
    this.use();
    for (const plane of [0, 1, 2]) gl.uniform1i(this.uniform(`plane${plane}`), plane);
  }

  use(): void {
    this.gl.useProgram(this.program);
  }

  uniform(name: string): WebGLUniformLocation | null {
    if (!this.places.has(name)) {
      this.places.set(name, this.gl.getUniformLocation(this.program, name));
    }
    return this.places.get(name) ?? null;
  }

  free(): void {
    this.gl.deleteProgram(this.program);
  }

  private attach(kind: GLenum, source: string): void {
    const shader = this.gl.createShader(kind);
    if (!shader) return;
    this.gl.shaderSource(shader, source);
    this.gl.compileShader(shader);
    this.gl.attachShader(this.program, shader);
    this.gl.deleteShader(shader);
  }
}

/** The matrix, column by column, that takes luma, blue and red chroma and 1 to a colour. */
export function colourMatrix({ matrix, fullRange }: VideoColorSpaceInit): number[] {
  const [red, blue] = matrix === "bt709" ? [0.2126, 0.0722] : [0.299, 0.114];
  const [black, luma, chroma] = fullRange ? [0, 1, 1] : [16 / 255, 255 / 219, 255 / 224];
  const [toRed, toBlue] = [2 * (1 - red) * chroma, 2 * (1 - blue) * chroma];
  const green = 1 - red - blue;
  const [blueToGreen, redToGreen] = [(-toBlue * blue) / green, (-toRed * red) / green];
  const offset = (gain: number) => -black * luma - (gain * 128) / 255;
  return [
    [luma, luma, luma, 0],
    [0, blueToGreen, toBlue, 0],
    [toRed, redToGreen, 0, 0],
    [offset(toRed), offset(blueToGreen + redToGreen), offset(toBlue), 1],
  ].flat();
}
