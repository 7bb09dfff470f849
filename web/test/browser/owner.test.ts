/** The pages of `panorelay serve`, as an owner, a guide and a viewer meet them. */

import { once } from "node:events";
import { appendFileSync } from "node:fs";
import { join } from "node:path";
import type { Page } from "playwright-core";
import { afterEach, beforeEach, expect, test } from "vitest";
import { isUncovered, PATIENCE_MS, PHONE, Program, spyOnMicrophone } from "./harness";
import { linkOf, Site } from "./site";

const SOURCE =
  "-re -f lavfi -i testsrc2=s=768x384:r=10 -preset ultrafast -tune zerolatency -g 10 -c:v libx264";
const TITLE = "Büro <i>Süd</i>";
const patiently = { timeout: PATIENCE_MS };

let site: Site;
beforeEach(async () => {
  site = await Site.start("--keep-size");
});
afterEach(() => site.stop());

const press = (page: Page, name: string) => page.getByRole("button", { name, exact: true }).click();
const sees = (page: Page, text: string) => page.getByText(text, { exact: true }).waitFor();
const push = (owner: Page) => site.push(owner, "RTMP", SOURCE, { stdio: "ignore" });

/** Presses a button that asks first, and returns its question. */
async function pressAndAnswer(page: Page, name: string, answer: "accept" | "dismiss") {
  const asked = page.waitForEvent("dialog").then((it) => it[answer]().then(() => it.message()));
  await press(page, name);
  return asked;
}

/** Opens a link that has just been replaced. Relays take up to a second to learn of that. */
async function openOnceRefused(link: string): Promise<Page> {
  for (;;) {
    const page = await site.open(link);
    await page.waitForFunction(() => ["denied", "live", "ended"].includes(viewer.status));
    if (await page.evaluate(() => viewer.status === "denied")) return page;
    await page.close();
  }
}

/** A new call with all its pages: the guide has its card, and the page on which it talks. */
async function openCall() {
  const owner = await site.makeCall(TITLE);
  const card = await site.open(await linkOf(owner, "Open"), PHONE);
  const guide = await site.open(await linkOf(card, "Talk to the viewers"), PHONE);
  const page = await site.open(await linkOf(owner, "Watch"), PHONE);
  return { owner, card, guide, page };
}

test("End now turns microphones off, and holds against the camera until the call is opened again", async () => {
  const { owner, card, guide, page } = await openCall();
  await page.getByText("it will be recorded").waitFor();
  await push(owner);
  for (const it of [page, guide]) {
    await Promise.all([sees(it, "Recording"), sees(it, TITLE)]);
    expect(await it.title()).toBe(`${TITLE} · panorelay`);
  }
  const tracks = await spyOnMicrophone(page);
  await page.getByTitle("Microphone").click();
  await guide.getByText("mic on").waitFor();
  await owner.getByText("so far").waitFor();

  expect(await pressAndAnswer(owner, "End now", "dismiss")).toContain(TITLE);
  await sees(owner, "Live · recording");
  await pressAndAnswer(owner, "End now", "accept");
  for (const it of [page, guide]) await sees(it, "The call has ended");
  await expect.poll(tracks, patiently).toEqual(["ended"]);
  expect(await page.getByTitle("Microphone").isVisible()).toBe(false);
  expect(await page.getByText("Recording", { exact: true }).isVisible()).toBe(false);
  await card.getByText("until the owner opens it again").waitFor();
  expect(await card.getByRole("button", { name: "Open again" }).isVisible()).toBe(false);

  await site.server.stop();
  await site.startServer().printed(/Ctrl-C/);
  await once(await push(owner), "exit");
  await page.reload();
  await Promise.all([sees(page, "The call has ended"), sees(owner, "Ended")]);
  await press(owner, "Open again");
  await sees(owner, "No camera");
  await push(owner);
  await page.waitForFunction(() => viewer.status === "live");
  await expect.poll(() => owner.locator("#recordings li").count(), patiently).toBe(2);
});

