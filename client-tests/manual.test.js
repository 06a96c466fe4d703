// Runs the curl commands of the manual's guides, as a shell would.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { readFileSync } from "node:fs";
import { after, test } from "node:test";
import { CLUSTER_URL, createClient } from "./cluster.js";

const client = createClient();

after(async () => {
  await client.indices.delete({ index: "shop-*" });
  await client.close();
});

/**
 * Returns the response bodies. A status from 400 up throws.
 * @param {string} page
 */
function runCommands(page) {
  const blocks = readFileSync(`docs/guide/${page}.md`, "utf8").match(/^ {4}curl .*\n( {4}.*\n)*/gm);
  assert.ok(blocks);
  return blocks.map((block) => {
    const command = block
      .replaceAll(/^ {4}/gm, "")
      .replace("curl", "curl --silent --show-error --fail-with-body")
      .replace("localhost:9200", CLUSTER_URL);
    return execFileSync("bash", ["-c", command], { encoding: "utf8" });
  });
}

test("the tutorial has the results that it describes", () => {
  const searches = runCommands("tutorial")
    .map((body) => JSON.parse(body))
    .filter((response) => response.hits);
  assert.deepEqual(
    searches.map((response) =>
      response.hits.hits.map((/** @type {{_id: string}} */ hit) => hit._id),
    ),
    [["1", "2"], ["2"]],
  );
  assert.equal(searches[1].hits.hits[0]._source.views, 1);
});

test("each command of the runbook is answered", async () => {
  // An explanation needs an unassigned copy.
  await client.indices.create({
    index: "shop-yellow",
    body: { settings: { number_of_replicas: 5 } },
  });
  for (const body of runCommands("runbook")) {
    assert.notEqual(body, "");
  }
});
