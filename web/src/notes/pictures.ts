/** A note's pictures, on their way to the API and back. */

import type { ScreenPoint } from "../room/markers";

/** The longer side of a picture that is sent. It is then well within the API's 3 MiB. */
const MAX_SIDE_PX = { snapshot: 3072, photo: 2560 };
const MAX_BYTES = 3 << 20;
const QUALITIES = [0.9, 0.7, 0.4];
/** The radius of the ring around a note's spot, as a share of the picture's longer side. */
const RING = 0.035;
/** A drawing is judged by a copy of so many pixels a side, and is light above this mean value. */
const SAMPLE = { sidePx: 64, light: 180 };

/** Draws a picture, at most so large. A canvas needs nothing of the site's content security policy. */
export async function canvasOf(picture: Blob, sidePx: number): Promise<HTMLCanvasElement> {
  const [image, canvas] = [await createImageBitmap(picture), document.createElement("canvas")];
  const scale = Math.min(1, sidePx / Math.max(image.width, image.height));
  [canvas.width, canvas.height] = [Math.ceil(image.width * scale), Math.ceil(image.height * scale)];
  canvas.getContext("2d")?.drawImage(image, 0, 0, canvas.width, canvas.height);
  image.close();
  return canvas;
}

/** A snapshot with a ring around the note's spot, as the API takes it. */
export async function encodeSnapshot(snapshot: Blob, [x, y]: ScreenPoint): Promise<string> {
  const canvas = await canvasOf(snapshot, MAX_SIDE_PX.snapshot);
  const [{ width, height }, pen] = [canvas, canvas.getContext("2d")];
  const radius = RING * Math.max(width, height);
  if (pen) {
    pen.arc((width * (1 + x)) / 2, (height * (1 - y)) / 2, radius, 0, 2 * Math.PI);
    for (const [strokeStyle, share] of [
      ["#000", 0.2],
      ["#fcd34d", 0.11],
    ] as const) {
      Object.assign(pen, { strokeStyle, lineWidth: share * radius }).stroke();
    }
  }
  return encode(canvas);
}

/** A photograph, to show and as the API takes it. Drawing it anew sets it upright, and leaves out where it was taken. */
export async function readPhoto(photo: Blob): Promise<{ canvas: HTMLCanvasElement; jpeg: string }> {
  const canvas = await canvasOf(photo, MAX_SIDE_PX.photo);
  const pen = canvas.getContext("2d");
  if (pen) {
    // A JPEG makes black of what is transparent. Grey shows a light drawing with its dark parts.
    pen.fillStyle = isLight(canvas) ? "#777" : "#fff";
    pen.globalCompositeOperation = "destination-over";
    pen.fillRect(0, 0, canvas.width, canvas.height);
  }
  return { canvas, jpeg: encode(canvas) };
}

/** Whether what is opaque in a picture would be hard to see on white. */
function isLight(picture: HTMLCanvasElement): boolean {
  const [{ sidePx }, pen] = [SAMPLE, document.createElement("canvas").getContext("2d")];
  if (!pen) return false;
  pen.imageSmoothingQuality = "high";
  pen.drawImage(picture, 0, 0, sidePx, sidePx);
  const { data } = pen.getImageData(0, 0, sidePx, sidePx);
  let excess = 0;
  for (let at = 0; at < data.length; at += 4) {
    const [red = 0, green = 0, blue = 0, alpha = 0] = data.subarray(at, at + 4);
    excess += alpha * ((red + green + blue) / 3 - SAMPLE.light);
  }
  return excess > 0;
}

function encode(canvas: HTMLCanvasElement): string {
  for (const quality of QUALITIES) {
    const [, base64 = ""] = canvas.toDataURL("image/jpeg", quality).split(",");
    if (base64.length * 0.75 <= MAX_BYTES) return base64;
  }
  throw new Error("the picture is too large");
}
