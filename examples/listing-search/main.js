// Usage: node examples/listing-search/main.js [--url URL] [WORDS...]

import { parseArgs } from "node:util";
import { Client } from "@opensearch-project/opensearch";
import { LISTINGS } from "./listings.js";
import { createIndex, searchListings, suggestTitles } from "./search.js";

const { values, positionals } = parseArgs({
  options: { url: { type: "string", default: "http://127.0.0.1:9200" } },
  allowPositionals: true,
});
const text = positionals.join(" ") || "samsnug";
const client = new Client({ node: values.url });

await createIndex(client, LISTINGS);
const { hits, categories, prices, isPartial } = await searchListings(client, { text });
console.log(`Results for ${JSON.stringify(text)}:`);
console.table(hits);
if (isPartial) {
  console.log("Some listings are unavailable, so these results are incomplete.");
}
console.log("Categories:", categories);
console.log("Prices:", prices);
console.log(
  `Completions of ${JSON.stringify(text.slice(0, 3))}:`,
  await suggestTitles(client, text.slice(0, 3)),
);
await client.close();
