// Synthetic responses of a cluster with 400 data nodes and 24,000 copies that has lost one node.

/** @import { ShardMap, Status } from "../rest/src/main/resources/wulan/rest/ui/model.js" */

const DATA_NODE_COUNT = 400;
const OFFLINE_NODE_INDEX = 137;
const VERSION = 48_211;

export function createLargeCluster() {
  const names = [
    ...Array.from({ length: DATA_NODE_COUNT }, (_, index) => `data-${index}`),
    "master-0",
    "master-1",
    "master-2",
  ];
  /** @type {ShardMap} */
  const shardMap = { version: VERSION, nodes: names, indices: [] };
  /** @type {Status["recoveries"]} */
  const recoveries = [];
  let unassignedCount = 0;
  for (let indexNumber = 0; indexNumber < 120; indexNumber++) {
    const name = `listings-${String(indexNumber).padStart(3, "0")}`;
    const nodes = Array.from({ length: 100 }, (_, shard) => [
      (indexNumber * 10 + Math.floor(shard / 10)) % 200,
      200 + ((indexNumber * 7 + (shard % 10)) % 200),
    ]);
    const states = nodes.map((copies, shard) => {
      if (copies[0] !== OFFLINE_NODE_INDEX) return "SS";
      copies.reverse();
      if (shard % 10 >= 3) {
        unassignedCount++;
        return "SU";
      }
      copies[1] = recoveries.length;
      const copiedBytes = ((recoveries.length % 4) + 1) * 5 * 2 ** 30;
      recoveries.push({
        index: name,
        shard,
        source: names[copies[0]],
        target: names[copies[1]],
        phase: "copying_files",
        copiedBytes,
        totalBytes: 25 * 2 ** 30,
        copiedOperations: 0,
        totalOperations: 0,
        elapsedMillis: 60_000,
      });
      return "SI";
    });
    shardMap.indices.push({ name, states, nodes });
  }
  /** @type {Status} */
  const status = {
    localNode: "data-0",
    master: "master-1",
    term: 7,
    version: VERSION,
    health: "yellow",
    warnings: [],
    unreachableCount: 0,
    activeCount: 24_000 - recoveries.length - unassignedCount,
    recoveringCount: recoveries.length,
    unassignedCount,
    nodes: names.map((name, index) => ({
      name,
      zone: `zone-${index % 3}`,
      masterEligible: index >= DATA_NODE_COUNT,
      online: index !== OFFLINE_NODE_INDEX,
      version: index === OFFLINE_NODE_INDEX ? null : index === 250 ? VERSION - 3 : VERSION,
    })),
    recoveries,
  };
  return { status, shardMap };
}
