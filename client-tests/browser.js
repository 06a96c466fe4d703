// Gives each test of the importing file a new page in headless Chromium.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { after, afterEach, beforeEach } from "node:test";
import { chromium } from "playwright-core";

const browser = await chromium.launch({
  executablePath:
    process.env.CHROMIUM ?? execFileSync("which", ["chromium"], { encoding: "utf8" }).trim(),
  args: [
    "--disable-gpu",
    "--disable-quic",
    "--disable-background-networking",
    "--disable-component-update",
    "--disable-sync",
  ],
});

/** @type {import("playwright-core").Page} */
export let page;
/** @type {string[]} Script errors and policy violations. */
let problems;
/** @type {Set<string>} */
let requestedOrigins;

beforeEach(async () => {
  page = await browser.newPage({ viewport: { width: 1440, height: 900 } });
  page.setDefaultTimeout(60_000);
  problems = [];
  requestedOrigins = new Set();
  page.on("pageerror", (error) => problems.push(error.message));
  page.on(
    "console",
    (message) =>
      /Content Security Policy|Trusted/.test(message.text()) && problems.push(message.text()),
  );
  page.on("request", (request) => requestedOrigins.add(new URL(request.url()).origin));
});

afterEach(async () => {
  const pageOrigin = new URL(page.url()).origin;
  await page.close();
  assert.deepEqual(problems, []);
  assert.deepEqual([...requestedOrigins], [pageOrigin]);
});

after(() => browser.close());

/**
 * @param {string} selector
 * @param {string | RegExp} text
 */
export function waitForText(selector, text) {
  return page.locator(selector).filter({ hasText: text }).first().waitFor();
}