test("a call that is opened again shows nothing of its last room, and offers no microphone until it begins", async () => {
  const { owner, guide, page } = await openCall();
  const muted = await site.open(await linkOf(owner, "Watch"), PHONE);
  await push(owner);
  for (const it of [page, muted]) await it.getByTitle("Microphone").click();
  const mutedId = await muted.evaluate(() => viewer.room.view?.you ?? 0);
  await guide.waitForFunction(() => viewer.room.view?.role === "guide");
  await guide.evaluate((id) => viewer.room.rule(id, "muted"), mutedId);
  await Promise.all([sees(muted, "Muted"), guide.getByText("mic on").first().waitFor()]);
  await expect.poll(() => guide.getByText("mic on").count(), { timeout: 60_000 }).toBe(1);

  await pressAndAnswer(owner, "End now", "accept");
  for (const it of [page, muted, guide]) await sees(it, "The call has ended");
  await press(owner, "Open again");
  for (const it of [page, muted, guide]) {
    await it.waitForFunction(() => viewer.status === "waiting");
    expect(await it.getByText("mic on").isVisible()).toBe(false);
    expect(await it.getByText("Muted", { exact: true }).isVisible()).toBe(false);
  }
  expect(await page.getByTitle("Microphone").isVisible()).toBe(false);

  await push(owner);
  for (const it of [page, muted]) {
    await it.getByTitle("Microphone").waitFor();
    expect(await it.evaluate(() => viewer.room.presence.microphone)).toBe(false);
  }
});

test("the guide sees its notices beside its list, and ends the call and opens it again", async () => {
  const { owner, guide, page } = await openCall();
  const camera = await push(owner);
  for (const it of [page, guide]) await it.waitForFunction(() => viewer.status === "live");
  camera.kill("SIGKILL");
  await sees(guide, "The camera is reconnecting");
  for (const viewport of [{ width: PHONE.height, height: PHONE.width }, PHONE]) {
    await guide.setViewportSize(viewport);
    expect(await isUncovered(guide.getByText("The camera is reconnecting"))).toBe(true);
  }
  await press(guide, "End call");
  await press(guide, "End it for everyone");
  await Promise.all([sees(page, "The call has ended"), sees(guide, "The call has ended")]);
  await owner.getByText("The guide has ended this call").waitFor();
  await once(await push(owner), "exit");
  await press(guide, "Open the call again");
  await sees(owner, "No camera");
  await push(owner);
  for (const it of [page, guide]) await it.waitForFunction(() => viewer.status === "live");
});

test("all three see a lock from before the camera starts, and the guide lets in whoever knocks", async () => {
  const { owner, card, guide, page } = await openCall();
  for (const it of [page, guide]) await sees(it, "Waiting for the camera");
  await guide.getByRole("button", { name: /^Remove: / }).waitFor();
  expect(await guide.getByText("0 watching").count()).toBe(0);
  await press(guide, "Lock call");
  await guide.getByRole("button", { name: "Locked", pressed: true }).waitFor();
  for (const it of [owner, card, page]) await it.locator(".locked").waitFor();

  const late = await site.open(await linkOf(owner, "Watch"), PHONE);
  await sees(late, "This call is locked");
  await late.getByLabel("What should the others call you?").fill("<b>Bob</b>");
  await late.keyboard.press("Enter");
  await guide.getByRole("button", { name: /^Let in: .<b>Bob<\/b>/ }).click();
  await sees(late, "Waiting for the camera");
  await push(owner);
  for (const it of [page, late]) await it.waitForFunction(() => viewer.status === "live");
  await guide.getByRole("searchbox").fill("Bob");
  await sees(guide, "1 found");
  await guide.getByRole("searchbox").clear();
  await guide.getByText("1 found").waitFor({ state: "hidden" });
  await expect.poll(() => guide.getByRole("listitem").count(), patiently).toBe(3);
  await press(guide, "Locked");
  for (const it of [owner, card, page]) await it.locator(".locked").waitFor({ state: "hidden" });
});

test("no page says that a call is live once the server hangs or has stopped", async () => {
  const { owner, card, guide, page } = await openCall();
  await push(owner);
  const cardsSay = (state: string) => Promise.all([sees(owner, state), sees(card, state)]);
  await cardsSay("Live · recording");
  for (const it of [page, guide]) await sees(it, "Recording");
  site.server.signal("SIGSTOP");
  await cardsSay("State unknown").finally(() => site.server.signal("SIGCONT"));
  await push(owner);
  await cardsSay("Live · recording");

  await site.server.stop();
  await cardsSay("State unknown");
  for (const it of [page, guide]) {
    await sees(it, "Connection lost");
    expect(await isUncovered(it.getByText("Connection lost"))).toBe(true);
    expect(
      await it
        .getByText(/^(Live|Recording|\d+ watching)$/)
        .filter({ visible: true })
        .count(),
    ).toBe(0);
  }
});

