// The responses of /_ui/status and /_ui/shards, and the function that fetches them.

/**
 * @typedef {object} NodeStatus
 * @property {string} name
 * @property {string} zone
 * @property {boolean} masterEligible
 * @property {boolean} online
 * @property {number | null} version The applied state version; null if the node did not respond.
 */

/**
 * @typedef {object} Recovery
 * @property {string} index
 * @property {number} shard
 * @property {string | null} source
 * @property {string} target
 * @property {string} phase
 * @property {number} copiedBytes
 * @property {number} totalBytes
 * @property {number} copiedOperations The number of sequence numbers that the target has reached.
 * @property {number} totalOperations The same for the primary; 0 if that did not respond.
 * @property {number} elapsedMillis
 */

/**
 * @typedef {object} Status
 * @property {string | null} localNode
 * @property {string | null} master
 * @property {number} term
 * @property {number} version
 * @property {string} health
 * @property {string[]} warnings
 * @property {number} activeCount
 * @property {number} unreachableCount The active copies on nodes that did not respond.
 * @property {number} recoveringCount
 * @property {number} unassignedCount
 * @property {NodeStatus[]} nodes
 * @property {Recovery[]} recoveries
 */

/**
 * @typedef {object} IndexShards
 * @property {string} name
 * @property {boolean} [closed]
 * @property {string[]} [aliases]
 * @property {string[]} states By shard, one letter for each copy (S, R, I or U), primary first.
 * @property {number[][]} nodes By shard and copy, an index into `ShardMap.nodes`, or -1.
 */

/** @typedef {{version: number, nodes: string[], indices: IndexShards[]}} ShardMap */
/** @typedef {{index: IndexShards, shard: number}} ShardReference */

const TIMEOUT_MILLIS = 10_000;

/**
 * Sends a GET, or a POST if `body` is given. Throws unless the status is 2xx.
 * @param {string} path
 * @param {object} [body]
 */
export async function sendRequest(path, body) {
  // A relative URL would inherit credentials from the page's URL, which fetch refuses.
  const response = await fetch(location.origin + path, {
    signal: AbortSignal.timeout(TIMEOUT_MILLIS),
    cache: "no-store",
    ...(body && {
      method: "POST",
      headers: { "content-type": "application/json" },
      body: JSON.stringify(body),
    }),
  }).catch(() => {
    throw new Error(`The node at ${location.host} does not respond.`);
  });
  if (!response.ok) {
    const failure = await response.json().catch(() => null);
    throw new Error(failure?.error?.reason ?? `${path} returned status ${response.status}`);
  }
  return response;
}
