/** *Go live* from Firefox, which has only VP8 until it has downloaded its plug-in for H.264. */

import { spawnSync } from "node:child_process";
import { mkdtempSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import puppeteer from "puppeteer-core";
import { expect, onTestFinished, test } from "vitest";
import { PATIENCE_MS, Program } from "./harness";

const ANY_PORTS = ["https", "relay", "rtmp", "rtmps", "srt"].flatMap((it) => [`--${it}-port`, "0"]);

test("Firefox goes live, once the owner has said that its picture is a sphere", async () => {
  const folder = mkdtempSync(join(tmpdir(), "panorelay-site-"));
  const server = new Program(["serve", "--data", folder, "--address", "127.0.0.1", ...ANY_PORTS]);
  const found = spawnSync("sh", ["-c", "command -v firefox-esr"], { encoding: "utf8" });
  const browser = await puppeteer.launch({
    browser: "firefox",
    executablePath: process.env.FIREFOX ?? found.stdout.trim(),
    acceptInsecureCerts: true,
    timeout: PATIENCE_MS,
    extraPrefsFirefox: {
      "media.navigator.streams.fake": true,
      "media.navigator.permission.disabled": true,
      "media.peerconnection.ice.loopback": true,
    },
  });
  onTestFinished(async () => {
    await Promise.all([browser.close(), server.stop()]);
    rmSync(folder, { recursive: true });
  });
  const page = await browser.newPage();
  page.setDefaultTimeout(PATIENCE_MS);
  await page.goto(String((await server.printed(/Ctrl-C/)).match(/https:\S+/)));
  await page.locator("[name=title]").fill("Hall");
  await page.locator("::-p-text(New call)").click();
  for (const button of [".send", ".go-live .sphere", ".start[aria-disabled=false]"]) {
    await page.locator(button).click();
  }
  await page.locator("::-p-text(Live · recording)").wait();
  await page.locator("::-p-text(You are live.)").wait();
  await page.locator(".uplink::-p-text(Sending)").wait();
  await page.locator(".start").click();
  await page.locator("::-p-text(Camera reconnecting)").wait();
  expect(await server.printed(/protocol="whip"/)).not.toContain("WARN");
});