test("a replaced link keeps who is in, a new one works in the same tab, and deleting puts everyone out", async () => {
  const { owner, card, guide, page } = await openCall();
  const link = await linkOf(owner, "Watch");
  await push(owner);
  await page.waitForFunction(() => viewer.status === "live");
  await pressAndAnswer(owner, "Replace the viewers' link", "accept");
  await expect.poll(() => linkOf(owner, "Watch"), patiently).not.toBe(link);
  const late = await openOnceRefused(link);
  await late.getByText("It has been replaced").waitFor();
  await late.goto(await linkOf(owner, "Watch"));
  await page.reload();
  for (const it of [late, page]) await Promise.all([sees(it, "Live"), sees(it, TITLE)]);

  await pressAndAnswer(owner, "Delete call", "accept");
  for (const it of [late, page, guide]) {
    await sees(it, "This call has been deleted");
    await it.waitForFunction(() => viewer.reason === "revoked");
  }
  await sees(card, "The call has been deleted.");
  for (const it of [owner, card]) await it.locator(".call").waitFor({ state: "detached" });
});

test("revoking puts a viewer out, and whoever stayed on an old link does not see the next visit", async () => {
  const owner = await site.makeCall("Hall");
  const [link, keys] = [await linkOf(owner, "Watch"), join(site.folder, "data", "keys")];
  const token = await new Program([
    "token",
    "--keys",
    keys,
    "--call",
    "hall",
    "--right",
    "watch",
  ]).printed(/\n/);
  const [own, old] = [
    await site.open(link.replace(/token=.*/, `token=${token.trim()}`)),
    await site.open(link),
  ];
  await push(owner);
  for (const it of [own, old]) await sees(it, "Live");
  appendFileSync(keys, `revoked ${token}`);
  await sees(own, "It has been withdrawn.");

  await pressAndAnswer(owner, "Replace the viewers' link", "accept");
  await expect.poll(() => linkOf(owner, "Watch"), patiently).not.toBe(link);
  await pressAndAnswer(owner, "End now", "accept");
  await old.waitForFunction(() => viewer.reason);
  await (await openOnceRefused(link)).close();
  await press(owner, "Open again");
  await sees(owner, "No camera");
  await push(owner);
  await sees(await site.open(await linkOf(owner, "Watch")), "Live");
  await old.getByText("It has been replaced").waitFor();
  expect(await own.evaluate(() => viewer.status)).toBe("denied");
});

test("the owner's form keeps its title until the call is made, and a card says whether it records", async () => {
  const owner = await site.makeCall("Block A");
  await sees(owner, "Records");
  await pressAndAnswer(owner, "End now", "accept");
  await sees(owner, "Ended");
  const [title, problem] = [owner.getByLabel("Title"), owner.locator("form").getByRole("alert")];
  await title.fill("   ");
  await press(owner, "New call");
  await problem.getByText("A call needs a title that is more than spaces.").waitFor();

  await site.server.stop();
  await title.fill("Block B");
  await owner.getByLabel("Record").uncheck();
  await press(owner, "New call");
  await problem.getByText("The server does not answer.").waitFor();
  expect(await title.inputValue()).toBe("Block B");
  await site.startServer().printed(/Ctrl-C/);
  await press(owner, "New call");
  await owner.locator(".call", { hasText: "Block B" }).getByText("Does not record").waitFor();
  expect(await title.inputValue()).toBe("");
  expect(await owner.getByLabel("Record", { exact: true }).isChecked()).toBe(true);
});

test("among hundreds of calls, the owner finds an old one and its recordings, and renames it", async () => {
  const owner = await site.makeCall(TITLE);
  const camera = await push(owner);
  await owner.getByText("so far").waitFor();
  await pressAndAnswer(owner, "End now", "accept");
  camera.kill();
  await owner.evaluate(async () => {
    const Authorization = `Bearer ${localStorage.getItem("panorelay-owner")}`;
    const headers = { Authorization, "Content-Type": "application/json" };
    const sites = Array.from({ length: 250 }, (_, nth) => `Site ${nth}`);
    for (const title of [
      "Block A",
      "Block B",
      "O’Brien",
      "Visite de l'usine",
      "東京の倉庫",
      ...sites,
    ]) {
      const body = JSON.stringify({ title });
      await fetch("api/calls", { method: "POST", headers, body });
    }
  });
  await owner.setViewportSize(PHONE);
  await owner.reload();
  const cards = () => owner.locator(".call").count();
  await expect.poll(cards, patiently).toBe(10);
  await press(owner, "Show earlier calls");
  await expect.poll(cards, patiently).toBe(60);

  const titles = () => owner.locator(".call h2").allTextContents();
  const found = {
    "block b": "Block B",
    "sit 3": "Site 3",
    "o'brien": "O’Brien",
    usine: "Visite de l'usine",
    obrien: "O’Brien",
    倉庫: "東京の倉庫",
  };
  for (const [typed, title] of Object.entries(found)) {
    await owner.getByLabel("Search").fill(typed);
    await expect.poll(titles, patiently).toEqual([title]);
  }
  await owner.getByLabel("Search").fill("sud BURO");
  await expect.poll(titles, patiently).toEqual([TITLE]);
  owner.once("dialog", (it) => it.accept("Annex"));
  await owner.getByLabel("Search").fill("buro");
  await press(owner, "Rename");
  await owner.getByRole("heading", { name: "Annex" }).waitFor();
  await press(owner, "Its recordings");
  await owner.locator("#recordings li", { hasText: "Annex" }).waitFor();
  expect(await owner.getByLabel("Search").inputValue()).toBe("Annex");
  await owner.getByLabel("Search").fill("buro");
  await sees(owner, "No call has that title.");
  await expect.poll(() => owner.locator("#recordings li").count(), patiently).toBe(0);
});

