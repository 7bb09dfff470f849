/** What is typed ends only when its user ends it, and is saved once. */

import { join } from "node:path";
import type { Browser, Page } from "playwright-core";
import { afterAll, afterEach, beforeAll, expect, test } from "vitest";
import type { Note } from "../../src/notes/api";
import {
  Cluster,
  isInWindow,
  isUncovered,
  launch,
  openPage,
  PATIENCE_MS,
  PHONE,
  SMALL,
} from "./harness";
import { ask, closePages, recordedFor, recordingOf } from "./replays";

const NOTES = "calls/site/notes";
const soon = { timeout: PATIENCE_MS };

let [cluster, browser]: [Cluster, Browser] = [] as never;
beforeAll(async () => {
  [cluster, browser] = await Promise.all([Cluster.start(), launch()]);
  await ask(cluster, "POST", "calls", { name: "site", title: "Block B" });
  cluster.publish("site", ...SMALL, "--record");
  await recordedFor(cluster, "site", 3);
});
afterEach(async () => {
  await closePages(browser);
  for (const { id } of await notes()) await ask(cluster, "DELETE", `${NOTES}/${id}`);
});
afterAll(() => Promise.all([browser.close(), cluster.stop()]));

const notes = async (): Promise<Note[]> => (await ask(cluster, "GET", NOTES)).notes;
const texts = async () => (await notes()).map((it) => it.text).sort();
const button = (page: Page, name: string) => page.getByRole("button", { name, exact: true });
const shoot = (page: Page, name: string) =>
  process.env.SHOTS && page.screenshot({ path: join(process.env.SHOTS, `${name}.png`) });

async function enter(right: string, settings: string): Promise<Page> {
  const { token } = await ask(cluster, "POST", "calls/site/tokens", { viewer: right, right });
  const page = await openPage(browser, cluster.link("site", settings, token), { viewport: PHONE });
  await page.locator("#written").waitFor();
  return page;
}

/** Presses a key on the picture, at a moment when it is live. Only then may a note be begun. */
const press = (page: Page, key: string) =>
  page.waitForFunction((key) => {
    const event = new KeyboardEvent("keydown", { key, bubbles: true });
    if (viewer.status !== "live" || !viewer.room.view) return false;
    viewer.canvas.dispatchEvent(event);
    return true;
  }, key);

/** Opens the messages, although news of a note may have chosen the other tab. */
async function openChat(page: Page): Promise<void> {
  await page.locator("#written").press("Enter");
  await page.locator("#show-chat").click();
  await page.locator("#chat-tab input").focus();
}

async function begin(page: Page, text: string): Promise<void> {
  await press(page, "n");
  await page.locator(".aim").press("Enter");
  await page.locator("textarea").fill(text);
}

async function save(page: Page): Promise<void> {
  await page.locator(".save").click();
  await page.locator(".editor").waitFor({ state: "hidden" });
}

/** Presses *Go back* or *Live*, and waits until the new player has its panel. */
async function change(page: Page, to: "replay" | "live"): Promise<void> {
  await page.waitForFunction((plays) => {
    if (plays && !viewer.room.hasRecording) return false;
    viewer.canvas.parentElement?.querySelector<HTMLElement>("#back")?.click();
    return true;
  }, to === "replay");
  await page.waitForFunction((plays) => "moment" in viewer === plays, to === "replay");
  await page.locator("#written").waitFor({ state: "attached" });
}

/** Has the server act on a page's next new note. Its answer waits for `until`, or else breaks off. */
async function spoilAnswer(page: Page, until?: Promise<unknown>): Promise<void> {
  let isDue = true;
  await page.route(`**/${NOTES}`, async (route) => {
    if (!isDue || route.request().method() !== "POST") return route.fallback();
    const response = await route.fetch({ timeout: PATIENCE_MS });
    // The player tries again by itself after such a failure.
    if (response.status() >= 500) return route.fulfill({ response });
    isDue = false;
    await until;
    return route.fulfill(until ? { response } : { response, body: "{" });
  });
}

/** Attaches a transparent picture whose left half has a colour. */
async function attachDrawing(page: Page, colour: string): Promise<void> {
  const url = await page.evaluate((fillStyle) => {
    const canvas = document.createElement("canvas");
    Object.assign(canvas.getContext("2d") ?? ({} as never), { fillStyle }).fillRect(0, 0, 150, 150);
    return canvas.toDataURL();
  }, colour);
  await attach(page, Buffer.from(String(url.split(",")[1]), "base64"));
}

const attach = (page: Page, buffer: Buffer) =>
  page.locator("[type=file]").setInputFiles({ name: "a.png", mimeType: "image/png", buffer });

