/** Sends a camera's tracks by WHIP (RFC 9725), on one connection after another. */

import { sentence } from "../owner/api";

/** A sphere needs about this many bits for each pixel of each picture to look as the camera made it. */
const BITS_A_PIXEL = 0.12;
const FPS = 30;
/** Chromium would begin at 300 kbit/s, and take many seconds to become sharp. */
const START_KBPS = 2000;
/** How long the server may take to answer, and the connection to be made. */
const TIMEOUT_MS = 8000;
/** The server reports on each packet, so a connection that brings nothing for this long is replaced. */
const SILENCE_MS = 2500;
const LOOK_MS = 250;
/**
 * How long the server may take to say why a connection has ended, beyond twice the time of its first answer.
 * That request has had the same round trips, but for a preflight that the browser may have remembered.
 */
const GOODBYE_MS = 1000;
/** The pauses before each further try in a row. The last is repeated. */
const PAUSES_MS = [0, 500, 1000, 2000];
/** A connection that has lasted this long was a success, so the next try is the first. */
const STEADY_MS = 5000;

/** Where a stream goes. Each connection asks anew, since the key may have been replaced. */
export type Target = () => { readonly url: string; readonly key: string };

/** How a broadcast stands. */
export type Standing =
  | { readonly state: "connecting" }
  | { readonly state: "sending"; readonly connection: RTCPeerConnection }
  | { readonly state: "reconnecting"; readonly why: string; readonly isUnanswered: boolean };

/** Trying again would not help. */
export class Refused extends Error {}

class Unanswered extends Error {}

/** Sends until `signal` aborts. It rejects with a {@link Refused} if it must not go on. */
export async function broadcast(
  stream: MediaStream,
  target: Target,
  show: (standing: Standing) => void,
  signal: AbortSignal,
): Promise<void> {
  show({ state: "connecting" });
  for (let failures = 0; !signal.aborted; failures++) {
    const beganMs = performance.now();
    const error = await sendOnce(stream, target(), show, signal).catch((error: Error) => error);
    if (signal.aborted) return;
    if (error instanceof Refused) throw error;
    if (performance.now() - beganMs > STEADY_MS) failures = 0;
    show({ state: "reconnecting", why: error.message, isUnanswered: error instanceof Unanswered });
    await sleep(PAUSES_MS[Math.min(failures, PAUSES_MS.length - 1)]);
  }
}

/** Runs one connection, and rejects with what has ended it. */
async function sendOnce(
  stream: MediaStream,
  { url, key }: ReturnType<Target>,
  show: (standing: Standing) => void,
  signal: AbortSignal,
): Promise<never> {
  // The server has an address of its own, and learns ours from our packets. So no STUN is needed.
  const connection = new RTCPeerConnection({ bundlePolicy: "max-bundle" });
  const headers = { Authorization: `Bearer ${key}` };
  try {
    const sender = await addTracks(connection, stream);
    await connection.setLocalDescription();
    const askedMs = performance.now();
    const response = await request(url, TIMEOUT_MS, {
      method: "POST",
      headers: { ...headers, "Content-Type": "application/sdp" },
      body: connection.localDescription?.sdp,
    });
    const text = await response.text();
    const goodbyeMs = GOODBYE_MS + 2 * (performance.now() - askedMs);
    if (!response.ok) throw new (response.status < 500 ? Refused : Error)(sentence(text.trim()));
    await connection.setRemoteDescription({
      type: "answer",
      sdp: withShortSound(withStartBitrate(text)),
    });
    void adaptOnceStarted(connection, sender);
    const onConnected = () => show({ state: "sending", connection });
    const ownReason = await untilLost(connection, sender, onConnected, signal);
    connection.close();

    const session = new URL(response.headers.get("Location") ?? "", url);
    const goodbye = request(session, goodbyeMs, { method: "DELETE", headers, keepalive: true });
    const ending = await goodbye.then((it) => it.json()).catch(() => undefined);
    if (ending?.replaced) throw new Refused("Another camera has taken over the call.");
    throw new Error(
      ownReason ?? sentence(ending?.reason ?? "the server has closed the connection"),
    );
  } finally {
    connection.close();
  }
}

