// The search of a classifieds site, written against the official OpenSearch client.

/** @import { Client, Types } from "@opensearch-project/opensearch" */
/** @import { Listing } from "./listings.js" */
import { CITY_LOCATIONS } from "./listings.js";

export const INDEX = "example-listings";
const DAY_MILLIS = 86_400_000;

/**
 * Creates the index and loads `listings`, unless the index exists.
 * @param {Client} client
 * @param {Listing[]} listings
 */
export async function createIndex(client, listings) {
  if ((await client.indices.exists({ index: INDEX })).body) return;
  await client.indices.create({
    index: INDEX,
    body: {
      settings: {
        number_of_shards: 2,
        analysis: {
          filter: {
            slang: {
              type: "synonym_graph",
              synonyms: ["hp, ponsel", "tv, televisi", "kulkas, lemari es"],
            },
            prefixes: { type: "edge_ngram", min_gram: 1, max_gram: 20 },
          },
          analyzer: {
            words: { type: "custom", tokenizer: "standard", filter: ["lowercase", "asciifolding"] },
            synonyms: {
              type: "custom",
              tokenizer: "standard",
              filter: ["lowercase", "asciifolding", "slang"],
            },
            prefixes: {
              type: "custom",
              tokenizer: "standard",
              filter: ["lowercase", "asciifolding", "prefixes"],
            },
          },
        },
      },
      mappings: {
        properties: {
          id: { type: "keyword" },
          title: {
            type: "text",
            analyzer: "words",
            search_analyzer: "synonyms",
            fields: { prefix: { type: "text", analyzer: "prefixes", search_analyzer: "words" } },
          },
          category: { type: "keyword" },
          city: { type: "keyword" },
          price: { type: "long" },
          promotion: { type: "float" },
          location: { type: "geo_point" },
          posted_at: { type: "date" },
        },
      },
    },
  });
  const result = await client.helpers.bulk({
    datasource: listings.map(({ ageDays, ...listing }) => ({
      ...listing,
      location: CITY_LOCATIONS[listing.city],
      posted_at: new Date(Date.now() - ageDays * DAY_MILLIS).toISOString(),
    })),
    onDocument: (listing) => ({ index: { _index: INDEX, _id: listing.id } }),
    refreshOnCompletion: INDEX,
  });
  if (result.failed > 0)
    throw new Error(`${result.failed} of ${result.total} listings were not indexed`);
}

/**
 * @typedef {object} SearchOptions
 * @property {string} text
 * @property {string} [category] Filters the hits, but not the category facet.
 * @property {{location: {lat: number, lon: number}, radiusKm: number}} [near]
 * @property {number} [pageSize]
 * @property {Cursor} [cursor] The `nextCursor` of the previous page.
 */

/**
 * The time of the first page is kept, because the recency boost would otherwise change the scores.
 * @typedef {{timeMillis: number, sortValues: Types.Common.SortResults}} Cursor
 */

/**
 * Returns one page of hits, with highlighted titles and facets.
 * @param {Client} client
 * @param {SearchOptions} options
 */
export async function searchListings(client, { text, category, near, pageSize = 10, cursor }) {
  const timeMillis = cursor?.timeMillis ?? Date.now();
  // @ts-expect-error: the client's type of a terms aggregation lacks `field`.
  const { body } = await client.search({
    index: INDEX,
    // A buyer prefers some listings to an error, so the page reports a missing shard itself.
    allow_partial_search_results: true,
    // With this few listings, the term statistics of the shards differ too much to compare scores.
    search_type: "dfs_query_then_fetch",
    body: {
      query: {
        function_score: {
          query: {
            bool: {
              should: [
                { match: { title: { query: text, operator: "and", boost: 2 } } },
                {
                  match: {
                    title: { query: text, operator: "and", fuzziness: "AUTO", analyzer: "words" },
                  },
                },
              ],
              minimum_should_match: 1,
              filter: near
                ? [{ geo_distance: { distance: `${near.radiusKm}km`, location: near.location } }]
                : [],
            },
          },
          functions: [
            {
              exp: {
                posted_at: { origin: new Date(timeMillis).toISOString(), scale: "30d", decay: 0.5 },
              },
            },
            { field_value_factor: { field: "promotion", missing: 1 } },
          ],
        },
      },
      ...(category && { post_filter: { term: { category } } }),
      aggs: {
        categories: { terms: { field: "category" } },
        prices: {
          range: {
            field: "price",
            ranges: [
              { key: "under 3 million", to: 3e6 },
              { key: "from 3 million", from: 3e6 },
            ],
          },
        },
      },
      // The HTML encoder escapes the seller's text, so only the <em> tags are markup.
      highlight: { encoder: "html", fields: { title: { number_of_fragments: 0 } } },
      sort: [{ _score: "desc" }, { id: "asc" }],
      size: pageSize,
      ...(cursor && { search_after: cursor.sortValues }),
    },
  });
  const sortValues = body.hits.hits[pageSize - 1]?.sort;
  return {
    hits: body.hits.hits.map((hit) => ({
      id: hit._id,
      titleHtml: hit.highlight?.title[0],
      price: hit._source?.price,
      city: hit._source?.city,
    })),
    categories: readFacet(body.aggregations?.categories),
    prices: readFacet(body.aggregations?.prices),
    isPartial: body._shards.failed > 0 || body.timed_out,
    nextCursor: sortValues && { timeMillis, sortValues },
  };
}

/**
 * Returns the titles that have a word starting with each word of `text`.
 * @param {Client} client
 * @param {string} text
 * @returns {Promise<string[]>}
 */
export async function suggestTitles(client, text) {
  const { body } = await client.search({
    index: INDEX,
    body: {
      query: { match: { "title.prefix": { query: text, operator: "and" } } },
      sort: [{ posted_at: "desc" }],
      _source: ["title"],
      size: 5,
    },
  });
  return body.hits.hits.map((hit) => hit._source?.title);
}

/** @param {unknown} aggregation */
function readFacet(aggregation) {
  const { buckets } = /** @type {{buckets: {key: string, doc_count: number}[]}} */ (aggregation);
  return Object.fromEntries(buckets.map((bucket) => [bucket.key, bucket.doc_count]));
}
