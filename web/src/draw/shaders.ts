/** The programs that draw a patch of the sphere. */

/** Directions are worked out at vertices only: without a GPU, each step for a pixel is dear. */
const VERTEX = `#version 300 es
layout(location = 0) in vec3 direction;
layout(location = 1) in vec2 corner;
layout(location = 2) in float seam;
uniform mat3 camera;
uniform vec4 crop;
out vec2 place;
out float opacity;
void main() {
  vec3 seen = direction * camera;
  gl_Position = vec4(seen.xy, seen.z - 0.2, seen.z);
  place = crop.xy + crop.zw * corner;
  opacity = seam;
}`;

/** What a patch is drawn from: planes of luma and chroma, or a frame of colours. */
export type Paint = "planes" | "frame";

const PAINTS: Record<Paint, string> = {
  planes: `uniform sampler2D plane0, plane1, plane2;
    uniform mat4 colours;
    vec4 paint(vec2 at) {
      return colours * vec4(texture(plane0, at).r, texture(plane1, at).r, texture(plane2, at).r, 1.0);
    }`,
  frame: `uniform sampler2D plane0;
    vec4 paint(vec2 at) { return texture(plane0, at); }`,
};

/**
 * How a patch is drawn: opaque; along its seams, fading inward; the same but blurred, by the mean
 * of four samples that lie `blur` away; or as an outline of one tint.
 */
export type Pass = "opaque" | "seam" | "blurredSeam" | "outline";

const PASSES: Record<Pass, string> = {
  opaque: "void main() { colour = paint(place); }",
  seam: "void main() { colour = vec4(paint(place).rgb, opacity); }",
  blurredSeam: `uniform vec2 blur;
    void main() {
      vec2 turned = vec2(blur.x, -blur.y);
      vec4 sum = paint(place + blur) + paint(place - blur) + paint(place + turned) + paint(place - turned);
      colour = vec4(sum.rgb / 4.0, opacity);
    }`,
  outline: `uniform vec3 tint;
    void main() {
      vec2 pixelsFromEdge = min(place, 1.0 - place) / fwidth(place);
      float inward = min(pixelsFromEdge.x, pixelsFromEdge.y);
      float glow = 0.07 + 0.35 * exp(-inward / 18.0);
      colour = vec4(tint, mix(0.95, glow, smoothstep(1.0, 2.2, inward)));
    }`,
};

const HEAD = `#version 300 es
precision highp float;
in vec2 place;
in float opacity;
out vec4 colour;
`;

/** A linked program, and the places of its uniforms. */
export class Program {
  private readonly program: WebGLProgram;
  private readonly places = new Map<string, WebGLUniformLocation | null>();

  constructor(
    private readonly gl: WebGL2RenderingContext,
    paint: Paint,
    pass: Pass,
  ) {
    this.program = gl.createProgram();
    this.attach(gl.VERTEX_SHADER, VERTEX);
    this.attach(gl.FRAGMENT_SHADER, HEAD + PAINTS[paint] + PASSES[pass]);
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
