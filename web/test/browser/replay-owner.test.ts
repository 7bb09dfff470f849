/** Watching and sharing a recording from the owner's page. */

import { afterEach, beforeEach, expect, test } from "vitest";
import { PHONE } from "./harness";
import { linkOf, Site } from "./site";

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

test("a shared link plays across a restart of the server, until it is revoked", async () => {
  const owner = await site.makeCall("Block A");
  owner.on("dialog", (it) => it.accept());
  const camera = await site.push(owner, "RTMP", SOURCE, { stdio: "ignore" });
  await owner.getByText("so far").waitFor();
  await (await plays(await linkOf(owner, "Watch the recording"))).close();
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

test("the link that Watch opens is listed, and can be revoked", async () => {
  const owner = await site.makeCall("Block B");
  owner.on("dialog", (it) => it.accept());
  await site.push(owner, "RTMP", SOURCE, { stdio: "ignore" });
  const row = owner.locator("#recordings li").first();
  const opened = owner.context().waitForEvent("page");
  await row.getByRole("link", { name: "Watch the recording" }).click();
  const tab = await opened;
  await tab.waitForURL(/recording=/);
  const link = String(await row.locator(".shares code").textContent());
  await expect.poll(() => linkOf(owner, "Watch the recording")).toBe(link);
  const player = "document.querySelector('panorelay-viewer')?.viewer";
  await tab.waitForFunction(`${player}?.currentTime > 0.5`);
  await row.getByRole("button", { name: "Shared (1)" }).click();
  await row.getByRole("button", { name: "Revoke" }).click();
  await tab.waitForFunction(`${player}.status === "denied"`);
});

test("known_issue_the_address_of_an_unpressed_watch_is_not_listed", async () => {
  const owner = await site.makeCall("Block C");
  await site.push(owner, "RTMP", SOURCE, { stdio: "ignore" });
  await plays(await linkOf(owner, "Watch the recording"));
  const isListed = async () => expect(await owner.locator(".shares code").count()).toBe(1);
  await expect(isListed(), "it passes now, so remove the known issue").rejects.toThrow();
});
