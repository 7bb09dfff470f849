/** The player on devices whose decoders are few, odd or broken, and in a hidden tab. */

import type { Browser, Page } from "playwright-core";
import { afterAll, afterEach, beforeAll, expect, onTestFinished, test } from "vitest";
import { bareShare, drawnFrames, keepUnits, LAPTOP, PHONE, withHardware } from "./devices";
import { Cluster, launch, openPage, PATIENCE_MS, settled } from "./harness";

const SMALL = ["--width", "768", "--keep-size", "--fps", "10"];
const PATIENTLY = { timeout: PATIENCE_MS };

let browser: Browser;
let cluster: Cluster;

beforeAll(async () => {
  [browser, cluster] = await Promise.all([launch(), Cluster.start()]);
  cluster.publish("hall", ...SMALL);
});
afterEach(() => Promise.all(browser.contexts().map((context) => context.close())));
afterAll(() => Promise.all([browser.close(), cluster.stop()]));

async function turnUntilSharp(page: Page, yawDeg: number, pitchDeg: number): Promise<void> {
  await page.evaluate((gaze) => Object.assign(viewer.eye, { gaze }), { yawDeg, pitchDeg });
  await expect.poll(() => bareShare(page), PATIENTLY).toBeLessThan(0.02);
}

/** Checks that a page has left its relays, and takes no more units. */
async function expectNoDownload(page: Page): Promise<void> {
  await page.waitForFunction(() => !viewer.link.relay && !viewer.link.standby);
  await page.waitForTimeout(300);
  const before = await page.evaluate(() => units.length);
  await page.waitForTimeout(700);
  expect(await page.evaluate(() => units.length)).toBe(before);
}

test.each(["QuotaExceededError", "EncodingError", "silence"] as const)(
  "eight decoders keep a phone's view sharp when the ninth is refused by %s",
  async (refusal) => {
    const prepareWorkers = withHardware({ slots: 8, refusal });
    const page = await openPage(browser, cluster.link("hall"), { prepareWorkers, viewport: PHONE });
    await settled(page);
    for (const [yawDeg, pitchDeg] of [
      [0, 20],
      [180, -20],
      [75, 30],
      [-100, 0],
    ] as const) {
      await turnUntilSharp(page, yawDeg, pitchDeg);
    }
    // After ten seconds a ninth is tried again.
    await expect
      .poll(() => page.evaluate(() => viewer.limits.decoders), PATIENTLY)
      .toBeOneOf([8, 9]);
  },
);

test("with one decoder the base plays", async () => {
  const prepareWorkers = withHardware({ slots: 1 });
  const page = await openPage(browser, cluster.link("hall"), { prepareWorkers });
  await page.waitForFunction(() => viewer.limits.decoders === 1);
  await drawnFrames(page, 10);
  expect(await page.evaluate(() => [viewer.status, viewer.levels.size])).toEqual(["live", 0]);
});

test("decoders that keep a frame back give a sharp picture that moves", async () => {
  const prepareWorkers = withHardware({ slots: 30, keepsBack: true });
  const page = await openPage(browser, cluster.link("hall"), { prepareWorkers });
  await drawnFrames(page, 10);
  await turnUntilSharp(page, 180, 0);
});

test("with no decoder that works it never says live, but says why, and stops downloading", async () => {
  const prepareWorkers = withHardware({ slots: 0 });
  const page = await openPage(browser, cluster.link("hall"), {
    prepare: keepUnits,
    prepareWorkers,
  });
  const statuses = await page.evaluate(
    () =>
      new Promise((resolve) => {
        const seen = new Set([viewer.status]);
        viewer.on("change", () => seen.add(viewer.status).has("broken") && resolve([...seen]));
      }),
  );
  expect(statuses).not.toContain("live");
  await page.getByText("This device cannot show the call").waitFor();
  await expectNoDownload(page);
});

test("without the camera's codec it says so, and stops downloading", async () => {
  const prepare = `() => {
    (${keepUnits})();
    VideoDecoder.isConfigSupported = async () => ({ supported: false });
  }`;
  const page = await openPage(browser, cluster.link("hall"), { prepare });
  await page.getByText("This browser cannot play this video").waitFor();
  await expectNoDownload(page);
});

