import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { after, before, test } from "node:test";
import { CITY_LOCATIONS, LISTINGS } from "../examples/listing-search/listings.js";
import {
  INDEX,
  createIndex,
  searchListings,
  suggestTitles,
} from "../examples/listing-search/search.js";
import { CLUSTER_URL, createClient } from "./cluster.js";

const client = createClient();

/** @param {import("../examples/listing-search/search.js").SearchOptions} options */
async function searchIds(options) {
  return (await searchListings(client, options)).hits.map((hit) => hit.id);
}

before(() => createIndex(client, LISTINGS));

after(async () => {
  await client.indices.delete({ index: INDEX });
  await client.close();
});

test("tolerates a typo", async () => {
  assert.deepEqual(await searchIds({ text: "spatu lari" }), ["shoes"]);
});

test("expands synonyms of one and of two words", async () => {
  assert.deepEqual((await searchIds({ text: "hp" })).sort(), [
    "phone-new",
    "phone-old",
    "phone-paid",
    "phone-slang",
  ]);
  assert.deepEqual(await searchIds({ text: "lemari es" }), ["fridge"]);
});

test("ranks a paid listing first and an old one last", async () => {
  assert.deepEqual(await searchIds({ text: "galaxy" }), ["phone-paid", "phone-new", "phone-old"]);
});

test("keeps the facet counts of the categories that are not selected", async () => {
  const page = await searchListings(client, { text: "samsung", category: "rumah" });
  assert.deepEqual(
    page.hits.map((hit) => hit.id),
    ["television"],
  );
  assert.deepEqual(page.categories, { elektronik: 3, rumah: 1 });
  assert.deepEqual(page.prices, { "under 3 million": 1, "from 3 million": 3 });
});

test("filters by radius", async () => {
  const location = CITY_LOCATIONS.Jakarta;
  assert.deepEqual(await searchIds({ text: "galaxy", near: { location, radiusKm: 10 } }), [
    "phone-new",
  ]);
  assert.deepEqual(await searchIds({ text: "galaxy", near: { location, radiusKm: 30 } }), [
    "phone-new",
    "phone-old",
  ]);
});

test("completes a prefix", async () => {
  assert.deepEqual(await suggestTitles(client, "sepe gu"), ["Sepeda gunung United"]);
});

test("highlights the match and escapes the seller's markup", async () => {
  const { hits } = await searchListings(client, { text: "lipat" });
  assert.deepEqual(
    hits.map((hit) => hit.titleHtml),
    ["Sepeda <em>lipat</em> Polygon &lt;nego&gt;"],
  );
});

test("pages without repeating or skipping a hit", async () => {
  const first = await searchListings(client, { text: "samsung", pageSize: 3 });
  const second = await searchListings(client, {
    text: "samsung",
    pageSize: 3,
    cursor: first.nextCursor,
  });
  assert.deepEqual(
    [...first.hits, ...second.hits].map((hit) => hit.id),
    await searchIds({ text: "samsung" }),
  );
  assert.deepEqual([second.hits.length, second.nextCursor], [1, undefined]);
});

test("prints results from the command line", () => {
  const output = execFileSync(
    process.execPath,
    ["examples/listing-search/main.js", "--url", CLUSTER_URL],
    { encoding: "utf8" },
  );
  assert.match(output, /Ponsel <em>Samsung<\/em> Galaxy S21/);
});
