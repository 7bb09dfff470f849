/** An inspection's notes and a call's messages, in real browsers, while a relay dies. */

import { once } from "node:events";
import { mkdtempSync } from "node:fs";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { tmpdir } from "node:os";
import { join } from "node:path";
import type { Browser, Page } from "playwright-core";
import { afterEach, beforeEach, expect, test } from "vitest";
import {
  Cluster,
  isInWindow,
  isUncovered,
  launch,
  openPage,
  PATIENCE_MS,
  PHONE,
  SMALL,
  settled,
} from "./harness";
import { ask, recordedFor, recordingOf } from "./replays";

const DESKTOP = { width: 900, height: 600 };
const MARKUP = `<img src=x onerror="alert(1)"> ${",[{".repeat(120)}`;
/** `SHOTS=folder` keeps screenshots there. */
const SHOTS = process.env.SHOTS ?? mkdtempSync(join(tmpdir(), "panorelay-notes-"));
const soon = { timeout: PATIENCE_MS };

let [cluster, browser]: [Cluster, Browser] = [] as never;
beforeEach(async () => {
  [cluster, browser] = await Promise.all([Cluster.start(), launch()]);
  await ask(cluster, "POST", "calls", { name: "site", title: "Block B" });
});
afterEach(() => Promise.all([browser.close(), cluster.stop()]));

async function shoot(page: Page, name: string): Promise<void> {
  if (process.env.SHOTS) await page.screenshot({ path: join(SHOTS, `${name}.png`) });
}

async function enter(name: string, right: string, viewport = DESKTOP, more = ""): Promise<Page> {
  const { token } = await ask(cluster, "POST", "calls/site/tokens", { viewer: name, right });
  const link = cluster.link("site", `name=${name}&${more}`, token);
  const page = await openPage(browser, link, { viewport, hasTouch: viewport === PHONE });
  await page.locator("#written").waitFor();
  return page;
}

/** A faded button ignores a finger's first tap, and no key. */
const openPanel = (page: Page) => page.locator("#written").press("Enter");
const read = (page: Page, tab: string) => () =>
  page.locator(`#${tab}-tab .log p`).allTextContents();

async function say(page: Page, text: string): Promise<void> {
  await page.locator("#chat-tab input").fill(text);
  await page.keyboard.press("Enter");
}

/** On loopback a relay also answers without TLS, whose certificate no browser would trust. */
const plain = (link: string) => link.replace("https:", "http:");

/** Kills the relay that the pages came from. The rest of the test asks another. */
function killFirstRelay(): void {
  const relays = cluster.relays as { pid: number; url: string }[];
  process.kill(Number(relays.shift()?.pid), "SIGKILL");
}

