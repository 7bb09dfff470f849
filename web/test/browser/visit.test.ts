/** A visit's page, as an owner meets it on a phone. */

import type { Page } from "playwright-core";
import { afterEach, beforeEach, expect, test } from "vitest";
import { PATIENCE_MS, PHONE } from "./harness";
import { linkOf, Site } from "./site";

const SOURCE =
  "-re -f lavfi -i testsrc2=s=768x384:r=10 -preset ultrafast -tune zerolatency -g 10 -c:v libx264";
const patiently = { timeout: PATIENCE_MS };

let site: Site;
beforeEach(async () => {
  site = await Site.start("--keep-size");
});
afterEach(() => site.stop());

const fitsWindow = (page: Page) =>
  page.evaluate(() => document.documentElement.scrollWidth <= innerWidth);
const captionOf = (page: Page, title: string) =>
  page.getByRole("figure").filter({ hasText: title }).last().locator("output").textContent();

test("a call that was not recorded has a page that says who came and how the picture was", async () => {
  const owner = await site.open(await site.ownerLink(), PHONE);
  await owner.getByLabel("Title").fill("Block B");
  await owner.getByLabel("Record", { exact: true }).uncheck();
  await owner.getByRole("button", { name: "New call" }).click();
  await owner.getByRole("link", { name: "Visits" }).click();
  await owner.getByText("has had no visit").waitFor();
  const visits = owner.url();
  await owner.getByRole("link", { name: "All calls" }).click();

  const guest = await site.open(await linkOf(owner, "Watch"), PHONE);
  const guide = await site.open(await linkOf(owner, "Open"), PHONE);
  await guide.goto(await linkOf(guide, "Talk to the viewers"));
  await site.push(owner, "RTMP", SOURCE, { stdio: "ignore" });
  for (const it of [guest, guide]) await it.waitForFunction(() => viewer.status === "live");
  // A relay reads its viewers every five seconds.
  await guest.waitForTimeout(7000);
  owner.once("dialog", (dialog) => dialog.accept());
  const end = owner.getByRole("button", { name: "End now" });
  await end.click();
  // The card changes when the call has ended, and a click can miss a link that moves.
  await end.waitFor({ state: "hidden" });
  await owner.getByRole("link", { name: "Visits" }).click();
  // A reload before the page has come would load the list of calls again.
  await owner.waitForURL(visits);
  const summary = async () => {
    await owner.reload();
    await owner.getByText(/Not recorded|no visit/).waitFor();
    return owner.locator(".summary").textContent();
  };
  await expect.poll(summary, patiently).toMatch(/^\d+:\d\d · 2 stays · Not recorded$/);
  expect(await owner.title()).toBe("Block B · panorelay");
  expect(await captionOf(owner, "Width")).toMatch(/768 px$/);

  const guides = owner.locator(".list summary", { hasText: "Guide" });
  expect(await guides.textContent()).toMatch(/stayed (?!0:00)\d+:\d\d/);
  const viewers = owner.locator(".list summary", { hasText: "Viewer" });
  expect(await viewers.textContent()).toMatch(/stayed (?!0:00)\d+:\d\d/);
  await viewers.click();
  await owner.locator(".list .plot").first().press("ArrowRight");
  expect(await captionOf(owner, "Bitrate")).toMatch(/: \d+\.\d Mbit\/s$/);
  expect(await fitsWindow(owner)).toBe(true);
  await owner.getByLabel("Name").fill("nobody");
  await owner.getByLabel("Name").press("Enter");
  await owner.getByText("Nobody of that name came.").waitFor();

  await owner.getByRole("link", { name: "All calls" }).click();
  owner.once("dialog", (dialog) => dialog.accept());
  await owner.getByRole("button", { name: "Delete call" }).click();
  await owner.getByText("Visits of deleted calls").waitFor();
  await owner.reload();
  await owner.getByText("Visits of deleted calls").click();
  await owner.getByRole("link", { name: "Block B" }).click();
  await owner.getByText("2 stays").waitFor();
});

test("a recording leads to its visit, whose findings name each cause and lead to their viewer", async () => {
  const owner = await site.makeCall("Block B");
  await owner.setViewportSize(PHONE);
  await site.push(owner, "RTMP", SOURCE, { stdio: "ignore" });
  const details = owner.getByRole("link", { name: "Details" });
  await details.waitFor();
  const addNote = async () => {
    const Authorization = `Bearer ${localStorage.getItem("panorelay-owner")}`;
    const headers = { Authorization, "Content-Type": "application/json", "Idempotency-Key": "a" };
    const [{ call, id }] = (await (await fetch("api/recordings", { headers })).json()).recordings;
    const body = JSON.stringify({ text: "At the door", take: id, at_s: 0 });
    const answer = await fetch(`api/calls/${call}/notes`, { method: "POST", headers, body });
    return answer.ok || answer.text();
  };
  await expect.poll(() => owner.evaluate(addNote), patiently).toBe(true);
  const visit = await owner.context().newPage();
  const notes = visit.getByRole("button", { name: "Notes" });
  await visit.goto(new URL(String(await details.getAttribute("href")), owner.url()).href);
  // The visit is known a few seconds after its recording.
  const isKnown = async () => {
    await visit.reload();
    await notes.or(visit.locator("#error:not(:empty)")).waitFor();
    return notes.isVisible();
  };
  await expect.poll(isKnown, patiently).toBe(true);
  const [report] = await Promise.all([owner.context().waitForEvent("page"), notes.click()]);
  await report.locator("#print:enabled").waitFor();
  expect(await report.locator(".text").allTextContents()).toEqual(["At the door"]);

  const name = `<i>${"Ann".repeat(20)}</i>`;
  await owner.route("**/api/visits/*/*", async (route) => {
    const minute = { from_ms: Date.now(), to_ms: Date.now(), problem: null, participant: null };
    const findings = [
      { ...minute, cause: "camera", problem: "thin_uplink" },
      { ...minute, cause: "camera", problem: "short_tiler" },
      { ...minute, cause: "viewer_link", participant: 7, name },
    ];
    const isSought = route.request().url().includes("search=7");
    const ann = { id: 7, name, joined_ms: 0, seconds: 60, stays: [], minutes: [] };
    const visit = { began_ms: Date.now(), end_ms: null, record: true, stays: 100_000, next: null };
    const page = { ...visit, findings, minutes: [], events: [], viewers: isSought ? [ann] : [] };
    await route.fulfill({ json: { ...page, next_from_ms: null } });
  });
  await details.click();
  await owner.getByText("The camera's uplink was too thin").waitFor();
  await owner.getByText("The server was short of cores").waitFor();
  await owner.getByText(`${name} had a bad link`).waitFor();
  await owner.getByRole("button", { name: "Show", exact: true }).click();
  await owner.getByText("No minute of this viewer is kept").waitFor();
  expect(await fitsWindow(owner)).toBe(true);
});
