/** The cameras and microphones of this device. */

/** What the makers of 360° cameras call them. */
const SPHERICAL = /360|theta|pilot|qoocam|kandao/i;
/** How far from 2:1 the server lets a picture be. */
const SHAPE_TOLERANCE = 0.01;
/** The widest picture that every browser can encode. */
const WIDEST = 3840;

export const devicesOf = async (kind: MediaDeviceKind) =>
  (await navigator.mediaDevices.enumerateDevices()).filter((it) => it.kind === kind && it.deviceId);

/** The camera that is likeliest to be a 360° one. */
export const likeliest = (cameras: MediaDeviceInfo[]) =>
  cameras.find((it) => SPHERICAL.test(it.label));

/** Opens a camera, or else the default one, at the size of its own that is nearest to a large sphere. */
export async function openCamera(id?: string, maxWidth?: number | null): Promise<MediaStreamTrack> {
  const width = Math.min(maxWidth ?? WIDEST, WIDEST);
  // If the browser might resize, it would crop a flat picture to the proportions of a sphere.
  const shape = { width, height: width / 2, aspectRatio: 2, frameRate: 30, resizeMode: "none" };
  return open({ video: { ...shape, deviceId: id ? { exact: id } : undefined } });
}

/** Opens a microphone for the sound of a place. Only the viewers' own voices are taken out of that. */
export function openMicrophone(id?: string): Promise<MediaStreamTrack> {
  const deviceId = id ? { exact: id } : undefined;
  return open({ audio: { deviceId, echoCancellation: true, noiseSuppression: false } });
}

async function open(wish: MediaStreamConstraints): Promise<MediaStreamTrack> {
  return (await navigator.mediaDevices.getUserMedia(wish)).getTracks()[0] as MediaStreamTrack;
}

/**
 * Whether the browser shows a camera by the matrix of BT.601, as it does one that states none. Its H.264 may
 * not say so.
 */
export function isBt601(preview: HTMLVideoElement): boolean {
  try {
    const frame = new VideoFrame(preview);
    const { matrix } = frame.colorSpace;
    frame.close();
    return matrix === null || matrix === "smpte170m" || matrix === "bt470bg";
  } catch {
    return false;
  }
}

/** Why a device does not open, as a sentence for the user. */
export function explainFailure({ name }: Error, device: string): string {
  if (name === "NotAllowedError") {
    return `The browser has not allowed the ${device}. Allow it beside the address bar, and try again.`;
  }
  if (name === "NotFoundError" || name === "OverconstrainedError") {
    return `The ${device} is not connected. Plug it in, and set it to its webcam or live mode.`;
  }
  return `The ${device} does not start. Another app may be using it.`;
}

/** Why a picture of this size is no whole sphere, unless it may be one. */
export function explainShape(width: number, height: number): string | undefined {
  if (Math.abs(width / height / 2 - 1) <= SHAPE_TOLERANCE) return undefined;
  return `This picture is ${width}×${height}, and a whole sphere is twice as wide as it is high. So it is flat or unstitched, and viewers could not look around in it. Choose a 360° camera, and set it to stitched (equirectangular) output.`;
}