/** How light the two halves of a note's photograph are, from 0 for black to 2 for white. */
const halvesOf = (page: Page) =>
  page.locator(".pictures [aria-label=Photo]").evaluate((canvas: HTMLCanvasElement) => {
    const at = (x: number) => canvas.getContext("2d")?.getImageData(x, 75, 1, 1).data[0];
    return [75, 225].map((x) => Math.round(Number(at(x)) / 128));
  });

test("a note and a message outlast Go back, Live, Escape and a reload, and the note keeps its moment", async () => {
  const ann = await enter("speak", "");
  const [message, text] = [ann.locator("#chat-tab input"), ann.locator("textarea")];
  await openChat(ann);
  await message.fill("Is that the");
  await ann.evaluate(() => viewer.eye.turn(40, 0));
  await begin(ann, "Crack in the");
  await ann.locator(".author").fill("Ann");
  await attachDrawing(ann, "#000");
  await ann.evaluate(() => viewer.eye.turn(50, 0));
  await change(ann, "replay");
  await text.waitFor();
  expect(await text.inputValue()).toBe("Crack in the");
  await shoot(ann, "draft-in-replay");
  await text.fill("Crack in the pillar");
  await change(ann, "live");
  await text.press("Escape");
  await press(ann, "n");
  await ann.getByText("Save or cancel this note first.").waitFor();
  await shoot(ann, "draft-resumed");
  for (const part of [ann.locator(".save"), text])
    expect([await isUncovered(part), await isInWindow(part)]).toEqual([true, true]);
  await save(ann);
  const [note] = await notes();
  expect(note).toMatchObject({ text: "Crack in the pillar", author: "Ann", has_photo: true });
  expect(note?.yaw_deg).toBeCloseTo(40);
  await ann.locator("#show-chat").click();
  expect(await message.inputValue()).toBe("Is that the");

  // A form with nothing in it gives way to a new note.
  await begin(ann, "");
  await text.press("Escape");
  await begin(ann, "Damp");
  await save(ann);
  expect((await notes())[1]?.yaw_deg).toBeCloseTo(90);

  await begin(ann, "Mould");
  await attachDrawing(ann, "#000");
  await ann.locator(".preview canvas").waitFor();
  await ann.reload();
  await text.waitFor();
  expect([await text.inputValue(), await message.inputValue()]).toEqual(["Mould", "Is that the"]);
  await save(ann);
  const mould = (await notes())[2];
  expect(mould).toMatchObject({ text: "Mould", author: "Ann", has_photo: true });
  expect(mould?.yaw_deg).toBeCloseTo(90);
  await ann.reload();
  await message.waitFor();
  expect(await ann.locator(".editor").getAttribute("hidden")).toBe("");
});

test("two frames of one call each keep their message through a reload", async () => {
  const ann = await enter("speak", "name=Ann");
  const body = `<iframe width=360 height=300 src="${ann.url()}"></iframe>`.repeat(2);
  const address = new URL("/two-frames", ann.url()).href;
  await ann.route(address, (route) => route.fulfill({ contentType: "text/html", body }));
  await ann.goto(address);
  const frames = [0, 1].map((nth) => ann.frameLocator("iframe").nth(nth));
  const fields = frames.map((it) => it.locator("#chat-tab input"));
  for (const [nth, frame] of frames.entries()) {
    await frame.locator("#written").dispatchEvent("click");
    await fields[nth]?.fill(`Frame ${nth}`);
  }
  await ann.reload();
  const typed = async () => (await Promise.all(fields.map((it) => it.inputValue()))).sort();
  await expect.poll(typed, soon).toEqual(["Frame 0", "Frame 1"]);
});

test("a note is saved once, and never behind a Cancel, when its answer is slow or lost", async () => {
  const ann = await enter("speak", "name=Ann");
  let answer = (_: unknown) => {};
  await spoilAnswer(
    ann,
    new Promise((resolve) => {
      answer = resolve;
    }),
  );
  await begin(ann, "Slow");
  await ann.locator(".save").click();
  await expect.poll(texts, soon).toEqual(["Slow"]);
  await ann.locator(".cancel").dispatchEvent("click");
  expect(await button(ann, "Cancel").isDisabled()).toBe(true);
  expect(await ann.locator("textarea").isEditable()).toBe(false);
  await change(ann, "replay");
  await button(ann, "Saving…").waitFor();
  answer(0);
  await ann.locator(".editor").waitFor({ state: "hidden" });
  await change(ann, "live");

  await spoilAnswer(ann);
  await begin(ann, "Lsot");
  await ann.locator(".save").click();
  await ann.getByText("The note may not be saved").waitFor();
  await ann.locator("textarea").fill("Lost");
  await save(ann);
  expect(await texts()).toEqual(["Lost", "Slow"]);

  await spoilAnswer(ann, new Promise(() => {}));
  await begin(ann, "Reloaded");
  await ann.locator(".save").click();
  await expect.poll(texts, soon).toContain("Reloaded");
  await ann.reload();
  await ann.getByText("This note may not be saved.").waitFor();
  await save(ann);
  expect(await texts()).toEqual(["Lost", "Reloaded", "Slow"]);

  await spoilAnswer(ann);
  await begin(ann, "Unwanted");
  await ann.locator(".save").click();
  await ann.getByText("The note may not be saved").waitFor();
  await button(ann, "Cancel").click();
  await ann.getByText("The note was sent before you cancelled it.").waitFor();
  await ann.locator("#notes-tab .log").getByText("Unwanted").waitFor();
  await shoot(ann, "cancelled");
});

