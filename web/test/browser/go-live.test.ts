/** *Go live*, with a file as Chromium's camera. */

import { execFile } from "node:child_process";
import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { promisify } from "node:util";
import type { Page } from "playwright-core";
import { expect, onTestFinished, test } from "vitest";
import { isInWindow, PATIENCE_MS, PHONE } from "./harness";
import { Pool } from "./pool";
import { Lan, linkOf, Site } from "./site";
import { readSquares } from "./squares";
import { chooseCamera, numbersIn, spyOnSender, Webcam } from "./webcam";

const PATIENT = { timeout: PATIENCE_MS };

/** Two hosts, whose browser has a camera of this size. */
async function lanWithCamera(width: number, height: number, pictures = 256): Promise<Lan> {
  const webcam = new Webcam([width, height], pictures);
  onTestFinished(() => webcam.remove());
  return Lan.connect(webcam.flags);
}

async function siteWithCamera(width: number, height: number): Promise<Site> {
  const site = new Site(await lanWithCamera(width, height), ["--keep-size"]);
  onTestFinished(() => site.stop());
  return site;
}

/** Waits until a viewer has drawn so many more of the camera's pictures. */
async function watch(page: Page, pictures = 20): Promise<void> {
  await page.waitForFunction(() => viewer.status === "live");
  const drawn = await readSquares(page);
  const count = async () => new Set((await drawn()).map((it) => it.number)).size;
  await expect.poll(count, PATIENT).toBeGreaterThan(pictures);
}

const shoot = (page: Page, name: string) =>
  process.env.SHOTS &&
  page.screenshot({ path: join(process.env.SHOTS, `${name}.png`), fullPage: true });

test("the recording has each picture that was sent, through changes of size and rate, a reconnection and a tiler's death", async () => {
  // Chromium repeats a picture where its file begins again, so that lasts as long as a test may.
  const pool = new Pool(await lanWithCamera(768, 384, 180 * 30));
  onTestFinished(() => pool.stop());
  const call = await pool.start();
  const [guide, page] = [
    await pool.lan.open(call.guide_link),
    await pool.lan.open(call.viewer_link),
  ];
  const { connections, report } = await spyOnSender(guide);
  await (await chooseCamera(guide)).click();
  await guide.getByText("You are live.").waitFor();
  await watch(page);
  const take = await page.evaluate(() => viewer.take?.id);

  for (const [scaleResolutionDownBy, maxFramerate] of [
    [2, 8],
    [1, 30],
  ] as const) {
    await connections.evaluate(
      (all, change) => {
        const [sender] = all.at(-1)?.getSenders() ?? [];
        const parameters = sender?.getParameters() as RTCRtpSendParameters;
        Object.assign(parameters.encodings[0] ?? {}, change);
        return sender?.setParameters(parameters);
      },
      { scaleResolutionDownBy, maxFramerate },
    );
    const width = async () => (await report()).frameWidth;
    await expect
      .poll(width, PATIENT)
      [scaleResolutionDownBy > 1 ? "toBeLessThan" : "toBeGreaterThan"](385);
    await watch(page);
  }
  expect(await page.evaluate(() => viewer.take?.id)).toBe(take);

  /** Lets the connection's last pictures leave, and returns how many it has sent. */
  const finish = async () => {
    await connections.evaluate((all) => all.at(-1)?.getSenders()[0]?.replaceTrack(null));
    await sleep(2000);
    return (await report()).framesSent;
  };
  let sent = await finish();
  await pool.cutMedia(() => guide.getByText("Reconnecting…").waitFor());
  await guide.getByText("You are live.").waitFor();
  await watch(page);
  await pool.killTiler();
  await page.waitForFunction((old) => viewer.take?.id !== old, take);
  await watch(page);
  expect(await connections.evaluate((all) => all.length)).toBe(2);
  sent += await finish();
  await guide.getByRole("button", { name: "Stop" }).click();

  const numbers = numbersIn(await pool.export());
  expect(numbers.filter((it, index) => it !== numbers[index - 1]).length).toBe(sent);
});

test("a guide goes live on a phone by keyboard, is not heard twice, and gives way to another camera", async () => {
  const site = await siteWithCamera(768, 384);
  const owner = await site.makeCall("Hall");
  const guide = await site.open(await linkOf(owner, "Open"), PHONE);
  const { connections } = await spyOnSender(guide);
  const loaded = () =>
    guide.evaluate(() => JSON.stringify(performance.getEntriesByType("resource")));
  await guide.getByRole("button", { name: "Go live with a USB camera" }).focus();
  expect(await loaded()).not.toContain("go-live");
  await guide.keyboard.press("Enter");
  const start = guide.getByRole("button", { name: "Go live", exact: true });
  await start.and(guide.locator("[aria-disabled=false]")).waitFor();
  const offer = guide.waitForRequest((it) => it.method() === "POST" && it.url().includes("/whip"));
  for (const key of ["Tab", "Tab", "Enter"]) await guide.keyboard.press(key);
  // A file states no colours, so Chromium shows it as BT.601.
  expect((await offer).url()).toContain("?matrix=bt601");
  await guide.getByText("You are live.").waitFor();
  await guide.getByText(/Sending \d+×\d+ at \d+ frames\/s.*The uplink carries/).waitFor();
  await guide.locator(".go-live").scrollIntoViewIfNeeded();
  expect(await isInWindow(guide.locator(".go-live"))).toBe(true);
  await shoot(guide, "phone");

  const isHeard = () => connections.evaluate((all) => all[0]?.getSenders()[1]?.track?.enabled);
  const [talk] = await Promise.all([
    guide.context().waitForEvent("page"),
    guide.getByRole("link", { name: "Talk to the viewers" }).click(),
  ]);
  expect(await isHeard()).toBe(true);
  await talk.getByRole("button", { name: "Tap to talk" }).click();
  await guide.getByText("so that you are not heard twice").waitFor();
  expect(await isHeard()).toBe(false);
  await talk.close();
  await expect.poll(isHeard, PATIENT).toBe(true);

  await (await chooseCamera(owner)).click();
  await guide.getByText("Another camera has taken over the call.").waitFor();
  await start.waitFor();
  await owner.getByText("You are live.").waitFor();
  await shoot(owner, "desktop");
  owner.on("dialog", (dialog) => dialog.accept());
  await owner.getByRole("button", { name: "End now" }).click();
  await owner.getByRole("button", { name: "Go live", exact: true, disabled: true }).waitFor();
});

