// Drives /_ui in headless Chromium. Screenshots go to target/screenshots.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { after, afterEach, beforeEach, test } from "node:test";
import { chromium } from "playwright-core";
import { CLUSTER_URL, createClient } from "./cluster.js";
import { createLargeCluster } from "./large-cluster.js";

const MARKUP = "<img src=x onerror=alert(1)>";
const client = createClient();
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
let page;
/** @type {string[]} Script errors, policy violations and requests to other origins. */
let problems;

beforeEach(async () => {
  page = await browser.newPage({ viewport: { width: 1440, height: 900 } });
  page.setDefaultTimeout(60_000);
  problems = [];
  page.on("pageerror", (error) => problems.push(error.message));
  page.on(
    "console",
    (message) =>
      /Content Security Policy|Trusted/.test(message.text()) && problems.push(message.text()),
  );
  page.on(
    "request",
    (request) => request.url().startsWith(`${CLUSTER_URL}/`) || problems.push(request.url()),
  );
});

afterEach(async () => {
  await page.close();
  assert.deepEqual(problems, []);
});

after(async () => {
  await browser.close();
  await client.indices.delete({ index: "status-*" });
  await client.close();
});

/**
 * @param {string} selector
 * @param {string | RegExp} text
 */
function waitForText(selector, text) {
  return page.locator(selector).filter({ hasText: text }).first().waitFor();
}

/** @param {ReturnType<typeof createLargeCluster>} cluster */
async function openSyntheticCluster({ status, shardMap }) {
  await page.route("**/_ui/status", (route) => route.fulfill({ json: status }));
  await page.route("**/_ui/shards", (route) => route.fulfill({ json: shardMap }));
  await page.route("**/_cluster/allocation/explain*", (route) =>
    route.fulfill({ json: { allocate_explanation: `waiting for node [${shardMap.nodes[137]}]` } }),
  );
  await page.goto(`${CLUSTER_URL}/_ui`);
  await waitForText("#shard-summary", "copies: 24,000");
}

test("shows the master, the nodes and why a replica is unassigned", async () => {
  const { body: health } = await client.cluster.health();
  await client.indices.create({
    index: "status-cars",
    body: { settings: { number_of_replicas: health.number_of_data_nodes } },
  });
  const response = await page.goto(`${CLUSTER_URL}/_ui`);
  assert.match(
    response?.headers()["content-security-policy"] ?? "",
    /^default-src 'none'; script-src 'self';/,
  );

  await waitForText("#health", "yellow");
  await waitForText("#masters .node", /elected master, v\d+/);
  await waitForText("#unassigned li", /status-cars\[0\] replica: .+copy/);
  assert.equal(await page.locator(".node").count(), health.number_of_nodes);
  await page.screenshot({ path: "target/screenshots/small-cluster.png", fullPage: true });
});

test("plots the latency of searches and writes", async () => {
  await page.goto(`${CLUSTER_URL}/_ui`);
  let plotted = false;
  const waiting = Promise.all(
    ["search", "write"].map((name) => waitForText(`#${name}-figures`, /p99 [\d.]+ ms/)),
  ).finally(() => (plotted = true));
  while (!plotted) {
    await client.index({ index: "status-traffic", id: "1", body: { price: 1 } });
    await client.search({ index: "status-traffic" });
  }
  await waiting;
});

test("draws 24,000 copies of 400 nodes, and identifies the shard under the pointer", async () => {
  await openSyntheticCluster(createLargeCluster());
  await waitForText("#node-summary", "401 current, 1 lagging, 1 offline");
  await waitForText("#masters .node", "3 behind");
  await waitForText("#recoveries tr", /20% of 25.0 GB.*4 min 0 s/);
  await waitForText("#unassigned li", "waiting for node [data-137]");
  await page.screenshot({ path: "target/screenshots/large-cluster.png", fullPage: true });
  assert.ok(
    ((await page.locator("#shard-map").boundingBox())?.height ?? Infinity) <= 900,
    "the map fits one screen",
  );

  await page.locator("#shard-map").hover({ position: { x: 142, y: 4 } });
  await waitForText(
    "#shard-detail",
    "listings-000[0]: primary started on data-0; replica started on data-200",
  );
  await page.locator("#index-filter").fill("-01");
  await waitForText("#shard-summary", "indices: 10, copies: 2,000");
});

test("renders index and node names as text", async () => {
  const cluster = JSON.parse(
    JSON.stringify(createLargeCluster()).replaceAll(/listings-|data-|master-/g, MARKUP),
  );
  await openSyntheticCluster(cluster);
  await page.locator("#shard-map").hover({ position: { x: 142, y: 4 } });
  for (const selector of ["#summary", "#masters", "#recoveries", "#unassigned", "#shard-detail"]) {
    await waitForText(selector, MARKUP);
  }
  assert.equal(await page.locator("img[onerror]").count(), 0);
});

test("stops showing green and a started primary when the node does not respond", async () => {
  const cluster = createLargeCluster();
  await openSyntheticCluster({ ...cluster, status: { ...cluster.status, health: "green" } });
  await waitForText("#health", "green");
  await page.locator("#shard-map").hover({ position: { x: 142, y: 4 } });
  await waitForText("#shard-detail", "primary started");

  await page.route("**/{_ui/status,_metrics}", (route) => route.abort());

  await waitForText("#health", "unknown");
  await waitForText("#error", "does not respond");
  await waitForText("#search-figures", "no data");
  assert.equal(await page.title(), "Wulan Search: unknown");
  assert.equal(await page.locator("#shard-detail").textContent(), "");
});

test("updates the described shard, and marks a closed index and a replaced disk", async () => {
  const cluster = createLargeCluster();
  await openSyntheticCluster(cluster);
  await page.locator("#shard-map").hover({ position: { x: 142, y: 4 } });
  await waitForText("#shard-detail", "primary started");

  Object.assign(cluster.shardMap.indices[0], { closed: true }).states[0] = "US";
  cluster.status.nodes.push({ ...cluster.status.nodes[0], online: false, version: null });
  cluster.status.version = ++cluster.shardMap.version;

  await waitForText("#shard-detail", "(closed): primary unassigned");
  await waitForText("#masters .node", "former disk");
});

test("counts refusals as failures, and bounds the p99 of a scroll by its duration", async () => {
  let scrapeCount = 0;
  await page.route("**/_metrics", (route) => {
    scrapeCount++;
    const body = [200, 403].flatMap((status) => {
      const labels = `method="POST",route="/_search/scroll",status="${status}"`;
      return [
        `bucket{${labels},le="2.5"} 0`,
        `bucket{${labels},le="10.0"} ${scrapeCount}`,
        `bucket{${labels},le="+Inf"} ${scrapeCount}`,
        `sum{${labels}} ${5 * scrapeCount}`,
      ].map((series) => `wulan_http_request_duration_seconds_${series}\n`);
    });
    return route.fulfill({ body: body.join("") });
  });
  await page.goto(`${CLUSTER_URL}/_ui`);

  await waitForText("#search-figures", /p99 5000 ms.*1 failures\/s/);
});

test("marks the data as stale while the node does not respond", async () => {
  await page.route("**/_ui/status", (route) => route.abort());
  await page.goto(`${CLUSTER_URL}/_ui`);
  await waitForText("#error", "stale");
  await page.unroute("**/_ui/status");
  await page.locator("#error").waitFor({ state: "hidden" });
});