test("a change is kept when another changes or deletes the note meanwhile", async () => {
  const ann = await enter("speak", "name=Ann");
  await begin(ann, "First");
  await save(ann);
  const path = `${NOTES}/${(await notes())[0]?.id}`;
  await button(ann, "Change").click();
  await ann.locator("textarea").fill("Mine");
  await ask(cluster, "PATCH", path, { text: "Theirs, at length. ".repeat(40) });
  await ann.locator(".save").click();
  await ann.getByText("It now says: Theirs").waitFor();
  await shoot(ann, "conflict");
  expect(await isUncovered(ann.locator(".save"))).toBe(true);
  await save(ann);
  expect(await texts()).toEqual(["Mine"]);

  await button(ann, "Change").click();
  await ann.locator("textarea").fill("Mine again");
  await ask(cluster, "DELETE", path);
  await ann.locator(".save").click();
  await ann.getByText("This note has been deleted meanwhile.").waitFor();
  await save(ann);
  expect(await texts()).toEqual(["Mine again"]);
});

test("a guide sees a photo, which can be transparent, unreadable or removed, and is marked as the guide", async () => {
  const gus = await enter("guide", "guide&video=off");
  await openChat(gus);
  await gus.locator("#chat-tab input").fill("Welcome");
  await button(gus, "Send").click();
  await gus.locator("#chat-tab mark").getByText("guide").waitFor();
  await gus.locator("#show-notes").click();
  await gus.evaluate(() => viewer.eye.turn(40, 0));
  await button(gus, "Add a note").click();
  await gus.locator("textarea").fill("Plan");
  await attach(gus, Buffer.from("not a picture"));
  await gus.getByText("This browser cannot read that photo.").waitFor();
  await attachDrawing(gus, "#000");
  await gus.locator(".preview canvas").waitFor();
  await shoot(gus, "preview");
  await save(gus);
  await gus.locator(".pictures canvas").waitFor();
  await shoot(gus, "guide-photo");
  expect(await halvesOf(gus)).toEqual([0, 2]);
  expect(await notes()).toMatchObject([{ author: "Guide", yaw_deg: 0 }]);

  await button(gus, "Change").click();
  await button(gus, "Remove photo").click();
  await attachDrawing(gus, "#fff");
  await save(gus);
  await expect.poll(() => halvesOf(gus), soon).toEqual([2, 1]);
  await button(gus, "Change").click();
  await button(gus, "Remove photo").click();
  await save(gus);
  expect(await notes()).toMatchObject([{ has_photo: false }]);

  const ann = await enter("speak", "name=Guide");
  await openChat(ann);
  await ann.locator("#chat-tab input").fill("Follow me");
  await button(ann, "Send").click();
  await expect.poll(() => ann.locator("#chat-tab li").count(), soon).toBe(2);
  expect(await ann.locator("#chat-tab mark").allTextContents()).toEqual(["guide", ""]);
  await shoot(ann, "marks");
});

test("a guide sees a note's spot on a map, and a latecomer is told why it cannot go back to it", async () => {
  await recordedFor(cluster, "site", 15);
  const { take } = await ask(cluster, "POST", NOTES, { text: "Now" });
  await ask(cluster, "POST", NOTES, { text: "Early", take, at_s: 0.5, yaw_deg: 90, pitch_deg: 45 });
  const [gus, bob] = [await enter("guide", "guide&video=off"), await enter("watch", "name=Bob")];
  for (const page of [gus, bob]) {
    await page.locator("#written").press("Enter");
    await page.locator("#show-notes").click();
    await page.locator("#notes-tab .head", { hasText: "Early" }).click();
  }
  const marker = gus.locator("#notes-tab .map .marker");
  await marker.waitFor();
  expect(await marker.evaluate(({ style }) => [style.left, style.top])).toEqual(["75%", "25%"]);
  await shoot(gus, "guide-spot");
  await button(bob, "Go back to it").click();
  await bob.getByText("You cannot play its moment.").waitFor();
  await shoot(bob, "latecomer");
});