test("a broadcast that began after a refusal of the camera lasts, whatever the owner's page lists", async () => {
  const site = await siteWithCamera(768, 384);
  const owner = await site.makeCall("Hall");
  await owner.setViewportSize(PHONE);
  const { connections } = await spyOnSender(owner);
  await owner.evaluate(() => {
    navigator.mediaDevices.getUserMedia = () =>
      Promise.reject(new DOMException("Permission denied", "NotAllowedError"));
  });
  await owner.getByRole("button", { name: "Go live with a USB camera" }).click();
  const again = owner.getByRole("button", { name: "Try again" });
  await again.waitFor();
  await shoot(owner, "not-allowed");
  await owner.evaluate(() => Reflect.deleteProperty(navigator.mediaDevices, "getUserMedia"));
  await again.click();
  await owner.getByRole("button", { name: "Go live", exact: true }).click();
  await owner.getByText("You are live.").waitFor();

  const titles = () => owner.locator(".call h2").allTextContents();
  const states = () => connections.evaluate((all) => all.map((it) => it.signalingState));
  await owner.getByLabel("Title").fill("Roof");
  await owner.getByRole("button", { name: "New call" }).click();
  await expect.poll(titles, PATIENT).toEqual(["Roof", "Hall"]);
  await owner.getByLabel("Search").fill("Cellar");
  await owner.getByText("No call has that title.").waitFor();
  expect(await titles()).toEqual(["Hall"]);
  await shoot(owner, "searching");
  // A list leaves out the calls that are beyond its last page.
  await owner.route("**/api/calls?*", (it) => it.fulfill({ json: { calls: [], next: null } }));
  await owner.getByText("State unknown").waitFor();
  await owner.unrouteAll();
  await owner.getByLabel("Search").fill("");
  await expect.poll(titles, PATIENT).toEqual(["Roof", "Hall"]);
  expect(await states()).toEqual(["stable"]);

  owner.on("dialog", (dialog) => dialog.accept());
  await owner.locator(".call", { hasText: "Hall" }).locator(".delete").click();
  await expect.poll(titles, PATIENT).toEqual(["Roof"]);
  await expect.poll(states, PATIENT).toEqual(["closed"]);
});

test("a picture of other proportions is refused with the reason, until the owner says that it is a sphere", async () => {
  const site = await siteWithCamera(1024, 576);
  const owner = await site.makeCall("Theta");
  const guide = await site.open(await linkOf(owner, "Open"), PHONE);
  await guide.getByRole("button", { name: "Go live with a USB camera" }).click();
  await guide.getByText("This picture is 1024×576").waitFor();
  const start = guide.getByRole("button", { name: "Go live", exact: true });
  expect(await start.isDisabled()).toBe(true);
  await shoot(guide, "flat");

  const source = "-re -f lavfi -i testsrc2=s=1024x576:r=15 -c:v libx264 -preset ultrafast -g 15";
  await site.push(owner, "RTMP", source, { stdio: "ignore" });
  const take = owner.getByRole("button", { name: "It is a whole sphere" });
  await take.waitFor();
  await shoot(owner, "refused");
  await owner.locator(".call summary").getByText("Camera problem").waitFor();
  await take.click();
  await owner.getByText("Start the camera again.").waitFor();
  expect(await owner.locator(".call > .problem").textContent()).toBe("");
  await start.click();
  await guide.getByText("You are live.").waitFor();
  for (const [name, value, said] of [
    ["max_mbps", "20", "Each viewer is now held to 20 Mbit/s."],
    ["width", "768", "the limit holds from the camera's next connection."],
  ] as const) {
    await owner.locator(`input[name=${name}]`).fill(value);
    await owner.keyboard.press("Tab");
    await owner.getByText(said).waitFor();
  }
  await watch(await site.open(await linkOf(owner, "Watch")));
});

test("Firefox goes live, with VP8 since it has not downloaded its plug-in for H.264", async () => {
  const site = await Site.start("--keep-size");
  onTestFinished(() => site.stop());
  const sender = ["npx", "vite-node", "test/browser/firefox-sender.ts"];
  const env = { ...process.env, OWNER_LINK: await site.ownerLink() };
  await promisify(execFile)("nsenter", [...site.hosts.server.enter.slice(1), ...sender], { env });
  expect(await site.server.printed(/protocol="whip"/)).not.toMatch(/WARN.*call=/);
});