test("an inspection's notes reach everyone, its replay and its report, although a relay dies", async () => {
  const camera = cluster.publish("site", ...SMALL, "--record");
  const [ann, bob] = [await enter("Ann", "speak"), await enter("Bob", "watch", PHONE)];
  await Promise.all([settled(ann), settled(bob), recordedFor(cluster, "site", 3)]);
  const photo = { name: "label.png", mimeType: "image/png", buffer: await bob.screenshot() };
  await ann.evaluate(() => viewer.eye.turn(40, 10));
  await ann.locator("canvas").first().press("n");
  await shoot(ann, "aim");
  await ann.keyboard.press("Enter");
  await ann.keyboard.type("Crack in the pillar");
  await ann.locator("[type=file]").setInputFiles(photo);
  await shoot(ann, "editor");
  killFirstRelay();
  await ann.keyboard.press("Control+Enter");
  await bob.locator(".pins [title='Crack in the pillar']").waitFor();
  await ann.locator(".pictures canvas").nth(1).waitFor();
  await shoot(ann, "saved");

  await openPanel(bob);
  await bob.locator("#notes-tab .head").click();
  await bob.locator(".pictures canvas").nth(1).waitFor();
  await shoot(bob, "phone-notes");
  expect(await bob.locator(".edit:visible, .erase:visible, .add:visible").count()).toBe(0);
  await ann.getByRole("button", { name: "Change" }).click();
  await ann.locator("textarea").fill(MARKUP);
  await ann.getByRole("button", { name: "Save", exact: true }).click();
  await expect.poll(read(bob, "notes"), soon).toEqual([MARKUP]);
  const [note] = (await ask(cluster, "GET", "calls/site/notes")).notes;
  expect(note).toMatchObject({ author: "Ann", viewer: "Ann", version: 2, has_photo: true });
  expect([Math.round(note.yaw_deg), Math.round(note.pitch_deg)]).toEqual([40, 10]);
  await ann.getByRole("button", { name: "Go back to it" }).click();
  await ann.waitForFunction(`viewer.paused && Math.abs(viewer.moment.atS - ${note.at_s}) < 0.05`);
  await recordedFor(cluster, "site", note.at_s + 2);
  await Promise.all([ann.close(), bob.close(), camera.stop()]);

  const { id } = await recordingOf(cluster, "site");
  const { link } = await ask(cluster, "POST", `recordings/site/${id}/shares`, {
    write_notes: true,
  });
  const cat = await openPage(browser, `${plain(link)}&paused`, { viewport: PHONE });
  await cat.locator(".note-marks button").click();
  await cat.waitForFunction(`Math.abs(viewer.currentTime - ${note.at_s}) < 0.05`);
  await cat.locator(".pins button:not(.away)").waitFor();
  await shoot(cat, "replay");
  const tapped = await cat.locator(".pins button").evaluate((pin) => {
    const root = pin.getRootNode() as ShadowRoot;
    const { x, y } = (root.querySelector("#snapshot") as Element).getBoundingClientRect();
    Object.assign(pin.style, { left: `${x + 22}px`, top: `${y + 22}px` });
    return root.elementFromPoint(x + 22, y + 22)?.closest("button")?.id;
  });
  expect(tapped, "what a tap reaches where a pin and a button meet").toBe("snapshot");
  await openPanel(cat);
  await cat.getByRole("button", { name: "Add a note" }).click();
  await cat.locator(".aim").click({ position: { x: 90, y: 300 } });
  await cat.locator("textarea").fill("Seen afterwards");
  await cat.locator(".author").fill("Cat");
  await shoot(cat, "phone-editor");
  for (const part of [".save", ".attach", "textarea"])
    expect([await isUncovered(cat.locator(part)), await isInWindow(cat.locator(part))]).toEqual([
      true,
      true,
    ]);
  await cat.locator(".save").click();
  await expect.poll(read(cat, "notes"), soon).toEqual([MARKUP, "Seen afterwards"]);

  const report = await openPage(
    browser,
    String(await cat.locator(".report").getAttribute("href")),
    {
      viewport: DESKTOP,
    },
  );
  await report.locator("#print:enabled").waitFor();
  expect(report.url()).not.toContain("token");
  expect(await report.locator(".text").allTextContents()).toEqual([MARKUP, "Seen afterwards"]);
  const widths = await report.evaluate(() => [...document.images].map((it) => it.naturalWidth));
  expect(widths.map((it) => it >= PHONE.width)).toEqual([true, true, true]);
  await shoot(report, "report");
  await report.pdf({ path: join(SHOTS, "report.pdf"), format: "A4" });
  const moment = await openPage(
    browser,
    plain(String(await report.locator("li a").first().getAttribute("href"))),
  );
  await moment.waitForFunction(
    `viewer?.paused && Math.abs(viewer.currentTime - ${note.at_s}) < 0.05`,
  );
  expect(await moment.evaluate(() => Math.round(viewer.eye.gaze.yawDeg))).toBe(40);

  await cat.getByRole("button", { name: "Delete", exact: true }).click();
  await cat.getByRole("button", { name: "Delete it" }).click();
  await expect.poll(() => moment.locator(".note-marks button").count(), soon).toBe(1);
});

