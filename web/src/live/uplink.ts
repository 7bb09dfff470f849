/** What a connection sends, and what the browser has found its uplink to carry. */

/** A smaller share of lost packets is repaired unnoticed. */
const NOTABLE_LOSS = 0.02;

const mbps = (bps: number) => `${(bps / 1e6).toFixed(1)} Mbit/s`;

/** Returns what describes the time since it was last called. */
export function watchUplink(connection: RTCPeerConnection): () => Promise<string> {
  let last = { bytes: 0, atMs: performance.now() };
  return async () => {
    const reports = [...(await connection.getStats()).values()];
    const of = (type: string) => reports.filter((it) => it.type === type);
    const [picture] = of("outbound-rtp").filter((it) => it.kind === "video");
    const bytes = of("outbound-rtp").reduce((sum, it) => sum + it.bytesSent, 0);
    const sentBps = (8000 * (bytes - last.bytes)) / (performance.now() - last.atMs);
    last = { bytes, atMs: performance.now() };
    if (!picture?.frameWidth) return "";

    const size = `${picture.frameWidth}×${picture.frameHeight}`;
    const fps = Math.round(picture.framesPerSecond ?? 0);
    const sentences = [`Sending ${size} at ${fps} frames/s, in ${mbps(sentBps)}.`];
    // The browser does not probe far beyond what it would send, so a good uplink carries more.
    const carriedBps = reports.find((it) => it.availableOutgoingBitrate)?.availableOutgoingBitrate;
    const limit = picture.qualityLimitationReason;
    if (carriedBps && limit === "bandwidth") {
      sentences.push(`The uplink carries about ${mbps(carriedBps)}, which lowers the picture.`);
    } else if (carriedBps) {
      sentences.push(`The uplink carries ${mbps(carriedBps)} or more.`);
    }
    if (limit === "cpu") sentences.push("This device is too slow for the full picture.");
    const lost = of("remote-inbound-rtp").find((it) => it.kind === "video")?.fractionLost;
    if (lost > NOTABLE_LOSS) sentences.push(`${Math.round(100 * lost)}% of packets are lost.`);
    return sentences.join(" ");
  };
}
