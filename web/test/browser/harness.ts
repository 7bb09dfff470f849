/** Real processes and a real browser. */

import { type ChildProcess, spawn, spawnSync } from "node:child_process";
import { once } from "node:events";
import { setTimeout as sleep } from "node:timers/promises";
import { fileURLToPath } from "node:url";
import { type Browser, chromium, type Frame, type Locator, type Page } from "playwright-core";
import type { Viewer, ViewerElement } from "../../src";

/** Long enough for a slow machine that is doing much else. Nothing waits it out when all is well. */
export const PATIENCE_MS = 60_000;

/** Chromium's flags for a microphone that beeps, and that nobody has to allow. */
export const FAKE_MICROPHONE = [
  "--use-fake-device-for-media-stream",
  "--use-fake-ui-for-media-stream",
];

/** A camera that costs little to encode and to draw. */
export const SMALL = ["--width", "768", "--keep-size", "--fps", "10"];

const BINARY =
  process.env.PANORELAY ??
  fileURLToPath(new URL("../../../target/debug/panorelay", import.meta.url));

declare global {
  /** The viewer of a page that {@link openPage} opened. */
  const viewer: Viewer;
}

/** One run of `panorelay`. */
export class Program {
  /** The command that starts each one, if any. */
  static runner: string[] = [];
  private readonly child: ChildProcess;
  private output = "";

  constructor(args: string[], env: Record<string, string> = {}) {
    const [command = BINARY, ...rest] = [...Program.runner, BINARY, ...args];
    this.child = spawn(command, rest, { env: { ...process.env, ...env, NO_COLOR: "1" } });
    for (const stream of [this.child.stdout, this.child.stderr]) {
      stream?.on("data", (chunk) => {
        this.output += chunk;
      });
    }
  }

  /** Waits until it has printed something, and returns all that it has printed. */
  async printed(pattern: RegExp): Promise<string> {
    while (!pattern.test(this.output)) {
      if (!this.running && this.child.stdout?.closed)
        throw new Error(`panorelay ended, after this:\n${this.output}`);
      await sleep(50);
    }
    return this.output;
  }

  /** Waits until it has ended well. */
  async ended(): Promise<void> {
    if (this.running) await once(this.child, "close");
    if (this.child.exitCode !== 0) throw new Error(`panorelay failed, after this:\n${this.output}`);
  }

  signal(name: NodeJS.Signals): void {
    this.child.kill(name);
  }

  /** Ctrl-C. */
  async stop(signal: NodeJS.Signals = "SIGINT"): Promise<void> {
    if (this.running && this.child.kill(signal)) await once(this.child, "exit");
  }

  private get running(): boolean {
    return this.child.exitCode === null && this.child.signalCode === null;
  }
}

/** Relays from `panorelay up`, and the cameras that have been started on them. */
export class Cluster {
  private readonly cameras: Program[] = [];

  private constructor(
    private readonly up: Program,
    readonly relays: readonly { readonly pid: number; readonly url: string }[],
    private readonly env: Record<string, string>,
    /** The token of the link for viewers, which is no guide's. */
    readonly sharedToken: string,
  ) {}