test("messages come once and as text although a relay dies, and a guide shows a question", async () => {
  cluster.publish("site", ...SMALL);
  const gus = await enter("Gus", "guide", PHONE, "guide&video=off");
  const [ann, bob] = [await enter("Ann", "speak"), await enter("Bob", "watch", PHONE)];
  await Promise.all([settled(ann), settled(bob)]);
  await ann.locator("canvas").first().press("t");
  await say(ann, MARKUP);
  await bob.locator(".bubble").getByText("Ann: <img").waitFor();
  await shoot(bob, "bubble");
  await shoot(gus, "guide");
  killFirstRelay();
  await openPanel(bob);
  await say(bob, "Is it still on?");
  await expect.poll(read(ann, "chat"), soon).toEqual([MARKUP, "Is it still on?"]);
  await ask(cluster, "POST", "calls/site/messages", { text: "Five minutes left" });
  await bob.evaluate(() => viewer.room.say("How old is the roof?", { to: "guide" }));
  await openPanel(gus);
  await gus.getByRole("button", { name: "Show everyone" }).waitFor();
  await shoot(gus, "guide-questions");
  expect(await read(ann, "chat")()).not.toContain("How old is the roof?");
  await gus.getByRole("button", { name: "Show everyone" }).click();
  const all = [MARKUP, "Is it still on?", "Five minutes left", "How old is the roof?"];
  await expect.poll(read(ann, "chat"), soon).toEqual(all);
  expect(await ann.locator("#chat-tab bdi").allTextContents()).toEqual([
    "Ann",
    "Bob",
    "Host",
    "Bob",
  ]);
  await shoot(ann, "chat");
  await shoot(bob, "phone-chat");

  // An unrecorded call keeps its notes too, and a guide without a picture writes on the present.
  await gus.locator("#show-notes").click();
  await gus.getByRole("button", { name: "Add a note" }).click();
  await gus.locator("textarea").fill("The meter reads 42");
  await gus.locator(".save").click();
  await ann.locator(".pins [title='The meter reads 42']").waitFor();
  expect((await ask(cluster, "GET", "calls/site/notes")).notes).toMatchObject([
    { recording: null },
  ]);

  await ask(cluster, "POST", "calls/site/mute", { viewer: "Ann" });
  await ann.waitForFunction(() => viewer.room.view?.muted);
  await say(ann, "Muted");
  await ann.locator("#chat-tab .problem").getByText("You have been muted.").waitFor();
  const { seat, relay } = await ann.evaluate(() => ({ seat: viewer.threads.seat, relay: 0 }));
  const headers = {
    Authorization: `Bearer ${seat?.token}`,
    "Panorelay-Ticket": String(seat?.ticket),
    "Content-Type": "application/json",
  };
  const post = { method: "POST", headers, body: JSON.stringify({ text: "Muted" }) };
  const answer = await fetch(new URL("api/calls/site/notes", cluster.relays[relay]?.url), post);
  expect([answer.status, await answer.json()]).toEqual([403, { error: "you have been muted" }]);
});

