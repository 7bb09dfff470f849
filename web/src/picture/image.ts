/** A decoded frame of one track, in the form that is cheapest to hand to WebGL. */

/** One plane of samples, a byte each. */
export interface Plane {
  readonly width: number;
  readonly height: number;
  readonly bytes: Uint8Array;
}

/** A frame that was decoded in software: its luma and its two chroma planes. */
export interface Planes {
  readonly planes: readonly Plane[];
  readonly colours: VideoColorSpaceInit;
}

/** Valid until its decoder is next asked for a frame. */
export type Image = Planes | VideoFrame;

/** Turns one decoder's frames into images, and holds the latest. */
export class Easel {
  private buffer = new Uint8Array();
  private held: VideoFrame | undefined;

  /**
   * Takes over a frame. One that is in main memory has its planes copied for a shader to convert,
   * because without a GPU the browser's own conversion takes ten times as long.
   */
  async take(frame: VideoFrame): Promise<Image> {
    this.clear();
    if (frame.format !== "I420" || !frame.visibleRect) {
      this.held = frame;
      return frame;
    }
    try {
      const { width, height } = frame.visibleRect;
      const size = frame.allocationSize();
      if (this.buffer.length < size) this.buffer = new Uint8Array(size);
      const { buffer } = this;
      const planes = (await frame.copyTo(buffer)).map(({ offset }, index) => ({
        width: index ? Math.ceil(width / 2) : width,
        height: index ? Math.ceil(height / 2) : height,
        bytes: buffer.subarray(offset),
      }));
      return { planes, colours: frame.colorSpace.toJSON() };
    } finally {
      frame.close();
    }
  }

  /** Gives the latest frame back: a decoder stalls when a few of its frames are held. */
  clear(): void {
    this.held?.close();
    this.held = undefined;
  }
}
