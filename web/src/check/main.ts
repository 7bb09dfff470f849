/** The page `/check.html`, which says in a few seconds what the device in hand can play. */

import { type Clip, checkChains, fetchClip } from "./clip";
import { countDecoders, countKeptBack, MAX_DECODERS, measurePixelRate } from "./measure";

const CODECS = { "H.264": "avc1", AV1: "av01" };
const KINDS = { hardware: "prefer-hardware", software: "prefer-software" } as const;

const [report, button] = [document.querySelector("pre"), document.querySelector("button")];
const say = (line: string) => report?.append(`${line}\n`);
const yesOrNo = (has: boolean) => (has ? "yes" : "no");

function describeGraphics(): string {
  const gl = document.createElement("canvas").getContext("webgl2");
  const names = gl?.getExtension("WEBGL_debug_renderer_info");
  return gl ? gl.getParameter(names?.UNMASKED_RENDERER_WEBGL ?? gl.RENDERER) : "no";
}

async function describeDecoder(clip: Clip, config: VideoDecoderConfig): Promise<string[]> {
  if (!(await VideoDecoder.isConfigSupported(config)).supported) return ["none"];
  const verdict = await checkChains(clip, config);
  const decoders = await countDecoders(clip, config);
  if (decoders === 0) return ["offered, but it does not work"];
  return [
    `a chain: ${verdict}`,
    `decoders at once: ${decoders}${decoders === MAX_DECODERS ? " or more" : ""}`,
    `frames kept back: ${await countKeptBack(clip, config)}`,
    `speed: ${Math.round((await measurePixelRate(clip, config, decoders)) / 1e6)} Mpx/s`,
  ];
}

async function check(): Promise<void> {
  say(navigator.userAgent);
  say(
    `Screen: ${screen.width}x${screen.height} at ${devicePixelRatio}; ${navigator.hardwareConcurrency} cores`,
  );
  say(`WebGL2: ${describeGraphics()}`);
  say(`Secure page: ${yesOrNo(isSecureContext)}`);
  for (const name of ["WebAssembly", "WebTransport", "AudioDecoder", "VideoDecoder"]) {
    say(`${name}: ${yesOrNo(name in window)}`);
  }
  if (!("VideoDecoder" in window)) return;
  for (const [name, prefix] of Object.entries(CODECS)) {
    const clip = await fetchClip(location.href, prefix);
    if (!clip) say(`\n${name}: this relay has no clip`);
    if (!clip) continue;
    for (const [kind, hardwareAcceleration] of Object.entries(KINDS)) {
      const config = { codec: clip.codec, optimizeForLatency: true, hardwareAcceleration };
      const lines = await describeDecoder(clip, config).catch((error) => [String(error)]);
      say([`\n${name} in ${kind}`, ...lines].join("\n  "));
    }
  }
}

await check().catch((error) => say(`The check stopped: ${error}`));
if (button) {
  button.textContent = "Copy the result";
  button.disabled = false;
  button.onclick = async () => {
    if (report) getSelection()?.selectAllChildren(report);
    await navigator.clipboard.writeText(report?.textContent ?? "");
    button.textContent = "Copied";
  };
}
