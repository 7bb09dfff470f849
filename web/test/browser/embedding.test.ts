/** The player on other people's sites: it works there, or says what stops it. */

import { once } from "node:events";
import { readFileSync } from "node:fs";
import { createServer, type OutgoingHttpHeaders, request, type Server } from "node:http";
import { type AddressInfo, connect } from "node:net";
import type { Browser, Frame, Page } from "playwright-core";
import { afterAll, afterEach, beforeAll, expect, onTestFinished, test } from "vitest";
import { installPlayer } from "./bundlers";
import {
  Cluster,
  FAKE_MICROPHONE,
  launch,
  openPage,
  PATIENCE_MS,
  SMALL,
  stopTimers,
} from "./harness";

const GUIDE = readFileSync(new URL("../../../docs/guide/embedding.md", import.meta.url), "utf8");

let browser: Browser;
let cluster: Cluster;
let relay: string;

beforeAll(async () => {
  [browser, cluster] = await Promise.all([launch(undefined, FAKE_MICROPHONE), Cluster.start()]);
  cluster.publish("hall", ...SMALL);
  relay = new URL(cluster.link("hall")).origin;
});
afterEach(() => Promise.all(browser.contexts().map((context) => context.close())));
afterAll(() => Promise.all([browser.close(), cluster.stop()]));

/** The guide's lines, with the script from one place and the way in at another. */
function snippet(entry = relay, scripts = relay): string {
  return String(GUIDE.match(/(?<=```html)[^`]+/))
    .replace("https://relay.example.com", scripts)
    .replace("https://relay.example.com", entry)
    .replace("eyJ...", cluster.sharedToken);
}

/** The guide's policy, for relays on loopback. */
function policy(): string {
  const relays = ["http", "https", "ws"].map((scheme) => `${scheme}://127.0.0.1:*`).join(" ");
  return String(GUIDE.match(/(?<=```text\n)[^`]+/))
    .replaceAll("\n", " ")
    .replace("https://relay.example.com", relay)
    .replace("https://*.example.com:* wss://*.example.com:*", relays)
    .concat("; default-src 'none'");
}

async function listen(server: Server): Promise<string> {
  onTestFinished(() => void server.close());
  await once(server.listen(0, "127.0.0.1"), "listening");
  return `http://localhost:${(server.address() as AddressInfo).port}`;
}

/** A site that has one page, and answers every path with it. */
function siteWith(html: string, headers: OutgoingHttpHeaders = {}): Promise<string> {
  const all = { "content-type": "text/html", ...headers };
  return listen(createServer((_, answer) => answer.writeHead(200, all).end(html)));
}

const siteUnder = (csp: string) => siteWith(snippet(), { "content-security-policy": csp });

/** A proxy with a relay under `/tour/`. `statusOf` may answer a path in the relay's place. */
async function proxy({
  target = relay,
  upgrades = false,
  statusOf = (_: string): number | false => false,
} = {}) {
  const port = Number(new URL(target).port);
  const server = createServer(({ url = "" }, answer) => {
    const status = url.startsWith("/tour/") ? statusOf(url) : 404;
    if (status) return void answer.writeHead(status, { "access-control-allow-origin": "*" }).end();
    request(target + url.slice("/tour".length), (it) =>
      it.pipe(answer.writeHead(it.statusCode ?? 502, it.headers)),
    )
      .on("error", () => answer.destroy())
      .end();
  });
  server.on("upgrade", ({ url = "", headers }, client) => {
    if (!upgrades) return void client.destroy();
    const lines = Object.entries(headers).map(([name, value]) => `${name}: ${value}\r\n`);
    const upstream = connect(port, "127.0.0.1").on("error", () => client.destroy());
    upstream.write(`GET ${url.slice("/tour".length)} HTTP/1.1\r\n${lines.join("")}\r\n`);
    client
      .on("error", () => upstream.destroy())
      .pipe(upstream)
      .pipe(client);
  });
  return `${await listen(server)}/tour`;
}

