// Drives /_ui while processes fail. The tests share one cluster, and each leaves it more damaged.

import assert from "node:assert/strict";
import { randomBytes } from "node:crypto";
import { after, test } from "node:test";
import { page, waitForText } from "./browser.js";
import { ProcessCluster } from "./process-cluster.js";

const cluster = new ProcessCluster();
after(() => cluster.deleteCluster());
cluster.startNodes();
const client = cluster.createClient("data-0");

async function openPage() {
  await page.goto(`${cluster.getUrl("data-0")}/_ui`);
}

test("shows the progress and the remaining time of a throttled catch-up", async () => {
  await client.indices.create({
    index: "photos",
    body: { settings: { number_of_shards: 1, number_of_replicas: 0 } },
  });
  for (let batch = 0; batch < 60; batch++) {
    const body = Array.from({ length: 100 }, () => [
      { index: {} },
      { digest: randomBytes(500).toString("hex") },
    ]);
    await client.bulk({ index: "photos", body: body.flat() });
  }
  await client.cluster.putSettings({
    body: { transient: { "indices.recovery.max_bytes_per_sec": "300kb" } },
  });
  await openPage();

  await client.indices.putSettings({ index: "photos", body: { number_of_replicas: 1 } });

  await waitForText("#recoveries tr", /photos\[0\].*[1-9]\d?% of .*\d+ s$/);
  await client.indices.delete({ index: "photos" });
  await client.cluster.putSettings({
    body: { transient: { "indices.recovery.max_bytes_per_sec": null } },
  });
});

test("reports the age of its data while the serving node is frozen", async () => {
  await client.indices.create({ index: "cars", body: { settings: { number_of_shards: 12 } } });
  await openPage();
  await waitForText("#health", /^green$/);

  cluster.sendSignal("data-0", "SIGSTOP");
  try {
    // The request itself times out only after 10 s, when the data is 12 s old.
    await waitForText("#error", /stale and \d s old.*does not respond/);
    assert.equal(await page.title(), "Wulan Search: unknown");
  } finally {
    cluster.sendSignal("data-0", "SIGCONT");
  }
  await waitForText("#health", /^green$/);
});

test("reports the age of its data while only the shard map is outstanding", async () => {
  await page.route("**/_ui/shards", () => {});
  try {
    await openPage();
    await waitForText("#error", /stale and \d s old.*does not respond/);
  } finally {
    await page.unroute("**/_ui/shards");
  }
});

test("is yellow and warns while one master of three is down", async () => {
  await openPage();
  await waitForText("#health", /^green$/);

  cluster.sendSignal("master-0", "SIGKILL");

  await waitForText("#warnings", "cannot vote: master-0. Stop no other master.");
  await waitForText("#health", /^yellow$/);
  const { body: health } = await client.cluster.health();
  assert.deepEqual(
    [health.status, Reflect.get(health, "missing_voters")],
    ["yellow", ["master-0"]],
  );
  await client.cluster.health({ index: "cars", wait_for_status: "green", timeout: "60s" });
});

test("is red and says so without a master", async () => {
  await openPage();

  cluster.sendSignal("master-1", "SIGKILL");

  await waitForText("#health", "red, no master");
  await waitForText("#warnings", "No failover is possible: no master");
  await waitForText("#warnings", /These masters .*master-0, master-1\. Start them/);
  assert.doesNotMatch(await page.locator("#warnings").innerText(), /their copies/);
  assert.equal(await page.title(), "Wulan Search: red, no master");
});

test("shows the copies of a node that fails without a master as unreachable", async () => {
  const { body: copies } = await client.cat.shards({ format: "json", h: ["shard", "node"] });
  const lostCopies = copies.filter((copy) => copy.node === "data-2");
  await openPage();

  cluster.sendSignal("data-2", "SIGKILL");

  await waitForText(
    "#summary",
    `Active copies${24 - lostCopies.length}Unreachable${lostCopies.length}Recovering`,
  );
  await waitForText("#warnings", /did not respond.*data-2/);
  await page
    .locator("#shard-map")
    .hover({ position: { x: 142 + 26 * Number(lostCopies[0].shard), y: 4 } });
  await waitForText("#shard-detail", "unreachable on data-2");
  await waitForText("#health", "red, no master");
  await page.screenshot({ path: "target/screenshots/no-master.png", fullPage: true });
});
