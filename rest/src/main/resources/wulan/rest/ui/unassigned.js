/** @import { ShardMap, ShardReference } from "./model.js" */
import { createElement, formatCount, updateChildren } from "./dom.js";
import { sendRequest } from "./model.js";

/** Each explanation is a request to the master. */
const MAX_EXPLAINED_COUNT = 3;

/**
 * @typedef {object} Explanation The response of /_cluster/allocation/explain.
 * @property {string} [allocate_explanation]
 * @property {{node_name: string, deciders: {explanation: string}[]}[]} [node_allocation_decisions]
 */

/** @param {ShardReference} reference */
async function createExplanation({ index, shard }) {
  const primary = index.states[shard][0] === "U";
  const title = createElement(
    "strong",
    "key unassigned",
    `${index.name}[${shard}] ${primary ? "primary" : "replica"}`,
  );
  try {
    const response = await sendRequest("/_cluster/allocation/explain?cluster_manager_timeout=2s", {
      index: index.name,
      shard,
      primary,
    });
    /** @type {Explanation} */
    const explanation = await response.json();
    const rejections = (explanation.node_allocation_decisions ?? []).flatMap((node) =>
      node.deciders.map((decider) => `${node.node_name}: ${decider.explanation}`),
    );
    return createElement(
      "li",
      "",
      title,
      `: ${explanation.allocate_explanation ?? "assigned meanwhile"}`,
      createElement("div", "muted", rejections.slice(0, 3).join("; ")),
    );
  } catch (error) {
    return createElement("li", "", title, `: no explanation from the master (${error})`);
  }
}

/**
 * Explains the selected shard if it lacks a copy, then missing primaries, then missing replicas.
 * @param {ShardMap} map
 * @param {() => ShardReference | null} getSelection The selection can change during the requests.
 */
export async function renderUnassigned(map, getSelection) {
  const selection = getSelection();
  /** @param {ShardReference} reference */
  const computePriority = ({ index, shard }) =>
    index.name === selection?.index.name && shard === selection.shard
      ? 0
      : index.states[shard][0] === "U"
        ? 1
        : 2;
  const shards = map.indices
    .flatMap((index) =>
      index.states.flatMap((states, shard) => (states.includes("U") ? [{ index, shard }] : [])),
    )
    .sort((first, second) => computePriority(first) - computePriority(second));
  const items = await Promise.all(shards.slice(0, MAX_EXPLAINED_COUNT).map(createExplanation));
  updateChildren("unassigned", ...items);
  // The list can be far above the shard that was selected.
  const selectedItems = shards.length > 0 && computePriority(shards[0]) === 0 ? [items[0]] : [];
  if (getSelection() === selection) {
    updateChildren("shard-explanation", ...selectedItems.map((item) => item.cloneNode(true)));
  }
  updateChildren(
    "unassigned-summary",
    shards.length > items.length
      ? `${items.length} of ${formatCount(shards.length)} shards; click one in the map to explain it`
      : `${shards.length || "none"}`,
  );
}