/** Returns the sender of the pictures. */
async function addTracks(connection: RTCPeerConnection, stream: MediaStream) {
  const options = { direction: "sendonly" as const, streams: [stream] };
  const [track] = stream.getVideoTracks() as [MediaStreamTrack];
  const { width = 0, height = 0 } = track.getSettings();
  const maxBitrate = Math.round(width * height * FPS * BITS_A_PIXEL);
  const sendEncodings = [{ maxBitrate, maxFramerate: FPS }];
  const { sender } = connection.addTransceiver(track, { ...options, sendEncodings });
  for (const sound of stream.getAudioTracks()) connection.addTransceiver(sound, options);
  await prefer(sender, "maintain-resolution");
  return sender;
}

/**
 * A take is as wide as its first picture, and only a wider one needs a new take. So the browser may
 * lower the size once it has sent one picture at the full size.
 */
async function adaptOnceStarted(connection: RTCPeerConnection, sender: RTCRtpSender) {
  while (connection.connectionState !== "closed") {
    const reports = [...(await sender.getStats()).values()];
    if (reports.some((it) => it.framesSent > 0)) return prefer(sender, "balanced");
    await sleep(LOOK_MS);
  }
}

/** A browser that does not know of preferences adapts in its own way. */
function prefer(sender: RTCRtpSender, degradationPreference: RTCDegradationPreference) {
  return sender.setParameters({ ...sender.getParameters(), degradationPreference }).catch(() => {});
}

/** A picture waits for its sound, so packets of half the usual length save it 10 ms. */
const withShortSound = (answer: string) =>
  answer.replace(/^a=rtpmap:\d+ opus.*\r\n/m, "$&a=ptime:10\r\n");

const withStartBitrate = (answer: string) =>
  answer.replace(
    /^a=rtpmap:(\d+) (?:H264|VP8)\/.*\r\n(?:(?:a=rtcp-fb:.*\r\n)*a=fmtp:\1 )?/gm,
    (lines, type) =>
      lines.endsWith(" ")
        ? `${lines}x-google-start-bitrate=${START_KBPS};`
        : `${lines}a=fmtp:${type} x-google-start-bitrate=${START_KBPS}\r\n`,
  );

/** Waits until a connection is of no more use. Returns why, unless the server has closed it. */
function untilLost(
  connection: RTCPeerConnection,
  { transport }: RTCRtpSender,
  onConnected: () => void,
  signal: AbortSignal,
): Promise<string | undefined> {
  return new Promise((resolve) => {
    const blocked = "The picture does not reach the server. A firewall may block UDP.";
    const timer = setTimeout(resolve, TIMEOUT_MS, blocked);
    connection.onconnectionstatechange = () => {
      if (connection.connectionState !== "connected") return;
      connection.onconnectionstatechange = null;
      clearTimeout(timer);
      onConnected();
      void untilSilent(connection).then(() => resolve("The connection was lost."));
    };
    transport?.addEventListener("statechange", () => {
      if (transport.state === "closed") resolve(undefined);
    });
    signal.addEventListener("abort", () => resolve(undefined));
    if (signal.aborted) resolve(undefined);
  });
}

/** The browser itself takes twice as long to call a connection interrupted, but sees a loss of one way too. */
async function untilSilent(connection: RTCPeerConnection): Promise<void> {
  let last = { bytes: 0, atMs: performance.now() };
  while (connection.connectionState === "connected" && performance.now() - last.atMs < SILENCE_MS) {
    await sleep(LOOK_MS);
    const reports = [...(await connection.getStats().catch(() => new Map())).values()];
    const paths = reports.filter((it) => it.type === "candidate-pair");
    const bytes = paths.reduce((sum, it) => sum + it.bytesReceived, 0);
    if (bytes !== last.bytes) last = { bytes, atMs: performance.now() };
  }
}

async function request(url: string | URL, waitMs: number, options: RequestInit): Promise<Response> {
  return fetch(url, { ...options, signal: AbortSignal.timeout(Math.ceil(waitMs)) }).catch(() => {
    throw new Unanswered("The server does not answer.");
  });
}

const sleep = (ms?: number) => new Promise((resolve) => setTimeout(resolve, ms));
