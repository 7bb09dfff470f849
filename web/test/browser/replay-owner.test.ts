/** Watching and sharing a recording from the owner's page. */

import type { Page } from "playwright-core";
import { afterEach, beforeEach, expect, test } from "vitest";
import { PHONE } from "./harness";
import { Site } from "./site";

const SOURCE =
  "-re -f lavfi -i testsrc2=s=768x384:r=10 -preset ultrafast -tune zerolatency -g 10 -c:v libx264";

let site: Site;
beforeEach(async () => {
  site = await Site.start("--keep-size");
});
afterEach(() => site.stop());

async function plays(link: string) {
  const page = await site.open(link, PHONE);
  await page.waitForFunction("viewer?.currentTime > 0.5");
  return page;
}

/** Presses *Watch*, and returns the tab that it opens. */
async function watch(owner: Page): Promise<Page> {
  const opened = owner.context().waitForEvent("page");
  await owner.getByRole("button", { name: "Watch the recording" }).click();
  const tab = await opened;
  await tab.waitForURL(/recording=/);
  return tab;
}

test("a shared link plays across a restart of the server, until it is revoked", async () => {
  const owner = await site.makeCall("Block A");
  owner.on("dialog", (it) => it.accept());
  const camera = await site.push(owner, "RTMP", SOURCE, { stdio: "ignore" });
  await owner.getByText("so far").waitFor();
  camera.kill();

  await owner.getByRole("button", { name: "Share", exact: true }).click();
  await owner.getByRole("button", { name: "Make a link" }).click();
  const link = String(await owner.locator(".shares code").textContent());
  await site.server.stop();
  await site.startServer().printed(/Ctrl-C/);
  const page = await plays(link);

  const live = await site.open(link.replace(/&?recording=\d+/, ""));
  await live.waitForFunction(() => viewer.status === "denied");

  await owner.getByRole("button", { name: "Revoke" }).click();
  await page.waitForFunction(() => viewer.status === "denied");
  await expect.poll(() => owner.locator(".shares code").count()).toBe(0);
});

test("the only link that Watch gives is listed, and can be revoked", async () => {
  const owner = await site.makeCall("Block B");
  owner.on("dialog", (it) => it.accept());
  await site.push(owner, "RTMP", SOURCE, { stdio: "ignore" });
  const row = owner.locator("#recordings li").first();
  await owner.getByText("so far").waitFor();
  expect(await row.locator("a[href*='recording=']").count()).toBe(0);
  await (await watch(owner)).close();
  await row.getByRole("button", { name: "Shared (1)" }).waitFor();
  await owner.reload();
  const tab = await watch(owner);
  const player = "document.querySelector('panorelay-viewer')?.viewer";
  await tab.waitForFunction(`${player}?.currentTime > 0.5`);
  await row.getByRole("button", { name: "Shared (1)" }).click();
  await row.getByText("Yours, from Watch").waitFor();
  await row.getByRole("button", { name: "Revoke" }).click();
  await tab.waitForFunction(`${player}.status === "denied"`);
});