test("a camera that sends no pictures is left, and it says so", async () => {
  cluster.publish("blank", "--synthetic", "walk", "--top-mbps", "4", "--fps", "10");
  const page = await openPage(browser, cluster.link("blank"), { prepare: keepUnits });
  await page.getByText("Nothing to show").waitFor();
  await expectNoDownload(page);
});

test("a hidden tab takes only the base, and is sharp again when it is shown", async () => {
  const page = await openPage(browser, cluster.link("hall"), { prepare: keepUnits });
  const hide = (value: boolean) => {
    Object.defineProperty(document, "hidden", { value, configurable: true });
    document.dispatchEvent(new Event("visibilitychange"));
  };
  await settled(page);
  await turnUntilSharp(page, 0, 0);
  await page.evaluate(hide, true);
  await page.waitForFunction(() => units.slice(-15).every(({ track }) => track === 0));
  expect(await page.evaluate(() => viewer.status)).toBe("live");
  await page.evaluate(hide, false);
  await turnUntilSharp(page, 180, 0);
});

test("a window of 320x180 takes under a third of what a laptop's does", async () => {
  const camera = cluster.publish("wide", "--width", "3840", "--keep-size", "--fps", "5");
  onTestFinished(() => camera.stop());
  const open = (viewport: typeof PHONE) =>
    openPage(browser, cluster.link("wide"), { prepare: keepUnits, viewport });
  const [small, laptop] = await Promise.all([open({ width: 320, height: 180 }), open(LAPTOP)]);
  // A busy machine is no slow device.
  await laptop.evaluate(() => void Object.assign(viewer.fixedLimits, { levels: 0 }));
  await laptop.waitForFunction(() => [...viewer.levels.values()].includes(2));
  await turnUntilSharp(small, 0, 0);
  const bytesOf = async (page: Page) => {
    await page.evaluate(() => void units.splice(0));
    await page.waitForFunction(() => units.filter(({ track }) => track === 0).length >= 12);
    return page.evaluate(() => units.reduce((sum, unit) => sum + unit.bytes, 0));
  };
  const [few, many] = await Promise.all([bytesOf(small), bytesOf(laptop)]);
  expect(few).toBeLessThan(many / 3);
});

test("a page that is refused can supply a fresh token", async () => {
  const [link, token = ""] = cluster.link("hall").split("#token=");
  const page = await openPage(browser, `${link}#token=stale`);
  await page.getByText("This link does not work").waitFor();
  await page.evaluate(
    (it) => document.querySelector("panorelay-viewer")?.setAttribute("token", it),
    token,
  );
  await settled(page);
});

test("the check page finds the decoders that a device has, and a chain that comes out wrong", async () => {
  const check = async (prepare: string) => {
    const page = await openPage(browser, `${cluster.relays[0]?.url}check.html`, { prepare });
    await page.getByRole("button", { name: "Copy the result" }).waitFor();
    return page.locator("pre").textContent();
  };
  const [plain, odd, wrong] = await Promise.all(
    [
      "() => {}",
      withHardware({ slots: 8, keepsBack: true }),
      withHardware({ slots: 8, isWrong: true }),
    ].map(check),
  );
  expect(plain).toMatch(
    /H.264 in software\s+a chain: right picture\s.*\s+frames kept back: 0\s+speed: [1-9]/,
  );
  expect(odd).toMatch(/H.264 in hardware\s.*\s+decoders at once: 8\s+frames kept back: 1/);
  expect(wrong).toMatch(/H.264 in hardware\s+a chain: wrong picture/);
});

test("the player turns to software where the hardware gets a chain wrong", async () => {
  const prepareWorkers = withHardware({ slots: 30, isWrong: true, hasSoftware: true });
  const page = await openPage(browser, cluster.link("hall"), { prepareWorkers });
  await page.waitForEvent("console", (message) => message.text() === "prefer-software");
  await turnUntilSharp(page, 180, 0);
});
