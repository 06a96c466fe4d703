/** @import { ShardMap, ShardReference, Status } from "./model.js" */
import { createElement, formatCount, getElement } from "./dom.js";
import { LatencyPlot } from "./latency.js";
import { sendRequest } from "./model.js";
import { renderNodes } from "./nodes.js";
import { renderRecoveries } from "./recoveries.js";
import { ShardMapView } from "./shard-map.js";
import { renderUnassigned } from "./unassigned.js";

const POLL_INTERVAL_MILLIS = 2000;
const EXPLAIN_INTERVAL_MILLIS = 5000;

/** @type {Status | null} */
let status = null;
/** @type {ShardMap} */
let shardMap = { version: -1, nodes: [], indices: [] };
/** @type {string | null} */
let selectedNode = null;
/** @type {ShardReference | null} */
let selectedShard = null;
/** @type {Map<() => Promise<void>, string>} */
const errorsByTask = new Map();

const filterInput = /** @type {HTMLInputElement} */ (getElement("index-filter"));
const plots = [
  new LatencyPlot("search", /\/(_search|_msearch|_count)$/),
  new LatencyPlot("write", /^(PUT|POST|DELETE) .*\/(_doc|_create|_update|_bulk)(\/|$)/),
];
const shardMapView = new ShardMapView((shard) => {
  selectedShard = shard;
  void updateExplanations();
});

/** @param {Status} status */
function renderSummary(status) {
  const health = getElement("health");
  health.textContent = status.health;
  health.className = `badge ${status.health}`;
  document.title = `Wulan Search: ${status.health}`;
  const figures = {
    Master: status.master ?? "none reachable",
    Term: formatCount(status.term),
    "State version": formatCount(status.version),
    "Active copies": formatCount(status.activeCount),
    Recovering: formatCount(status.recoveringCount),
    Unassigned: formatCount(status.unassignedCount),
    "Served by": status.localNode ?? "a node that has not joined",
  };
  getElement("summary").replaceChildren(
    ...Object.entries(figures).map(([label, value]) =>
      createElement("div", "", createElement("dt", "", label), createElement("dd", "", value)),
    ),
  );
}

function renderShardMap() {
  shardMapView.render(shardMap, filterInput.value.trim(), selectedNode);
}

/** @param {string} name */
function toggleNodeSelection(name) {
  selectedNode = name === selectedNode ? null : name;
  if (status) renderNodes(status, selectedNode, toggleNodeSelection);
  renderShardMap();
}

async function updateStatus() {
  status = /** @type {Status} */ (await (await sendRequest("/_ui/status")).json());
  renderSummary(status);
  renderNodes(status, selectedNode, toggleNodeSelection);
  renderRecoveries(status);
  if (status.version !== shardMap.version) {
    shardMap = await (await sendRequest("/_ui/shards")).json();
    renderShardMap();
    void updateExplanations();
  }
}

async function updatePlots() {
  const metricsText = await (await sendRequest("/_metrics")).text();
  plots.forEach((plot) => plot.addScrape(metricsText));
}

function updateExplanations() {
  return renderUnassigned(shardMap, selectedShard);
}

/**
 * Repeats `task` while the page is visible, and shows its error until it succeeds again.
 * @param {() => Promise<void>} task
 * @param {number} intervalMillis
 */
async function repeatTask(task, intervalMillis) {
  try {
    if (!document.hidden) {
      await task();
      errorsByTask.delete(task);
    }
  } catch (error) {
    errorsByTask.set(task, String(error));
  }
  const banner = getElement("error");
  banner.hidden = errorsByTask.size === 0;
  banner.textContent = `The data below is stale; retrying. ${[...new Set(errorsByTask.values())].join(" ")}`;
  setTimeout(() => repeatTask(task, intervalMillis), intervalMillis);
}

filterInput.addEventListener("input", renderShardMap);
addEventListener("resize", () => {
  renderShardMap();
  plots.forEach((plot) => plot.render());
});
void repeatTask(updateStatus, POLL_INTERVAL_MILLIS);
void repeatTask(updatePlots, POLL_INTERVAL_MILLIS);
void repeatTask(updateExplanations, EXPLAIN_INTERVAL_MILLIS);
