/** @import { IndexShards, ShardMap, ShardReference } from "./model.js" */
import { formatCount, getColor, getElement, prepareCanvas } from "./dom.js";

/** @type {Record<string, string>} */
const STATE_NAMES = { S: "started", R: "relocating", I: "initializing", U: "unassigned" };
const LABEL_WIDTH = 140;
const COLUMN_GAP = 20;
const MIN_CELL_WIDTH = 4;
const MAX_CELL_WIDTH = 26;
/** Keeps the canvas below the browsers' height limit. */
const MAX_ROW_COUNT = 400;

/** @typedef {{index: IndexShards, firstShard: number, x: number, y: number}} Row */

/**
 * Gives each index one row, or several if its shards exceed the width.
 * @param {IndexShards[]} indices
 * @param {number} width
 */
function computeLayout(indices, width) {
  const columnCount = indices.length > 8 && width >= 1100 ? 2 : 1;
  const columnWidth = (width + COLUMN_GAP) / columnCount;
  const cellsWidth = Math.max(MIN_CELL_WIDTH, columnWidth - COLUMN_GAP - LABEL_WIDTH);
  const maxShardCount = indices.reduce((count, index) => Math.max(count, index.states.length), 1);
  const cellWidth = Math.min(
    MAX_CELL_WIDTH,
    Math.max(MIN_CELL_WIDTH, Math.floor(cellsWidth / maxShardCount)),
  );
  const cellsPerRow = Math.floor(cellsWidth / cellWidth);
  const allRows = indices.flatMap((index) =>
    Array.from({ length: Math.ceil(index.states.length / cellsPerRow) }, (_, rowIndex) => ({
      index,
      firstShard: rowIndex * cellsPerRow,
    })),
  );
  const shownCount = Math.min(allRows.length, MAX_ROW_COUNT * columnCount);
  const rowsPerColumn = Math.ceil(shownCount / columnCount);
  const rowHeight = rowsPerColumn > 20 ? 14 : 26;
  /** @type {Row[]} */
  const rows = allRows.slice(0, shownCount).map((row, rowIndex) => ({
    ...row,
    x: Math.round(Math.floor(rowIndex / rowsPerColumn) * columnWidth) + LABEL_WIDTH,
    y: (rowIndex % rowsPerColumn) * rowHeight,
  }));
  return {
    rows,
    rowHeight,
    cellWidth,
    cellsPerRow,
    height: rowsPerColumn * rowHeight,
    truncated: shownCount < allRows.length,
  };
}

/**
 * Shortens `text` in the middle, because index names usually differ in their suffix.
 * @param {CanvasRenderingContext2D} context
 * @param {string} text
 */
function truncateLabel(context, text) {
  let label = text;
  for (
    let length = 12;
    length > 1 && context.measureText(label).width > LABEL_WIDTH - 8;
    length--
  ) {
    label = `${text.slice(0, length)}…${text.slice(-length)}`;
  }
  return label;
}

/** @param {IndexShards} index */
function formatName({ name, closed }) {
  return closed ? `${name} (closed)` : name;
}

/** Draws every shard copy on one canvas. */
export class ShardMapView {
  #layout = computeLayout([], 0);
  /** @type {string[]} */
  #nodeNames = [];
  /** @type {ShardReference | null} */
  #describedShard = null;

  /** @param {(shard: ShardReference) => void} selectShard */
  constructor(selectShard) {
    const canvas = getElement("shard-map");
    canvas.addEventListener("mousemove", (event) => {
      const shard = this.#findShard(event);
      if (shard) this.#renderDetail(shard);
    });
    canvas.addEventListener("click", (event) => {
      const shard = this.#findShard(event);
      if (shard) selectShard(shard);
    });
  }

  /**
   * @param {ShardMap} map
   * @param {string} filter Text that the index names must contain.
   * @param {string | null} selectedNode The node whose copies are highlighted.
   */
  render(map, filter, selectedNode) {
    const indices = map.indices.filter((index) => index.name.includes(filter));
    this.#nodeNames = map.nodes;
    if (this.#describedShard) {
      const { index: described, shard } = this.#describedShard;
      const index = map.indices.find(({ name }) => name === described.name);
      this.#renderDetail(index && shard < index.states.length ? { index, shard } : null);
    }
    this.#layout = computeLayout(indices, getElement("shard-map").clientWidth);
    const { rows, rowHeight, cellWidth, cellsPerRow, height, truncated } = this.#layout;
    const context = prepareCanvas("shard-map", height);
    const colors = Object.fromEntries(
      Object.entries(STATE_NAMES).map(([letter, name]) => [letter, getColor(name)]),
    );
    const labelColor = getColor("muted");
    for (const { index, firstShard, x, y } of rows) {
      context.globalAlpha = 1;
      context.fillStyle = index.states.some((states) => states[0] === "U") ? colors.U : labelColor;
      if (firstShard === 0)
        context.fillText(
          truncateLabel(context, formatName(index)),
          x - LABEL_WIDTH,
          y + rowHeight / 2 - 1,
        );
      index.states.slice(firstShard, firstShard + cellsPerRow).forEach((states, offset) => {
        const copyHeight = (rowHeight - 2) / states.length;
        [...states].forEach((state, copy) => {
          const nodeName = map.nodes[index.nodes[firstShard + offset][copy]];
          const normalAlpha = copy > 0 && state === "S" ? 0.65 : 1;
          context.globalAlpha =
            selectedNode === null ? normalAlpha : nodeName === selectedNode ? 1 : 0.18;
          context.fillStyle = index.closed && state === "S" ? labelColor : colors[state];
          context.fillRect(
            x + offset * cellWidth,
            y + copy * copyHeight,
            cellWidth - 1,
            copyHeight,
          );
        });
      });
    }
    const copyCount = indices
      .flatMap((index) => index.states)
      .reduce((count, states) => count + states.length, 0);
    getElement("shard-summary").textContent =
      `indices: ${formatCount(indices.length)}, copies: ${formatCount(copyCount)}` +
      (truncated ? `; only the first ${rows.length} rows are drawn, so filter the indices` : "");
  }

  clearDetail() {
    this.#renderDetail(null);
  }

  /** @param {ShardReference | null} reference */
  #renderDetail(reference) {
    this.#describedShard = reference;
    getElement("shard-detail").textContent = reference ? this.#describeShard(reference) : "";
  }

  /**
   * @param {MouseEvent} event
   * @returns {ShardReference | null}
   */
  #findShard({ offsetX, offsetY }) {
    const { rows, rowHeight, cellWidth, cellsPerRow } = this.#layout;
    const row = rows.find(
      ({ x, y }) =>
        offsetY >= y &&
        offsetY < y + rowHeight &&
        offsetX >= x &&
        offsetX < x + cellWidth * cellsPerRow,
    );
    if (!row) return null;
    const shard = row.firstShard + Math.floor((offsetX - row.x) / cellWidth);
    return shard < row.index.states.length ? { index: row.index, shard } : null;
  }

  /** @param {ShardReference} reference */
  #describeShard({ index, shard }) {
    const copies = [...index.states[shard]].map((state, copy) => {
      const nodeName = this.#nodeNames[index.nodes[shard][copy]];
      const location =
        nodeName === undefined ? "" : `${state === "U" ? ", last" : ""} on ${nodeName}`;
      return `${copy === 0 ? "primary" : "replica"} ${STATE_NAMES[state]}${location}`;
    });
    return `${index.name}[${shard}]${index.closed ? " (closed)" : ""}: ${copies.join("; ")}`;
  }
}
