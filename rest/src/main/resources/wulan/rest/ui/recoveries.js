/** @import { Recovery, Status } from "./model.js" */
import { createElement, formatCount, formatDuration, getElement, updateChildren } from "./dom.js";

/** @typedef {{timeMillis: number, remainingCount: number}} CatchUpStart */

/** @type {Map<string, CatchUpStart>} When this page first saw each running catch-up. */
let catchUpStarts = new Map();

/** @param {number} byteCount */
function formatBytes(byteCount) {
  const exponent = Math.min(4, Math.floor(Math.log2(Math.max(1, byteCount)) / 10));
  return `${(byteCount / 1024 ** exponent).toFixed(exponent === 0 ? 0 : 1)} ${["B", "KB", "MB", "GB", "TB"][exponent]}`;
}

/** @param {Recovery} recovery */
function formatKey({ index, shard, target }) {
  return `${index}[${shard}] ${target}`;
}

/** @param {Recovery} recovery */
function isCatchingUp({ phase, totalOperations }) {
  return phase === "catching_up" && totalOperations > 0;
}

/** @param {Recovery} recovery */
function countRemainingOperations({ copiedOperations, totalOperations }) {
  return Math.max(0, totalOperations - copiedOperations);
}

/**
 * Extrapolates the mean rate of a file copy, or the rate at which a catch-up has gained on the
 * primary since this page first saw it.
 * @param {Recovery} recovery
 */
function formatTimeLeft(recovery) {
  const { phase, copiedBytes, totalBytes, elapsedMillis } = recovery;
  const start = catchUpStarts.get(formatKey(recovery));
  const remainingCount = countRemainingOperations(recovery);
  if (phase === "copying_files" && copiedBytes > 0) {
    return formatDuration((elapsedMillis * (totalBytes - copiedBytes)) / copiedBytes / 1000);
  } else if (start && remainingCount < start.remainingCount) {
    const seconds = (performance.now() - start.timeMillis) / 1000;
    return formatDuration((seconds * remainingCount) / (start.remainingCount - remainingCount));
  }
  return "–";
}

/**
 * @param {number} fraction
 * @param {string} total
 */
function createProgressBar(fraction, total) {
  const progress = createElement("progress", "");
  progress.value = fraction;
  return [progress, `${Math.floor(100 * progress.value)}% of ${total}`];
}

/** @param {Recovery} recovery */
function createProgress(recovery) {
  const { phase, copiedBytes, totalBytes, copiedOperations, totalOperations } = recovery;
  if (phase === "copying_files" && totalBytes > 0) {
    return createProgressBar(copiedBytes / totalBytes, formatBytes(totalBytes));
  } else if (isCatchingUp(recovery)) {
    return createProgressBar(
      copiedOperations / totalOperations,
      `${formatCount(totalOperations)} operations`,
    );
  }
  return [phase.replace("_", " ")];
}

/** @param {Status} status */
export function renderRecoveries({ recoveries, recoveringCount }) {
  catchUpStarts = new Map(
    recoveries.filter(isCatchingUp).map((recovery) => [
      formatKey(recovery),
      catchUpStarts.get(formatKey(recovery)) ?? {
        timeMillis: performance.now(),
        remainingCount: countRemainingOperations(recovery),
      },
    ]),
  );
  updateChildren(
    "recovery-summary",
    recoveringCount > recoveries.length
      ? `first ${recoveries.length} of ${formatCount(recoveringCount)}`
      : `${recoveringCount || "none"}`,
  );
  getElement("recovery-table").hidden = recoveries.length === 0;
  updateChildren(
    "recoveries",
    ...recoveries.map((recovery) =>
      createElement(
        "tr",
        "",
        createElement("td", "", `${recovery.index}[${recovery.shard}]`),
        createElement("td", "", `${recovery.source ?? "primary"} → ${recovery.target}`),
        createElement("td", "", ...createProgress(recovery)),
        createElement("td", "", formatTimeLeft(recovery)),
      ),
    ),
  );
}
