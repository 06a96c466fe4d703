import assert from "node:assert/strict";
import { once } from "node:events";
import { readFileSync } from "node:fs";
import { after, before, test } from "node:test";
import { createClient } from "./cluster.js";

const INDEX = "javascript-client";
const LISTING_COUNT = 2500;
const client = createClient({ compression: "gzip", suggestCompression: true, sniffOnStart: true });
const sniffing = once(/** @type {any} */ (client), "sniff");

before(async () => {
  const [error] = await sniffing;
  assert.equal(error, null);
  await client.indices.create({
    index: INDEX,
    body: {
      settings: { number_of_shards: 4 },
      mappings: { properties: { price: { type: "long" } } },
    },
  });
  const result = await client.helpers.bulk({
    datasource: Array.from({ length: LISTING_COUNT }, (_, price) => ({
      title: price % 5 === 0 ? "sepeda lipat" : "kamera bekas",
      price,
    })),
    onDocument: (listing) => ({ index: { _index: INDEX, _id: `iklan/${listing.price}` } }),
    flushBytes: 20_000,
    refreshOnCompletion: INDEX,
  });
  assert.deepEqual([result.successful, result.failed], [LISTING_COUNT, 0]);
});

after(async () => {
  await client.indices.delete({ index: INDEX });
  await client.close();
});

test("sniffing finds every data node, and each one answers", async () => {
  const { body: health } = await client.cluster.health();
  const responses = await Promise.all(
    Array.from({ length: 2 * health.number_of_nodes }, () => client.info()),
  );
  assert.ok(health.number_of_data_nodes >= 3);
  assert.equal(
    new Set(responses.map((response) => response.body.name)).size,
    health.number_of_data_nodes,
  );
});

test("the bulk helper reports only the invalid listing as dropped", async () => {
  /** @type {unknown[]} */
  const errorTypes = [];
  const result = await client.helpers.bulk({
    datasource: [{ price: "Rp 1.500" }, { price: 7 }],
    onDocument: () => [{ update: { _index: INDEX, _id: "iklan/7" } }, {}],
    onDrop: ({ error }) => errorTypes.push(error.type),
  });
  assert.deepEqual([result.successful, errorTypes], [1, ["mapper_parsing_exception"]]);
});

test("the scroll helper returns each listing once, in gzipped pages", async () => {
  const prices = [];
  const encodings = new Set();
  for await (const page of client.helpers.scrollSearch({
    index: INDEX,
    size: 1000,
    body: { query: { match_all: {} } },
  })) {
    prices.push(...page.documents.map((listing) => /** @type {{price: number}} */ (listing).price));
    encodings.add(page.headers?.["content-encoding"]);
  }
  assert.deepEqual(
    prices.sort((first, second) => first - second),
    [...Array(LISTING_COUNT).keys()],
  );
  assert.ok(encodings.has("gzip"));
});

test("the document scroll helper returns the sources of the matches", async () => {
  const titles = [];
  for await (const listing of client.helpers.scrollDocuments({
    index: INDEX,
    size: 120,
    body: { query: { match: { title: "sepeda" } } },
  })) {
    titles.push(/** @type {{title: string}} */ (listing).title);
  }
  assert.deepEqual(titles, Array(LISTING_COUNT / 5).fill("sepeda lipat"));
});

test("the search and multi-search helpers return sorted sources", async () => {
  const body = {
    query: { match: { title: "sepeda" } },
    sort: [{ price: /** @type {const} */ ("desc") }],
    size: 1,
  };
  const expected = [{ title: "sepeda lipat", price: LISTING_COUNT - 5 }];
  assert.deepEqual(await client.helpers.search({ index: INDEX, body }), expected);

  const batch = client.helpers.msearch({ operations: 2 });
  const results = await Promise.all([
    batch.search({ index: INDEX }, body),
    batch.search({ index: INDEX }, { size: 0 }),
  ]);
  batch.stop();
  assert.deepEqual(
    results.map((result) => /** @type {{documents?: object[]}} */ (result).documents),
    [expected, []],
  );
});

test("finds that a document exists whose get would be compressed", async () => {
  const target = { index: `${INDEX}-large`, id: "1" };
  await client.index({ ...target, body: { title: "sepeda ".repeat(9000) } });
  try {
    assert.equal((await client.exists(target)).body, true);
  } finally {
    await client.indices.delete({ index: target.index });
  }
});

test("each call of endpoint-calls.json succeeds", async () => {
  const failures = [];
  for (const [name, parameters] of JSON.parse(
    readFileSync("client-tests/endpoint-calls.json", "utf8"),
  )) {
    const [method, namespace] = name.split(".").reverse();
    const api = namespace ? Reflect.get(client, namespace) : client;
    try {
      assert.notEqual((await api[method](parameters)).body, false);
    } catch (error) {
      failures.push(`${name}: ${error}`);
    }
  }
  assert.deepEqual(failures, []);
});
