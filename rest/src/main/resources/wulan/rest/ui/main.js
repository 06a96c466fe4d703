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
  new LatencyPlot("search", /\/(_search|_msearch|_count)$|^(GET|POST) \/_search\/scroll/),
  new LatencyPlot("write", /^(PUT|POST|DELETE) .*\/(_doc|_create|_update|_bulk)(\/|$)/),
];
const shardMapView = new ShardMapView((shard) => {
  selectedShard = shard;
  void updateExplanations();
});

/** @param {string} health */
function renderHealth(health) {
  const badge = getElement("health");
  badge.textContent = health;
  badge.className = `badge ${health}`;
  document.title = `Wulan Search: ${health}`;
  document.body.classList.toggle("stale", health === "unknown");
}

/** @param {Status} status */
function renderSummary(status) {
  renderHealth(status.health);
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
  try {
    status = /** @type {Status} */ (await (await sendRequest("/_ui/status")).json());
  } catch (error) {
    renderHealth("unknown");
    shardMapView.clearDetail();
    throw error;
  }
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
  try {
    const metricsText = await (await sendRequest("/_metrics")).text();
    plots.forEach((plot) => plot.addScrape(metricsText));
  } catch (error) {
    plots.forEach((plot) => plot.addGap());
    throw error;
  }
}

function updateExplanations() {
  return renderUnassigned(shardMap, selectedShard);
}

/**
 * Repeats `task`, and shows its error until it succeeds again. A hidden page only updates its
 * status, which its title shows.
 * @param {() => Promise<void>} task
 * @param {number} intervalMillis
 */
async function repeatTask(task, intervalMillis) {
  try {
    if (!document.hidden || task === updateStatus) {
      await task();
      errorsByTask.delete(task);
    }
  } catch (error) {
    errorsByTask.set(task, error instanceof Error ? error.message : String(error));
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