test("a pasted text that is too long stays whole, and its limit is named", async () => {
  const ann = await enter("speak", "name=Ann");
  const long = "x".repeat(1001);
  await openChat(ann);
  await ann.keyboard.insertText(long);
  await ann.keyboard.press("Enter");
  await ann.getByText("A message has at most 500 characters.").waitFor();
  expect(await ann.locator("#chat-tab input").inputValue()).toBe(long);
  await begin(ann, "");
  await ann.keyboard.insertText(long);
  await ann.locator(".save").click();
  await ann.getByText("A note has at most 1000 characters, and this has 1001.").waitFor();
});

test("in the report, saving or deleting one note leaves what is typed in another", async () => {
  for (const text of ["One", "Two", "Three"]) await ask(cluster, "POST", NOTES, { text });
  const { origin, hash } = new URL(cluster.link("site"));
  const report = await openPage(browser, `${origin}/report${hash}&call=site`, { viewport: PHONE });
  await report.locator("#print:enabled").waitFor();
  await report.getByText(/Its links work until \w+/).waitFor();
  const order = await report.locator(".text").allTextContents();
  const row = (text: string) => report.locator("li").nth(order.indexOf(text));
  for (const text of ["One", "Two"]) {
    await row(text).locator(".edit").click();
    await row(text).locator("textarea").fill(`${text}, changed`);
  }
  await row("One").locator(".edit").click();
  await row("One").locator(".text").getByText("One, changed").waitFor();
  expect(await row("Two").locator("textarea").inputValue()).toBe("Two, changed");
  report.on("dialog", (dialog) => dialog.accept());
  await row("Three").locator(".erase").click();
  await report.getByText("2 notes").waitFor();

  const two = (await notes()).find((it) => it.text === "Two");
  await ask(cluster, "PATCH", `${NOTES}/${two?.id}`, { text: "Theirs" });
  await button(report, "Save").click();
  await report.locator("li").getByText("It now says: Theirs").waitFor();
  await shoot(report, "report-conflict");
  await button(report, "Save").click();
  await expect.poll(texts, soon).toEqual(["One, changed", "Two, changed"]);
});

test("the links of a report are named under Share, and a deleted recording has no empty report", async () => {
  const camera = cluster.publish("shed", ...SMALL, "--record");
  await recordedFor(cluster, "shed", 1);
  await ask(cluster, "POST", "calls/shed/notes", { text: "Rot" });
  await camera.stop();
  await expect.poll(async () => (await recordingOf(cluster, "shed")).ended, soon).toBe(true);
  const [{ origin, hash }, { id }] = [
    new URL(cluster.link("")),
    await recordingOf(cluster, "shed"),
  ];
  const report = await openPage(browser, `${origin}/report${hash}&call=shed&recording=${id}`);
  await report.getByText("Rot").waitFor();
  const owner = await openPage(browser, `${origin}/owner${hash}`, { viewport: PHONE });
  const row = owner.locator("#recordings li", { hasText: "shed" });
  await row.locator(".share").click();
  await row.getByText("The links in this call's reports").waitFor();
  await row.scrollIntoViewIfNeeded();
  await shoot(owner, "links-of-reports");
  const asked = owner.waitForEvent("dialog").then((it) => it.accept().then(() => it.message()));
  await row.getByRole("button", { name: "Delete" }).click();
  expect(await asked).toContain("Its notes go too.");
  await row.waitFor({ state: "detached" });
  await report.reload();
  await report.getByText("this recording has been deleted").waitFor();
  await shoot(report, "deleted");
  expect(await report.locator("#print").isDisabled()).toBe(true);
});

test("a replay's notes go when its link is revoked", async () => {
  await ask(cluster, "POST", NOTES, { text: "Private" });
  const shares = `recordings/site/${(await recordingOf(cluster, "site")).id}/shares`;
  const { id, link } = await ask(cluster, "POST", shares, {});
  const cat = await openPage(browser, link.replace("https:", "http:"));
  await cat.locator("#written").press("Enter");
  await cat.locator("#notes-tab .log").getByText("Private").waitFor();
  await ask(cluster, "DELETE", `${shares}/${id}`);
  await cat.waitForFunction(() => viewer.status === "denied");
  expect(await cat.locator("#notes-tab li, .note-marks button").count()).toBe(0);
});
