// Opens a link in Chromium, with a microphone that says talk.py's words. Each line of its input is run in the page, and answered.
import { createRequire } from "node:module";
import { createInterface } from "node:readline";
const { chromium } = createRequire(`${process.env.PROJECT}/web/package.json`)("playwright-core");
const args = ["--enable-unsafe-swiftshader", "--autoplay-policy=no-user-gesture-required", "--disable-background-networking", "--disable-component-update", "--disable-sync", "--no-first-run", "--no-proxy-server"];
const page = await (await chromium.launch({ executablePath: "/usr/bin/chromium", args })).newPage({ viewport: { width: 320, height: 240 } });
await page.addInitScript(() => {
  Object.defineProperty(globalThis, "viewer", { get: () => document.querySelector("panorelay-viewer")?.viewer });
  navigator.mediaDevices.getUserMedia = async () => {
    const context = (globalThis.microphone = new AudioContext());
    const [tone, output] = [new OscillatorNode(context), context.createMediaStreamDestination()];
    for (let k = 0; k < 400; k++) tone.frequency.setValueAtTime(600 + 16 * k, 0.2 * k);
    tone.connect(new GainNode(context, { gain: 0.3 })).connect(output);
    tone.start();
    return output.stream;
  };
});
await page.goto(process.argv[2]);
await page.waitForFunction(() => viewer);
for await (const line of createInterface(process.stdin)) console.log(JSON.stringify((await page.evaluate(line).catch((it) => `failed: ${it.message}`)) ?? null));
