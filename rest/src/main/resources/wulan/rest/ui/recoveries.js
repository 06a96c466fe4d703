/** @import { Recovery, Status } from "./model.js" */
import { createElement, formatCount, getElement } from "./dom.js";

/** @param {number} byteCount */
function formatBytes(byteCount) {
  const exponent = Math.min(4, Math.floor(Math.log2(Math.max(1, byteCount)) / 10));
  return `${(byteCount / 1024 ** exponent).toFixed(exponent === 0 ? 0 : 1)} ${["B", "KB", "MB", "GB", "TB"][exponent]}`;
}

/**
 * Extrapolates the mean rate of the file copy so far.
 * @param {Recovery} recovery
 */
function formatTimeLeft({ phase, copiedBytes, totalBytes, elapsedMillis }) {
  if (phase !== "copying_files" || copiedBytes === 0) return "–";
  const seconds = Math.ceil((elapsedMillis * (totalBytes - copiedBytes)) / copiedBytes / 1000);
  return seconds < 60 ? `${seconds} s` : `${Math.floor(seconds / 60)} min ${seconds % 60} s`;
}

/** @param {Recovery} recovery */
function createProgress({ phase, copiedBytes, totalBytes }) {
  if (phase !== "copying_files" || totalBytes === 0) return [phase.replace("_", " ")];
  const progress = createElement("progress", "");
  progress.value = copiedBytes / totalBytes;
  return [progress, `${Math.floor(100 * progress.value)}% of ${formatBytes(totalBytes)}`];
}

/** @param {Status} status */
export function renderRecoveries({ recoveries, recoveringCount }) {
  getElement("recovery-summary").textContent =
    recoveringCount > recoveries.length
      ? `first ${recoveries.length} of ${formatCount(recoveringCount)}`
      : `${recoveringCount || "none"}`;
  getElement("recovery-table").hidden = recoveries.length === 0;
  getElement("recoveries").replaceChildren(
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