/** Runs in the workers of a browser that reaches the proxy, and no port of any relay. */
function behindFirewall() {
  Reflect.deleteProperty(globalThis, "WebTransport");
  const reachable = (url: unknown) => String(url).replace(/\/\/127\.0\.0\.1:\d+/, "//127.0.0.1:1");
  const { fetch } = globalThis;
  globalThis.fetch = (url, options) => fetch(reachable(url), options);
  globalThis.WebSocket = class extends WebSocket {
    constructor(url: string | URL) {
      super(reachable(url));
    }
  };
}

const plays = (page: Page | Frame) =>
  page.waitForFunction(() => viewer?.status === "live" && viewer.levels.size > 0);

/** Waits until the page, the API and the console all name a cause. */
async function expectBlocked(page: Page, cause: RegExp): Promise<void> {
  await expect
    .poll(() => page.getByRole("status").innerText(), { timeout: PATIENCE_MS })
    .toMatch(cause);
  expect(await page.evaluate(() => [viewer.status, viewer.cause])).toEqual([
    "blocked",
    expect.stringMatching(cause),
  ]);
  const said = (await page.consoleMessages()).map((it) => it.text());
  expect(said.filter((it) => it.startsWith("panorelay"))).toContainEqual(
    expect.stringMatching(cause),
  );
}

async function openFrame(source: string, attributes: string): Promise<Frame> {
  const html = `<iframe width="520" height="380" ${attributes} src="${source}"></iframe>`;
  const [frame] = (await openPage(browser, await siteWith(html))).mainFrame().childFrames();
  if (!frame) throw new Error("the page has no frame");
  return frame;
}

test("the guide's lines work on another site, also under the guide's policy", async () => {
  await plays(await openPage(browser, await siteWith(snippet())));
  const page = await openPage(browser, await siteUnder(policy()));
  await plays(page);
  const box = await page.locator("panorelay-viewer").boundingBox();
  expect(Number(box?.width) / Number(box?.height)).toBeCloseTo(16 / 9);
  await page.evaluate(() => viewer.room.setMicrophone(true));
});

test("the npm package plays a call with its messages, bundled as the guide says by Vite and by esbuild", async () => {
  const element = snippet().replace(/<script.*/, "");
  const project = await installPlayer(element, GUIDE);
  for (const serve of [project.builtByVite, project.servedByVite, project.builtByEsbuild]) {
    const page = await openPage(browser, await listen(await serve()));
    await plays(page);
    await page.locator("#written").waitFor();
    expect(await page.evaluate("loadReplay().then((it) => typeof it.Replay)")).toBe("function");
    await page.close();
  }
});

test("it works where Trusted Types are required, and says so if its own are forbidden", async () => {
  const required = `${policy()}; require-trusted-types-for 'script'`;
  await plays(await openPage(browser, await siteUnder(required)));
  const page = await openPage(browser, await siteUnder(`${required}; trusted-types other`));
  await page.getByText("must allow panorelay in trusted-types").waitFor();
});

test.each([
  { "content-security-policy-report-only": "default-src 'none'" },
  { "cross-origin-embedder-policy": "require-corp", "cross-origin-opener-policy": "same-origin" },
])("it works under %j", async (headers) => {
  await plays(await openPage(browser, await siteWith(snippet(), headers)));
});

test.each([
  ["worker-src blob:", /blob: in worker-src/],
  ["'wasm-unsafe-eval'", /'wasm-unsafe-eval' in script-src/],
  ["http://127.0.0.1:*", /allow http:\/\/127.0.0.1:\d+ in connect-src/],
])("a policy that lacks %s is named as the cause", async (lacking, cause) => {
  await expectBlocked(
    await openPage(browser, await siteUnder(policy().replace(lacking, ""))),
    cause,
  );
});

