// Drives /_ui in headless Chromium. Screenshots go to target/screenshots.

import assert from "node:assert/strict";
import { after, test } from "node:test";
import { page, waitForText } from "./browser.js";
import { CLUSTER_URL, createClient } from "./cluster.js";
import { createLargeCluster } from "./large-cluster.js";

const MARKUP = "<img src=x onerror=alert(1)>";
const client = createClient();

after(async () => {
  await client.indices.delete({ index: "status-*" });
  await client.close();
});

/** @param {ReturnType<typeof createLargeCluster>} cluster */
async function openSyntheticCluster({ status, shardMap }) {
  await page.route("**/_ui/status", (route) => route.fulfill({ json: status }));
  await page.route("**/_ui/shards", (route) => route.fulfill({ json: shardMap }));
  await page.route("**/_cluster/allocation/explain*", (route) =>
    route.fulfill({ json: { allocate_explanation: `waiting for node [${shardMap.nodes[137]}]` } }),
  );
  await page.goto(`${CLUSTER_URL}/_ui`);
  await waitForText("#shard-summary", "copies:");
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
  await waitForText("#shard-summary", "copies: 24,000");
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

test("counts the failed items of bulk requests to a blocked index", async () => {
  await client.indices.create({
    index: "status-blocked",
    body: { settings: { "index.blocks.write": true } },
  });
  await page.goto(`${CLUSTER_URL}/_ui`);
  let shown = false;
  const waiting = waitForText(
    "#write-figures",
    /[1-9]\d* requests\/s.*\d+ failed items\/s/,
  ).finally(() => (shown = true));
  while (!shown) {
    const { body } = await client.bulk({ index: "status-blocked", body: [{ index: {} }, {}] });
    assert.equal(body.items[0].index?.status, 403);
  }
  await waiting;
});

test("filters the indices in any letter case, by a wildcard and by an alias", async () => {
  await client.indices.create({ index: "status-boats-2", body: { aliases: { "Sea-Craft": {} } } });
  await page.goto(`${CLUSTER_URL}/_ui`);
  for (const filter of ["BOATS", "status-b*-2", "sea-craft", "absent, *craft"]) {
    await page.locator("#index-filter").fill("boats*");
    await waitForText("#shard-summary", "indices: 0,");
    await page.locator("#index-filter").fill(filter);
    await waitForText("#shard-summary", "indices: 1,");
  }
});

test("shows the whole description of a shard in a narrow window", async () => {
  await openSyntheticCluster(createLargeCluster());
  for (const width of [400, 600, 960, 1024]) {
    await page.setViewportSize({ width, height: 900 });
    await page.locator("#shard-map").hover({ position: { x: 142, y: 4 } });
    await waitForText("#shard-detail", "on data-200");
    const textRight = await page.locator("#shard-detail").evaluate((element) => {
      const range = element.ownerDocument.createRange();
      range.selectNodeContents(element);
      return range.getBoundingClientRect().right;
    });
    assert.ok(textRight <= width - 20, `the text ends at ${textRight} of ${width} px`);
  }
});

/**
 * Returns the labels that the map draws for indices with `names`.
 * @param {string[]} names
 * @param {number} shardCount
 */
async function drawLabels(names, shardCount) {
  const cluster = createLargeCluster();
  cluster.shardMap.indices = names.map((name) => ({
    name,
    states: Array(shardCount).fill("S"),
    nodes: Array(shardCount).fill([0]),
  }));
  await page.addInitScript(() => {
    const { prototype } = globalThis.CanvasRenderingContext2D;
    const { fillText } = prototype;
    prototype.fillText = function (text, x, y) {
      this.canvas.setAttribute(`data-label-${x}-${y}`, text);
      fillText.call(this, text, x, y);
    };
  });
  await openSyntheticCluster(cluster);
  return page.locator("#shard-map").evaluate((canvas) => Object.values(canvas.dataset));
}

for (const shardCount of [1, 100]) {
  test(`gives distinct labels to long names of indices with ${shardCount} shards`, async () => {
    const names = ["bali-cars", "java-cars", "java-cats"].map(
      (middle) => `marketplace-listings-production-${middle}-second-generation-2027`,
    );
    const labels = await drawLabels(names, shardCount);
    assert.equal(new Set(labels).size, names.length, labels.join());
    if (shardCount === 1) assert.deepEqual(labels, names);
  });
}

for (const width of [1280, 390]) {
  test(`gives distinct labels to names that differ in three parts, at ${width} px`, async () => {
    const names = ["sepeda", "kamera", "mobil", "motor", "rumah"].flatMap((category) =>
      ["bali", "bandung", "jakarta", "surabaya", "yogyakarta"].flatMap((city) =>
        [1, 2, 3, 4].map((month) => `listings-${category}-${city}-2027.0${month}-v1`),
      ),
    );
    await page.setViewportSize({ width, height: 900 });
    const labels = await drawLabels(names, 24);
    assert.equal(new Set(labels).size, names.length, labels.join());
    if (width === 1280) assert.deepEqual(labels, names);
  });
}

test("plots a request of over 10 s at its duration, and counts a rare request", async () => {
  let scrapeCount = 0;
  await page.route("**/_metrics", (route) => {
    scrapeCount++;
    const labels = `method="POST",route="/_bulk",status="200"`;
    const body = [
      `bucket{${labels},le="10.0"} 0`,
      `bucket{${labels},le="+Inf"} ${scrapeCount}`,
      `sum{${labels}} ${45 * scrapeCount}`,
    ].map((series) => `wulan_http_request_duration_seconds_${series}\n`);
    return route.fulfill({ body: body.join("") });
  });
  await page.goto(`${CLUSTER_URL}/_ui`);

  await waitForText("#write-figures", "p99 45000 ms1 requests/s");
});

test("closes an explanation, keeps the filter usable and breaks no word on a phone", async () => {
  const cluster = createLargeCluster();
  cluster.shardMap.indices[0].states[0] = "UU";
  await page.setViewportSize({ width: 390, height: 700 });
  await openSyntheticCluster(cluster);
  await page.locator("#shard-map").click({ position: { x: 142, y: 4 } });
  await waitForText("#shard-explanation", "listings-000[0] primary");

  await page.locator("#index-filter").click();
  await page.getByRole("button", { name: "Close" }).click();

  await page.locator("#shard-explanation li").waitFor({ state: "detached" });
  const lineCount = await page
    .locator("#recoveries td")
    .first()
    .evaluate((cell) => {
      const range = cell.ownerDocument.createRange();
      range.selectNodeContents(cell);
      return range.getClientRects().length;
    });
  assert.equal(lineCount, 1);
});

test("ends the selection of a node that is forgotten", async () => {
  const cluster = createLargeCluster();
  await openSyntheticCluster(cluster);
  const readPixels = () =>
    page
      .locator("#shard-map")
      .evaluate((canvas) => /** @type {HTMLCanvasElement} */ (canvas).toDataURL());
  const normalPixels = await readPixels();
  await page.locator('#masters [data-node="data-137"]').click();
  assert.ok((await readPixels()) !== normalPixels, "the selection dims the map");

  cluster.status.nodes = cluster.status.nodes.filter((node) => node.online);

  await waitForText("#node-summary", "1 lagging. Select");
  assert.ok((await readPixels()) === normalPixels, "the map is no longer dimmed");
});

test("explains a shard beside the map, which the keyboard can reach", async () => {
  const cluster = createLargeCluster();
  cluster.shardMap.indices[58].states[1] = "UU";
  await openSyntheticCluster(cluster);
  await page.setViewportSize({ width: 1440, height: 500 });
  await page.locator("#index-filter").focus();

  for (const key of ["Tab", ...Array(59).fill("ArrowDown"), "ArrowRight", "Enter"]) {
    await page.keyboard.press(key);
  }

  await waitForText("#shard-detail", "listings-058[1]: primary unassigned");
  await waitForText("#shard-explanation", "listings-058[1] primary: waiting for node");
  const box = await page.locator("#shard-explanation").boundingBox();
  assert.ok(box && box.y >= 0 && box.y + box.height <= 500, JSON.stringify(box));
});

test("keeps a text selection across polls", async () => {
  const cluster = createLargeCluster();
  await openSyntheticCluster(cluster);
  await page.locator("#summary dd").first().selectText();

  cluster.status.term++;

  await waitForText("#summary", `Term${cluster.status.term}`);
  assert.equal(await page.evaluate("getSelection().toString().trim()"), "master-1");
});
