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

/** More buffers than a few pictures of a wide view hold. */
const MAX_SPARE_BUFFERS = 64;

/**
 * Buffers that are free for the next images, the oldest first. Fresh ones would cost a page fault for
 * every 4 kB, and keep the garbage collectors of two threads busy.
 */
const spareBuffers: ArrayBuffer[] = [];

/** Keeps the buffer of an image that has been drawn, for another image of its size. */
export function recycle(buffer: ArrayBuffer): void {
  if (spareBuffers.push(buffer) > MAX_SPARE_BUFFERS) spareBuffers.shift();
}

function allocate(bytes: number): ArrayBuffer {
  const index = spareBuffers.findLastIndex((buffer) => buffer.byteLength === bytes);
  const [spare] = index < 0 ? [] : spareBuffers.splice(index, 1);
  return spare ?? new ArrayBuffer(bytes);
}

/**
 * Takes over a frame. One that is in main memory has its planes copied for a shader to convert,
 * because without a GPU the browser's own conversion takes ten times as long.
 */
export async function imageOf(frame: VideoFrame): Promise<Image> {
  if (frame.format !== "I420" || !frame.visibleRect) return frame;
  try {
    const { width, height } = frame.visibleRect;
    const buffer = allocate(frame.allocationSize());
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

/** What moves to another thread with an image. */
export const transferable = (image: Image) => ("planes" in image ? image.buffer : image);

/** Gives an image back. A decoder stalls when a few of its frames are held. */
export function release(image: Image | undefined): void {
  if (image && "close" in image) image.close();
}
