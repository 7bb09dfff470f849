/** Watching and sharing a recording from the owner's page. */

import { afterAll, beforeAll, expect, test } from "vitest";
import { PHONE } from "./harness";
import { linkOf, Site } from "./site";

const SOURCE =
  "-re -f lavfi -i testsrc2=s=768x384:r=10 -preset ultrafast -tune zerolatency -g 10 -c:v libx264";

let site: Site;
beforeAll(async () => {
  site = await Site.start("--keep-size");
});
afterAll(() => site.stop());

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
