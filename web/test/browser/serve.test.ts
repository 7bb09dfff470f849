/** From nothing to a shared link and a recording, through `panorelay serve` and its pages alone. */

import { execFileSync } from "node:child_process";
import { join } from "node:path";
import type { Page } from "playwright-core";
import { afterAll, beforeAll, expect, test } from "vitest";
import { linkOf, Site } from "./site";

const SOURCE =
  "-re -f lavfi -i testsrc2=s=768x384:r=15 -re -f lavfi -i sine -preset ultrafast -tune zerolatency -g 15 -c:a aac";

let site: Site;
beforeAll(async () => {
  site = await Site.start("--keep-size");
});
afterAll(() => site.stop());

/** Waits until a viewer has drawn a second's worth of new frames, and returns the last one's number. */
function watch(page: Page): Promise<number> {
  return page.evaluate(() => {
    const frames = new Set<number>();
    return new Promise<number>((resolve) => {
      viewer.on("draw", ({ frame }) => frames.add(frame).size > 15 && resolve(frame));
    });
  });
}

test("a camera that drops out and returns by each protocol stays one call and one recording", async () => {
  const owner = await site.makeCall("Block <b>B</b>");
  const guide = await site.open(await linkOf(owner, "Open"));
  const link = await linkOf(guide, "Watch");
  const page = await site.open(link);
  const fallback = await site.open(link.replace("#", "&transport=websocket#"));
  await page.getByText("Waiting for the camera").waitFor();
  // Its heartbeats arrive after messages that the relays sent later.
  const far = await site.open(link);
  await far.evaluate(() => viewer.throttle(20, 120));

  const talk = await site.open(await linkOf(guide, "Talk to the viewers"));
  await talk.waitForFunction(() => viewer.status === "waiting");
  await talk.close();

  let lastFrame = 0;
  const takes = new Set<unknown>();
  // A stopped camera leaves its connection open and silent, and a killed one closes it.
  for (const [protocol, codec, cut] of [
    ["RTMP", "libx264", "SIGSTOP"],
    ["RTMPS", "libx264", "SIGKILL"],
    ["SRT", "libx265", "SIGSTOP"],
    ["SRT", "libx264", "SIGKILL"],
    // Sound that outlasted the last picture could end the take with a still, which a file leaves out.
    ["RTMP", "libx264 -af atrim=end=0.5", "SIGKILL"],
  ] as const) {
    const camera = await site.push(guide, protocol, `${SOURCE} -c:v ${codec}`, { stdio: "ignore" });
    await page.waitForFunction(() => viewer.status === "live");
    const [frame] = await Promise.all([watch(page), watch(fallback), watch(far)]);
    expect(frame).toBeGreaterThan(lastFrame);
    lastFrame = frame;
    takes.add(await page.evaluate(() => viewer.take?.id));
    await owner.getByText("Live · recording").waitFor();
    camera.kill(cut);
    await page.getByText("The camera is reconnecting").waitFor();
    await far.getByText("The camera is reconnecting").waitFor();
    await owner.getByText("Camera reconnecting").waitFor();
  }
  expect(takes.size).toBe(1);

  // Voices are still recorded, so a page that opens or reloads only now must say so too.
  const late = await site.open(link);
  await late.getByText("The camera is reconnecting").waitFor();
  await late.locator(".recording").waitFor();
  await late.locator("#written").waitFor();
  await late.close();
  const talking = await site.open(await linkOf(guide, "Talk to the viewers"));
  for (const act of [async () => {}, () => talking.reload()]) {
    await act();
    await talking.locator(".recording").waitFor();
    await talking.locator("#microphone").waitFor();
  }
  await talking.close();

  guide.on("dialog", (dialog) => dialog.accept());
  await guide.getByRole("button", { name: "Replace the viewers' link" }).click();
  await expect.poll(() => linkOf(owner, "Watch"), { timeout: 60_000 }).not.toBe(link);
  const statusBy = async (link: string) => {
    const newcomer = await site.open(link);
    await newcomer.waitForFunction(() => viewer.status !== "connecting");
    return newcomer.evaluate(() => viewer.status).finally(() => newcomer.close());
  };
  await expect.poll(() => statusBy(link), { timeout: 60_000 }).toBe("denied");
  expect(await statusBy(await linkOf(owner, "Watch"))).not.toBe("denied");

  owner.on("dialog", (dialog) => dialog.accept());
  await owner.getByRole("button", { name: "End now" }).click();
  await page.getByText("The call has ended").waitFor();
  await owner.getByText("Ended", { exact: true }).waitFor();
  await owner.getByRole("button", { name: "Make an MP4" }).click();
  const problem = owner.locator("#recordings .problem:not(:empty)");
  await owner.getByRole("link", { name: "Download" }).or(problem).waitFor();
  expect(await problem.allTextContents()).toEqual([]);
  const [download] = await Promise.all([
    owner.waitForEvent("download"),
    owner.getByRole("link", { name: "Download" }).click(),
  ]);
  const file = join(site.folder, "call.mp4");
  await download.saveAs(file);
  const probe = execFileSync("ffprobe", ["-v", "error", "-show_streams", "-of", "json", file]);
  const [pictures, sound] = JSON.parse(String(probe)).streams;
  const published = Number(
    (await site.server.printed(/Ended after/)).match(/s: (\d+) frames/)?.[1],
  );
  expect(published).toBeGreaterThan(lastFrame);
  expect(Math.round(sound.duration * 15)).toBe(published);
  expect(Number(pictures.nb_frames)).toBe(published);
  expect(Math.abs(sound.duration - pictures.duration)).toBeLessThan(0.1);
  expect(await owner.locator("#recordings li").count()).toBe(1);
});

test("the owner is told when recordings may be missing, even if none is listed", async () => {
  const owner = await site.makeCall("Block C");
  const json = { recordings: [], may_be_short: true, keep_s: null };
  await owner.route("**/api/recordings?*", (route) => route.fulfill({ json }));
  await owner.getByText("may be missing: the archive is down or damaged").waitFor();
});