test("on a phone, no message comes unseen, and the panel hides no hand, knock or end from the guide", async () => {
  cluster.publish("site", ...SMALL);
  const gus = await enter("Gus", "guide", PHONE, "guide&video=off");
  const bob = await enter("Bob", "watch", PHONE);
  const post = (nth: number) =>
    ask(cluster, "POST", "calls/site/messages", { text: `No. ${nth}. ${"And so on. ".repeat(9)}` });
  const badge = async () => Number(await bob.locator("#show-chat b").textContent());
  for (let nth = 1; nth <= 12; nth++) await post(nth);
  await expect.poll(badge, soon).toBe(12);
  await openPanel(bob);
  expect(await isUncovered(bob.locator("#chat-tab .log").getByText("No. 1."))).toBe(true);
  const unread = await badge();
  expect([unread > 5, unread < 12]).toEqual([true, true]);
  await post(13);
  await expect.poll(badge, soon).toBe(unread + 1);
  await shoot(bob, "unread");
  await bob.locator("#show-chat").click();
  expect(await badge()).toBeLessThan(unread + 1);
  await bob.locator("#chat-tab .log").evaluate((it) => it.scrollTo(0, it.scrollHeight));
  await expect.poll(badge, soon).toBe(0);

  await openPanel(gus);
  await bob.evaluate(() => viewer.room.raiseHand(true));
  await ask(cluster, "POST", "calls/site/lock");
  await openPage(browser, cluster.link("site", "name=Kim", cluster.sharedToken));
  const [hand, knock] = [gus.getByText("1 hand is up"), gus.getByText("1 knocking")];
  await Promise.all([hand.waitFor(), knock.waitFor()]);
  // Marks take no taps, and so would not be found at their own middles.
  await gus.locator("header").evaluate((it) => it.style.setProperty("pointer-events", "auto"));
  for (const viewport of [{ width: PHONE.height, height: PHONE.width }, PHONE]) {
    await gus.setViewportSize(viewport);
    await shoot(gus, `guide-signs-${viewport.width}`);
    for (const it of [hand, knock, gus.locator(".send")])
      expect([await isUncovered(it), await isInWindow(it)]).toEqual([true, true]);
  }
  await ask(cluster, "POST", "calls/site/close");
  await gus.getByText("The call has ended").waitFor();
  await shoot(gus, "guide-ended");
  expect(await isUncovered(gus.getByText("The call has ended"))).toBe(true);
  await say(gus, "Goodbye");
  await gus.getByText("You are not in the call now").waitFor();
});

test("a site replaces the player's words and colours, and the first picture comes before the notes", async () => {
  cluster.publish("site", ...SMALL);
  const { token } = await ask(cluster, "POST", "calls/site/tokens", {
    viewer: "Ann",
    right: "speak",
  });
  const relay = String(cluster.relays[0]?.url);
  const page = await openPage(browser, "about:blank", { viewport: DESKTOP });
  const body = `<script type="module" src="${relay}panorelay.js"></script>
    <style>panorelay-viewer { --panorelay-accent: #f0f } ::part(panel) { border-radius: 0 }</style>
    <panorelay-viewer relay="${relay}" call="site" token="${token}" name="Send"></panorelay-viewer>
    <script>document.querySelector("panorelay-viewer").strings = {
      Send: "Senden", People: "Leute", "{n} watching": "Zuschauer: {n}", "No notes yet.": "Keine." }</script>`;
  const site = createServer((_, answer) => answer.setHeader("Content-Type", "text/html").end(body));
  await once(site.listen(0, "127.0.0.1").unref(), "listening");
  let statusThen: string | undefined;
  await page.route("**/notes.js", async (it) => {
    statusThen = await page.evaluate(() => viewer.status);
    await it.continue();
  });
  await page.goto(`http://127.0.0.1:${(site.address() as AddressInfo).port}/`);
  await page.getByTitle("Leute").click();
  await page.getByText("Zuschauer: 1").waitFor();
  await openPanel(page);
  expect(statusThen).toBe("live");
  await say(page, "Send");
  await expect.poll(read(page, "chat"), soon).toEqual(["Send"]);
  const styleOf = (selector: string, name: string) =>
    page
      .locator(selector)
      .evaluate((it, name) => getComputedStyle(it).getPropertyValue(name), name);
  expect(await page.locator(".send").textContent()).toBe("Senden");
  expect(await styleOf(".send", "background-color")).toBe("rgb(255, 0, 255)");
  expect(await styleOf(".written", "border-radius")).toBe("0px");
  await page.locator("#show-notes").click();
  await page.getByText("Keine.").waitFor();
});
