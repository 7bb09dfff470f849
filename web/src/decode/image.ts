/** A decoded frame of one track, in the form that is cheapest to hand to WebGL. */

/** One plane of samples, a byte each. */
export interface Plane {
  readonly offset: number;
  readonly width: number;
  readonly height: number;
}

/** A frame that was decoded in software: its luma and its two chroma planes. */
export interface Planes {
  readonly buffer: ArrayBuffer;
  readonly planes: readonly Plane[];
  readonly colours: VideoColorSpaceInit;
}

/** Whoever has one must {@link release} it. */
export type Image = Planes | VideoFrame;

/**
 * Takes over a frame. One that is in main memory has its planes copied for a shader to convert,
 * because without a GPU the browser's own conversion takes ten times as long.
 */
export async function imageOf(frame: VideoFrame): Promise<Image> {
  if (frame.format !== "I420" || !frame.visibleRect) return frame;
  try {
    const { width, height } = frame.visibleRect;
    const buffer = new ArrayBuffer(frame.allocationSize());
    const planes = (await frame.copyTo(buffer)).map(({ offset }, index) => ({
      offset,
      width: index ? Math.ceil(width / 2) : width,
      height: index ? Math.ceil(height / 2) : height,
    }));
    return { buffer, planes, colours: frame.colorSpace.toJSON() };
  } finally {
    frame.close();
  }
}

export function pixelsOf(image: Image): number {
  if (!("planes" in image)) return image.displayWidth * image.displayHeight;
  const [{ width = 0, height = 0 } = {}] = image.planes;
  return width * height;
}

/** What moves to another thread with an image. */
export const transferable = (image: Image) => ("planes" in image ? image.buffer : image);

/** Gives an image back. A decoder stalls when a few of its frames are held. */
export function release(image: Image | undefined): void {
  if (image && "close" in image) image.close();
}
