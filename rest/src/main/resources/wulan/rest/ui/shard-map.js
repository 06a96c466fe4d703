/** @import { ShardMap, ShardReference } from "./model.js" */
import { formatCount, getColor, getElement, prepareCanvas, updateChildren } from "./dom.js";
import { computeLayout, filterIndices } from "./shard-layout.js";

/** @type {Record<string, string>} The names of the legend, and of the colors in style.css. */
const STATE_NAMES = {
  S: "started",
  R: "relocating",
  I: "recovering",
  U: "unassigned",
  X: "unreachable",
};
/** @type {Record<string, [number, number]>} The change of the index's position and of the shard. */
const KEY_STEPS = { ArrowLeft: [0, -1], ArrowRight: [0, 1], ArrowUp: [-1, 0], ArrowDown: [1, 0] };

/**
 * @typedef {object} MapOptions
 * @property {string} filter See `filterIndices`.
 * @property {string | null} selectedNode The node whose copies are highlighted.
 * @property {Set<string>} unresponsiveNodes The online nodes that did not answer the serving node.
 */

/** Draws every shard copy on one canvas. */
export class ShardMapView {
  #layout = computeLayout([], 0, () => 0);
  /** @type {ShardMap} */
  #map = { version: -1, nodes: [], indices: [] };
  /** @type {MapOptions} */
  #options = { filter: "", selectedNode: null, unresponsiveNodes: new Set() };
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
    canvas.addEventListener("keydown", (event) => {
      if (event.key === "Enter" && this.#describedShard) {
        selectShard(this.#describedShard);
      } else if (event.key in KEY_STEPS) {
        event.preventDefault();
        this.#moveCursor(...KEY_STEPS[event.key]);
      }
    });
  }

  /**
   * @param {ShardMap} map
   * @param {MapOptions} options
   */
  render(map, options) {
    this.#map = map;
    this.#options = options;
    if (this.#describedShard) {
      const { index: described, shard } = this.#describedShard;
      const index = map.indices.find(({ name }) => name === described.name);
      this.#renderDetail(index && shard < index.states.length ? { index, shard } : null);
    }
    const indices = filterIndices(map.indices, options.filter);
    const canvas = /** @type {HTMLCanvasElement} */ (getElement("shard-map"));
    const measuringContext = prepareCanvas("shard-map", canvas.clientHeight);
    this.#layout = computeLayout(
      indices,
      canvas.clientWidth,
      (text) => measuringContext.measureText(text).width,
    );
    this.#drawRows();
    const copyCount = indices
      .flatMap((index) => index.states)
      .reduce((count, states) => count + states.length, 0);
    const { rows, truncated } = this.#layout;
    updateChildren(
      "shard-summary",
      `indices: ${formatCount(indices.length)}, copies: ${formatCount(copyCount)}` +
        (truncated ? `; only the first ${rows.length} rows are drawn, so filter the indices` : ""),
    );
  }

  clearDetail() {
    this.#renderDetail(null);
  }

  #drawRows() {
    const { rows, labels, labelWidth, rowHeight, cellWidth, cellsPerRow, height } = this.#layout;
    const { selectedNode } = this.#options;
    const context = prepareCanvas("shard-map", height);
    const colors = Object.fromEntries(
      Object.entries(STATE_NAMES).map(([letter, name]) => [letter, getColor(name)]),
    );
    const labelColor = getColor("muted");
    for (const { index, firstShard, x, y } of rows) {
      context.globalAlpha = 1;
      context.fillStyle = index.states.some((states) => states[0] === "U") ? colors.U : labelColor;
      if (firstShard === 0) {
        context.fillText(labels.get(index) ?? "", x - labelWidth, y + rowHeight / 2 - 1);
      }
      const endShard = Math.min(index.states.length, firstShard + cellsPerRow);
      for (let shard = firstShard; shard < endShard; shard++) {
        const copyHeight = (rowHeight - 2) / index.states[shard].length;
        this.#listCopies({ index, shard }).forEach(({ state, nodeName }, copy) => {
          const normalAlpha = copy > 0 && state === "S" ? 0.65 : 1;
          context.globalAlpha =
            selectedNode === null ? normalAlpha : nodeName === selectedNode ? 1 : 0.18;
          context.fillStyle = index.closed && state === "S" ? labelColor : colors[state];
          const cellX = x + (shard - firstShard) * cellWidth;
          context.fillRect(cellX, y + copy * copyHeight, cellWidth - 1, copyHeight);
        });
      }
    }
  }

  /**
   * Describes the shard at that distance from the described one, and outlines and shows it.
   * @param {number} indexStep
   * @param {number} shardStep
   */
  #moveCursor(indexStep, shardStep) {
    const { rows, rowHeight, cellWidth, cellsPerRow } = this.#layout;
    const indices = [...new Set(rows.map((row) => row.index))];
    const current = this.#describedShard;
    const position = current ? indices.indexOf(current.index) : -1;
    const index = indices[position < 0 ? 0 : position + indexStep];
    if (!index) return;
    const nextShard = current && position >= 0 ? current.shard + shardStep : 0;
    const shard = Math.max(0, Math.min(index.states.length - 1, nextShard));
    const row = rows.find((row) => row.index === index && shard < row.firstShard + cellsPerRow);
    if (!row) return;
    this.#renderDetail({ index, shard });
    this.#drawRows();
    const canvas = /** @type {HTMLCanvasElement} */ (getElement("shard-map"));
    const context = /** @type {CanvasRenderingContext2D} */ (canvas.getContext("2d"));
    context.globalAlpha = 1;
    context.strokeStyle = getColor("text");
    context.strokeRect(row.x + (shard - row.firstShard) * cellWidth, row.y, cellWidth, rowHeight);
    scrollBy(0, canvas.getBoundingClientRect().top + row.y - innerHeight / 2);
  }

  /** @param {ShardReference | null} reference */
  #renderDetail(reference) {
    this.#describedShard = reference;
    updateChildren("shard-detail", reference ? this.#describeShard(reference) : "");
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

  /**
   * Returns the copies of a shard, with the state X for an assigned one whose node did not respond.
   * @param {ShardReference} reference
   * @returns {{state: string, nodeName: string | undefined}[]}
   */
  #listCopies({ index, shard }) {
    return [...index.states[shard]].map((state, copy) => {
      const nodeName = this.#map.nodes[index.nodes[shard][copy]];
      const unreachable = state !== "U" && this.#options.unresponsiveNodes.has(nodeName);
      return { state: unreachable ? "X" : state, nodeName };
    });
  }

  /** @param {ShardReference} reference */
  #describeShard({ index, shard }) {
    const copies = this.#listCopies({ index, shard }).map(({ state, nodeName }, copy) => {
      const location =
        nodeName === undefined ? "" : `${state === "U" ? ", last" : ""} on ${nodeName}`;
      return `${copy === 0 ? "primary" : "replica"} ${STATE_NAMES[state]}${location}`;
    });
    return `${index.name}[${shard}]${index.closed ? " (closed)" : ""}: ${copies.join("; ")}`;
  }
}