  static async start(...args: string[]): Promise<Cluster> {
    const up = new Program(["up", "--threads", "1", ...args]);
    const text = await up.printed(/Ctrl-C/);
    const rows = [...text.matchAll(/^ +\d+ +(\d+) .*(http:\S+)/gm)];
    const relays = rows.map(([, pid, url]) => ({ pid: Number(pid), url: String(url) }));
    const exported = [...text.matchAll(/export (\w+)=(\S+)/g)].map((match) => match.slice(1));
    return new Cluster(
      up,
      relays,
      Object.fromEntries(exported),
      text.match(/#token=(\S+)/)?.[1] ?? "",
    );
  }

  publish(call: string, ...args: string[]): Program {
    const camera = new Program(["publish", "--call", call, ...args], this.env);
    this.cameras.push(camera);
    return camera;
  }

  /** Runs another command against the cluster. */
  run(...args: string[]): Program {
    return new Program(args, this.env);
  }

  /** The page of a call on the first relay. */
  link(call: string, settings = "", token = this.env.PANORELAY_TOKEN ?? ""): string {
    return `${this.relays[0]?.url}?call=${call}&${settings}#token=${token}`;
  }

  async stop(): Promise<void> {
    await Promise.all(this.cameras.map((camera) => camera.stop()));
    await this.up.stop();
  }
}

/** Starts `panorelay demo`, and returns it with the link that it prints. */
export async function startDemo(...publish: string[]): Promise<{ demo: Program; link: string }> {
  const demo = new Program(["demo", "--", ...publish]);
  return { demo, link: String((await demo.printed(/Ctrl-C/)).match(/http:\S+/)) };
}

/** The system's Chromium. Its one flag lets it draw without a GPU, and concerns no certificate. */
export function chromiumOptions(wrap = (path: string) => path, flags: string[] = []) {
  const found = spawnSync("sh", ["-c", "command -v chromium"], { encoding: "utf8" }).stdout.trim();
  const executablePath = wrap(process.env.CHROMIUM ?? found);
  return { executablePath, args: ["--enable-unsafe-swiftshader", ...flags] };
}

export const launch = (...options: Parameters<typeof chromiumOptions>): Promise<Browser> =>
  chromium.launch(chromiumOptions(...options));

/** A function to run in a page or a worker, or its source. */
type Script = string | (() => void);

/**
 * Opens a link in a window of its own. First of all `prepare` runs in the page, and
 * `prepareWorkers` in each of its workers.
 */
export async function openPage(
  browser: Browser,
  link: string,
  {
    prepare = (() => {}) as Script,
    prepareWorkers = (() => {}) as Script,
    hasTouch = false,
    deviceScaleFactor = 1,
    ignoreHTTPSErrors = false,
    viewport = { width: 560, height: 420 },
  } = {},
): Promise<Page> {
  const context = await browser.newContext({
    viewport,
    hasTouch,
    deviceScaleFactor,
    ignoreHTTPSErrors,
  });
  const page = await context.newPage();
  context.setDefaultTimeout(PATIENCE_MS);
  page.on("pageerror", (error) => {
    throw error;
  });
  await context.addInitScript(() => {
    const get = () => document.querySelector<ViewerElement>("panorelay-viewer")?.viewer;
    Object.defineProperty(globalThis, "viewer", { get });
  });
  await page.addInitScript(`(${prepare})();`);
  await page.addInitScript((script) => {
    // Workers are made from blobs.
    globalThis.Blob = class extends Blob {
      constructor(parts: BlobPart[] = [], options?: BlobPropertyBag) {
        super([script, ...parts], options);
      }
    };
  }, `(${prepareWorkers})();`);
  await page.goto(link);
  return page;
}

/** Waits until a page's viewer is live and has a standby, and returns its relay's number. */
export async function settled(page: Page): Promise<number> {
  const link = await page.waitForFunction(() => {
    const { relay, standby } = viewer.link;
    return viewer.status === "live" && standby && relay;
  });
  return link.evaluate((relay) => (relay ? relay.id : -1));
}

/** The window of a small phone. */
export const PHONE = { width: 360, height: 640 };

/** Keeps buttons from fading and messages from going, however long a busy machine takes to look. */
export const stopTimers = (page: Page | Frame) => page.evaluate("void (setTimeout = () => 0)");

/** Whether an element is what one sees at its own middle. */
export function isUncovered(locator: Locator): Promise<boolean> {
  return locator.evaluate((element) => {
    const { x, y, width, height } = element.getBoundingClientRect();
    const root = element.getRootNode() as ShadowRoot;
    return element.contains(root.elementFromPoint(x + width / 2, y + height / 2));
  });
}

/** Whether none of an element is beyond the window's edges. */
export function isInWindow(locator: Locator): Promise<boolean> {
  return locator.evaluate((element) => {
    const { left, top, right, bottom } = element.getBoundingClientRect();
    return left >= 0 && top >= 0 && right <= innerWidth && bottom <= innerHeight;
  });
}

/** Returns what gives the state of each microphone that a page opens from now on. */
export async function spyOnMicrophone(page: Page): Promise<() => Promise<string[]>> {
  const tracks = await page.evaluateHandle(() => {
    const [{ mediaDevices }, tracks] = [navigator, [] as MediaStreamTrack[]];
    const ask = mediaDevices.getUserMedia.bind(mediaDevices);
    mediaDevices.getUserMedia = async (wish) => {
      const stream = await ask(wish);
      tracks.push(...stream.getTracks());
      return stream;
    };
    return tracks;
  });
  return () => tracks.evaluate((all) => all.map((track) => track.readyState));
}
