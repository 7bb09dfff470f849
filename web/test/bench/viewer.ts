/**
 * Plays one viewer of `panorelay bench --viewer` in a real browser: see docs/guide/browser.md.
 * No debugger is attached, since one would be told of every WebSocket frame.
 */

import { once } from "node:events";
import { readFileSync } from "node:fs";
import { readFile } from "node:fs/promises";
import { createServer, type IncomingMessage } from "node:http";
import type { AddressInfo } from "node:net";
import { networkInterfaces } from "node:os";
import { basename } from "node:path";
import { createInterface } from "node:readline";
import { text } from "node:stream/consumers";
import { parseArgs } from "node:util";
import type { Transport } from "../../src";
import { openBrowser } from "./browsers";
import {
  type Assignment,
  play,
  prependToWorkers,
  type Settings,
  spyOnMedia,
  stubDrawing,
} from "./page";

const { values: options } = parseArgs({
  options: {
    browser: { type: "string", default: "chromium" },
    transport: { type: "string" },
    pixels: { type: "string", default: "1920" },
    levels: { type: "string" },
    cores: { type: "string" },
    composed: { type: "boolean", default: false },
    player: { type: "string", default: new URL("../../dist", import.meta.url).pathname },
  },
});

/** What confines a viewer's browser to cores of its own, counted from the last of this process's. */
function confinement(viewer: number): string[] {
  if (!options.cores) return [];
  const [, mask = ""] =
    readFileSync("/proc/self/status", "utf8").match(/Cpus_allowed:\s*(\S+)/) ?? [];
  const bits = [...BigInt(`0x${mask.replaceAll(",", "")}`).toString(2)];
  const allowed = bits.flatMap((bit, index) => (bit === "1" ? [bits.length - 1 - index] : []));
  const count = Number(options.cores);
  const own = allowed.slice(viewer * count, (viewer + 1) * count);
  if (own.length !== count) throw new Error(`there are too few cores for viewer ${viewer}`);
  return ["taskset", "-c", own.join()];
}

function pageOf(part: Assignment): string {
  const settings: Settings = {
    transport: options.transport as Transport | undefined,
    pixels: Number(options.pixels),
    levels: options.levels ? Number(options.levels) : undefined,
    composed: options.composed,
  };
  return `<!doctype html><body><script type="module">
    import { Viewer } from "/panorelay.js";
    (${stubDrawing})();
    (${prependToWorkers})(${JSON.stringify(`(${spyOnMedia})();`)});
    const seen = await (${play})(Viewer, ${JSON.stringify(part)}, ${JSON.stringify(settings)});
    await fetch("/seen", { method: "POST", body: JSON.stringify(seen) });
  </script>`;
}

async function answer(request: IncomingMessage): Promise<string | Buffer> {
  switch (request.url) {
    case "/":
      return pageOf(part);
    case "/start":
      console.log("ready");
      return (await lines.next()).value;
    case "/seen": {
      const seen = await text(request);
      const { status } = JSON.parse(seen);
      if (["codec", "unsupported"].includes(status)) {
        console.error(
          `${options.browser} cannot play the call (${status}). Firefox needs ffmpeg for H.264.`,
        );
        input.close();
      } else console.log(seen);
      return "";
    }
    default:
      return readFile(`${options.player}/${basename(request.url ?? "")}`).catch(() => "");
  }
}

/** Far longer than browsers take to start, and to hand in what they have seen. */
const PATIENCE_MS = 180_000;

// Vite would end the process with its input, before the browser has been closed.
process.stdin.removeAllListeners("end");
const input = createInterface(process.stdin);
const [lines, ended] = [input[Symbol.asyncIterator](), once(input, "close")];
const part: Assignment = JSON.parse((await lines.next()).value);
const server = createServer(async (request, response) => {
  response.setHeader("content-type", request.url === "/" ? "text/html" : "text/javascript");
  response.end(await answer(request));
}).listen(0, "0.0.0.0");
await once(server, "listening");
// Behind the link, 127.0.0.1 is the relays' address.
const own = Object.values(networkInterfaces())
  .flat()
  .find((it) => it?.family === "IPv4");
const url = `http://${own?.address}:${(server.address() as AddressInfo).port}/`;
const browser = await openBrowser(options.browser, url, confinement(part.viewer));
process.on("SIGINT", () => input.close());
setTimeout(() => input.close(), part.leave / 1000 + PATIENCE_MS);
await Promise.race([ended, browser.exited]);
await browser.close();
process.exit();
