/** @import { ShardMap, ShardReference, Status } from "./model.js" */
import { createElement, formatCount, formatDuration, getElement, updateChildren } from "./dom.js";
import { LatencyPlot } from "./latency.js";
import { sendRequest } from "./model.js";
import { renderNodes } from "./nodes.js";
import { renderRecoveries } from "./recoveries.js";
import { ShardMapView } from "./shard-map.js";
import { renderUnassigned } from "./unassigned.js";

const POLL_INTERVAL_MILLIS = 2000;
const EXPLAIN_INTERVAL_MILLIS = 5000;
/** The serving node waits for other nodes twice, each time for at most 1 s. */
const STALE_RESPONSE_MILLIS = 3000;

/** @type {Status | null} */
let status = null;
let statusTimeMillis = 0;
let statusOverdue = false;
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

/**
 * @param {string} health
 * @param {string} [label]
 */
function renderHealth(health, label = health) {
  updateChildren("health", label);
  getElement("health").className = `badge ${health}`;
  document.title = `Wulan Search: ${label}`;
  document.body.classList.toggle("stale", health === "unknown");
}

/** @param {Status} status */
function renderSummary(status) {
  renderHealth(status.health, status.master ? status.health : `${status.health}, no master`);
  updateChildren("warnings", ...status.warnings.map((text) => createElement("li", "", text)));
  const figures = {
    Master: status.master ?? "none reachable",
    Term: formatCount(status.term),
    "State version": formatCount(status.version),
    "Active copies": formatCount(status.activeCount),
    ...(status.unreachableCount > 0 && { Unreachable: formatCount(status.unreachableCount) }),
    Recovering: formatCount(status.recoveringCount),
    Unassigned: formatCount(status.unassignedCount),
    "Served by": status.localNode ?? "a node that has not joined",
  };
  updateChildren(
    "summary",
    ...Object.entries(figures).map(([label, value]) =>
      createElement("div", "", createElement("dt", "", label), createElement("dd", "", value)),
    ),
  );
}

function listUnresponsiveNodes() {
  return (status?.nodes ?? [])
    .filter((node) => node.online && node.version === null)
    .map((node) => node.name);
}

function renderShardMap() {
  shardMapView.render(shardMap, {
    filter: filterInput.value,
    selectedNode,
    unresponsiveNodes: new Set(listUnresponsiveNodes()),
  });
}

function renderStaleStatus() {
  renderHealth("unknown");
  shardMapView.clearDetail();
}

function renderErrors() {
  const errors = new Set(errorsByTask.values());
  if (statusOverdue) errors.add(`The node at ${location.host} does not respond.`);
  const age =
    status && (statusOverdue || errorsByTask.has(updateStatus))
      ? ` and ${formatDuration((performance.now() - statusTimeMillis) / 1000)} old`
      : "";
  getElement("error").hidden = errors.size === 0;
  updateChildren("error", `The data below is stale${age}; retrying. ${[...errors].join(" ")}`);
}

/** @param {string} name */
function toggleNodeSelection(name) {
  selectedNode = name === selectedNode ? null : name;
  if (status) renderNodes(status, selectedNode, toggleNodeSelection);
  renderShardMap();
}

/**
 * Returns the JSON at `path`, and shows the page as stale while the node does not respond.
 * @param {string} path
 */
async function fetchPageData(path) {
  // The request goes on, because an overloaded node can still answer it.
  const timer = setTimeout(() => {
    statusOverdue = true;
    renderStaleStatus();
    renderErrors();
  }, STALE_RESPONSE_MILLIS);
  try {
    return await (await sendRequest(path)).json();
  } catch (error) {
    renderStaleStatus();
    throw error;
  } finally {
    clearTimeout(timer);
    statusOverdue = false;
  }
}

async function updateStatus() {
  const previousInputs = JSON.stringify([selectedNode, listUnresponsiveNodes()]);
  status = /** @type {Status} */ (await fetchPageData("/_ui/status"));
  statusTimeMillis = performance.now();
  if (!status.nodes.some((node) => node.name === selectedNode)) selectedNode = null;
  renderSummary(status);
  renderNodes(status, selectedNode, toggleNodeSelection);
  renderRecoveries(status);
  if (JSON.stringify([selectedNode, listUnresponsiveNodes()]) !== previousInputs) renderShardMap();
  if (status.version !== shardMap.version) {
    shardMap = await fetchPageData("/_ui/shards");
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
  return renderUnassigned(shardMap, () => selectedShard);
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
  renderErrors();
  setTimeout(() => repeatTask(task, intervalMillis), intervalMillis);
}

function closeExplanation() {
  selectedShard = null;
  updateChildren("shard-explanation");
}

getElement("close-explanation").addEventListener("click", closeExplanation);
addEventListener("keydown", (event) => event.key === "Escape" && closeExplanation());
filterInput.addEventListener("input", renderShardMap);
addEventListener("resize", () => {
  renderShardMap();
  plots.forEach((plot) => plot.render());
});
setInterval(renderErrors, 1000);
void repeatTask(updateStatus, POLL_INTERVAL_MILLIS);
void repeatTask(updatePlots, POLL_INTERVAL_MILLIS);
void repeatTask(updateExplanations, EXPLAIN_INTERVAL_MILLIS);