test("an owner's link that was cut off leaves the good one in use", async () => {
  const owner = await site.makeCall("Block A");
  await owner.goto(`${(await site.ownerLink()).slice(0, -9)}…`);
  await owner.getByText("That link does not work").waitFor();
  await owner.reload();
  await sees(owner, "Block A");
  expect(await owner.getByText("does not work").isVisible()).toBe(false);
});

test("New call makes one call if its answer is lost, and another once it has been answered", async () => {
  const owner = await site.makeCall("Block A");
  await owner.evaluate(() => {
    const send = fetch;
    window.fetch = async (url, request) => {
      const answer = await send(url, request);
      if (request?.method !== "POST") return answer;
      window.fetch = send;
      throw new TypeError("the answer is lost");
    };
  });
  const title = owner.getByLabel("Title");
  const make = async (text: string) => {
    await title.fill(text);
    await press(owner, "New call");
    await owner.locator("form[aria-busy=false]").waitFor();
  };
  await make("Block B");
  await owner.locator("form").getByText("The server does not answer.").waitFor();
  for (const text of ["Block B", "Block B", "Block C"]) await make(text);
  await sees(owner, "Block C");
  expect(await owner.getByRole("heading", { name: "Block B" }).count()).toBe(2);
});

test("a double click makes one link, and each question says what a deletion takes and leaves", async () => {
  const owner = await site.makeCall("Block A");
  await push(owner);
  await owner.getByText("so far").waitFor();
  await pressAndAnswer(owner, "End now", "accept");
  await owner.getByRole("button", { name: "Make an MP4" }).waitFor();
  await press(owner, "Share");
  const made: string[] = [];
  owner.on("request", (it) => it.method() === "POST" && made.push(it.url()));
  await owner.getByRole("button", { name: "Make a link" }).dblclick({ delay: 100 });
  await sees(owner, "Shared (1)");
  expect(await pressAndAnswer(owner, "Delete call", "dismiss")).toContain("go on working");
  const [began] = (await owner.locator("#recordings li .hint").first().innerText()).split(" · ");
  expect(await pressAndAnswer(owner, "Delete", "dismiss")).toContain(`${began} · 0:`);
  expect(made.length).toBe(1);
});

test("the owner and the guide are told of a stream that arrives too slowly", async () => {
  const { owner, guide } = await openCall();
  await site.push(owner, "RTMP", SOURCE.replace("-re ", "-readrate 0.5 "), { stdio: "ignore" });
  for (const it of [owner, guide]) await it.getByText("the picture falls behind").waitFor();
});

test("a guide with its own token is told of a slow stream, and not of the ingest's uplink", async () => {
  const owner = await site.makeCall("Hall");
  const keys = join(site.folder, "data", "keys");
  const token = await new Program([
    "token",
    "--keys",
    keys,
    "--call=hall",
    "--right=guide",
  ]).printed(/\n/);
  const link = (await linkOf(owner, "Watch")).replace(
    /token=.*/,
    `guide&video=off&token=${token.trim()}`,
  );
  const guide = await site.open(link);
  await site.push(owner, "RTMP", SOURCE.replace("-re ", "-readrate 0.5 "), { stdio: "ignore" });
  await guide.waitForFunction(() => viewer.status === "live" && viewer.link.uplink?.bandwidth);
  expect(await guide.locator(".camera").innerText()).not.toContain("Mbit/s up");
  await guide.getByText("the picture falls behind").waitFor();
});