test("it names a policy or a frame that forbids the microphone", async () => {
  const page = await openPage(browser, await siteUnder(policy().replace("data:", "")));
  await plays(page);
  await stopTimers(page);
  await page.getByTitle("Microphone").click();
  await page.getByText("must allow data: in script-src").waitFor();
  expect(await page.evaluate(() => viewer.room.presence.microphone)).toBe(false);
  await page.close();

  const frame = await openFrame(cluster.link("hall", "name=Ann"), "");
  await plays(frame);
  await stopTimers(frame);
  await frame.getByTitle("Microphone").click();
  await frame.getByText("the frame that the call is in, does not allow the microphone").waitFor();
});

test("a policy that allows only the way in is named, with the addresses that it lacks", async () => {
  const narrow = policy().replace(/connect-src[^;]*/, `connect-src ${relay}`);
  await expectBlocked(
    await openPage(browser, await siteUnder(narrow)),
    /https:.* ws:.* in connect-src/,
  );
});

test("it names what a sandbox lacks, and plays in one that allows no forms", async () => {
  const strict = await openFrame(cluster.link("hall"), 'sandbox="allow-scripts"');
  await strict.getByText("must have allow-same-origin").waitFor();
  const frame = await openFrame(cluster.link("hall"), 'sandbox="allow-scripts allow-same-origin"');
  await plays(frame);
  await frame.getByLabel("What should the others call you?").fill("Ann");
  await frame.getByRole("button", { name: "Save", exact: true }).click();
  await frame.waitForFunction(() => viewer.room.view?.participants.some((it) => it.name === "Ann"));
});

test("a relay under a proxy's path plays, embedded and on its own page", async () => {
  const base = await proxy();
  await plays(await openPage(browser, await siteWith(snippet(base, base))));
  await plays(await openPage(browser, `${base}/?call=hall#token=${cluster.sharedToken}`));
});

test("where only the proxy can be reached, it plays through that, or says that it passes no WebSocket", async () => {
  const visit = async (base: string) =>
    openPage(browser, await siteWith(snippet(base, base)), { prepareWorkers: behindFirewall });
  // Any relay may be behind the proxy, whether or not it is one of the call's homes.
  for (const { url } of cluster.relays) {
    const page = await visit(await proxy({ upgrades: true, target: new URL(url).origin }));
    await plays(page);
    await page.close();
  }
  await expectBlocked(
    await visit(await proxy()),
    /neither WebTransport nor a WebSocket gets through/,
  );
});

test("a wrong address or a missing file is named, and a relay that is down is not taken for one", async () => {
  const visit = async (...at: string[]) => openPage(browser, await siteWith(snippet(...at)));
  const [lacking, down] = [
    await proxy({ statusOf: (url) => url.endsWith(".wasm") && 404 }),
    await proxy({ statusOf: () => 502 }),
  ];
  await Promise.all([
    expectBlocked(
      await visit("relay.example.com"),
      /localhost:\d+\/relay.example.com\/ is not a relay/,
    ),
    expectBlocked(await visit(await siteWith("Hello")), /is not a relay/),
    expectBlocked(await visit("wss://localhost"), /not an http or https address/),
    expectBlocked(await visit(relay, lacking), /panorelay.wasm is missing/),
    (await visit(down)).getByText("Connection lost").waitFor(),
  ]);
});

test("notices that an ordinary script has set are shown, and a bad transport is named", async () => {
  const tags = snippet().replace('call="hall"', 'call="nowhere" transport="udp"');
  const set = (title: string) =>
    `document.querySelector("panorelay-viewer").notices = Object.fromEntries(
      ["waiting", "denied"].map((status) => [status, { title: "${title}" }]))`;
  const prepare = "() => { window.errors = []; console.error = (text) => errors.push(text); }";
  const site = await siteWith(`${tags}<script>${set("Soon")}</script>`);
  const page = await openPage(browser, site, { prepare });
  await page.getByRole("heading", { name: "Soon" }).waitFor();
  await page.evaluate(set("Later"));
  await page.getByRole("heading", { name: "Later" }).waitFor();
  expect(await page.evaluate("errors.join()")).toContain("not udp");
});
