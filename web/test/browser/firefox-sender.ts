/**
 * Has Firefox make a call at the owner's link that it is given, go live and stop. It is a program of
 * its own, since Firefox is driven through a socket on its own host.
 */

import { spawnSync } from "node:child_process";
import puppeteer from "puppeteer-core";
import { PATIENCE_MS } from "./harness";

const found = spawnSync("sh", ["-c", "command -v firefox-esr"], { encoding: "utf8" });
const browser = await puppeteer.launch({
  browser: "firefox",
  executablePath: process.env.FIREFOX ?? found.stdout.trim(),
  acceptInsecureCerts: true,
  timeout: PATIENCE_MS,
  extraPrefsFirefox: {
    "media.navigator.streams.fake": true,
    "media.navigator.permission.disabled": true,
  },
});
try {
  const page = await browser.newPage();
  page.setDefaultTimeout(PATIENCE_MS);
  await page.goto(String(process.env.OWNER_LINK));
  await page.locator("[name=title]").fill("Hall");
  await page.locator("::-p-text(New call)").click();
  // Its camera is 4:3.
  for (const button of [".send", ".go-live .sphere", ".start[aria-disabled=false]"]) {
    await page.locator(button).click();
  }
  await page.locator("::-p-text(Live · recording)").wait();
  await page.locator("::-p-text(You are live.)").wait();
  await page.locator(".uplink::-p-text(Sending)").wait();
  await page.locator(".start").click();
  await page.locator("::-p-text(Camera reconnecting)").wait();
} finally {
  await browser.close();
}
