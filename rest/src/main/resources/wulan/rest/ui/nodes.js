/** @import { NodeStatus, Status } from "./model.js" */
import { createElement, formatCount, getElement, updateChildren } from "./dom.js";

/** Above this many data nodes, most are drawn as squares with a tooltip. */
const MAX_LABELLED_NODE_COUNT = 24;

/**
 * @param {NodeStatus} node
 * @param {Status} status
 */
function describeNode(node, { version: clusterVersion, nodes }) {
  if (!node.online) {
    const replaced = nodes.some((other) => other.online && other.name === node.name);
    return { state: "offline", text: replaced ? "former disk, not yet forgotten" : "offline" };
  }
  if (node.version === null) return { state: "unresponsive", text: "no response" };
  return node.version < clusterVersion
    ? { state: "lagging", text: `v${node.version}, ${clusterVersion - node.version} behind` }
    : { state: "current", text: `v${node.version}` };
}

/**
 * Shows each node with its applied state version.
 * @param {Status} status
 * @param {string | null} selectedName
 * @param {(name: string) => void} toggleSelection
 */
export function renderNodes(status, selectedName, toggleSelection) {
  const collator = new Intl.Collator("en", { numeric: true });
  const nodes = status.nodes
    .map((node) => ({ ...node, ...describeNode(node, status) }))
    .sort((first, second) => collator.compare(first.name, second.name));
  const focusedName = document.activeElement?.getAttribute("data-node");

  /**
   * @param {(typeof nodes)[number]} node
   * @param {boolean} labelled
   */
  function createButton(node, labelled) {
    const role =
      node.online && node.name === status.master
        ? "elected master, "
        : node.masterEligible
          ? "voter, "
          : "";
    const button = labelled
      ? createElement(
          "button",
          `node ${node.state}`,
          node.name,
          createElement("small", "", role + node.text),
        )
      : createElement("button", `node compact ${node.state}`);
    button.title = `${node.name}${node.zone && ` in zone ${node.zone}`}: ${node.text}`;
    button.dataset.node = node.name;
    button.ariaPressed = String(node.name === selectedName);
    button.addEventListener("click", () => toggleSelection(node.name));
    return button;
  }

  const dataNodes = nodes.filter((node) => !node.masterEligible);
  const labelled = dataNodes.length <= MAX_LABELLED_NODE_COUNT;
  const abnormalNodes = labelled ? [] : dataNodes.filter((node) => node.state !== "current");
  const labelledButtons = [
    ...nodes.filter((node) => node.masterEligible),
    ...abnormalNodes.slice(0, MAX_LABELLED_NODE_COUNT),
  ].map((node) => createButton(node, true));
  const dataButtons = dataNodes.map((node) => createButton(node, labelled));
  updateChildren("masters", ...labelledButtons);
  updateChildren("data-nodes", ...dataButtons);
  if (focusedName && document.activeElement === document.body) {
    ["data-nodes", "masters"]
      .flatMap((id) => [...getElement(id).querySelectorAll("button")])
      .find((button) => button.dataset.node === focusedName)
      ?.focus({ preventScroll: true });
  }

  const counts = ["current", "lagging", "unresponsive", "offline"]
    .map((state) => ({ state, count: nodes.filter((node) => node.state === state).length }))
    .filter(({ count }) => count > 0)
    .map(({ state, count }) => `${formatCount(count)} ${state}`);
  updateChildren("node-summary", `${counts.join(", ")}. Select a node to highlight its copies.`);
}
