// Selects, positions and labels the rows of the shard map.

/** @import { IndexShards } from "./model.js" */

const MIN_LABEL_WIDTH = 140;
const LABEL_GAP = 8;
const COLUMN_GAP = 20;
const MIN_CELL_WIDTH = 4;
const MAX_CELL_WIDTH = 26;
/** Keeps the canvas below the browsers' height limit. */
const MAX_ROW_COUNT = 400;

/** @typedef {{index: IndexShards, firstShard: number, x: number, y: number}} Row */
/** @typedef {(text: string) => number} MeasureText */

/**
 * Returns the indices whose name or alias contains `filter` in any letter case. A filter with `*`
 * must match the whole name, and commas separate alternatives.
 * @param {IndexShards[]} indices
 * @param {string} filter
 */
export function filterIndices(indices, filter) {
  const patterns = filter
    .toLowerCase()
    .split(",")
    .map((text) => text.trim())
    .filter((text) => text !== "")
    .map((text) => (text.includes("*") ? text : `*${text}*`).split("*"));
  return indices.filter(
    ({ name, aliases = [] }) =>
      patterns.length === 0 ||
      [name, ...aliases].some((text) =>
        patterns.some((literals) => matchesLiterals(text.toLowerCase(), literals)),
      ),
  );
}

/**
 * @param {string} text
 * @param {string[]} literals The parts of a pattern between its wildcards; at least two.
 */
function matchesLiterals(text, literals) {
  if (!text.startsWith(literals[0])) return false;
  let offset = literals[0].length;
  for (const literal of literals.slice(1, -1)) {
    const matchIndex = text.indexOf(literal, offset);
    if (matchIndex < 0) return false;
    offset = matchIndex + literal.length;
  }
  return text.slice(offset).endsWith(literals[literals.length - 1]);
}

/**
 * Gives each index one row, or several if its shards exceed the width. The labels get the width
 * that the cells do not need, or up to half of a column if they are otherwise ambiguous.
 * @param {IndexShards[]} indices
 * @param {number} width
 * @param {MeasureText} measureText
 */
export function computeLayout(indices, width, measureText) {
  const columnCount = indices.length > 8 && width >= 1100 ? 2 : 1;
  const columnWidth = (width + COLUMN_GAP) / columnCount;
  const maxShardCount = indices.reduce((count, index) => Math.max(count, index.states.length), 1);
  const shownIndices = indices.slice(0, MAX_ROW_COUNT * columnCount);
  const names = shownIndices.map(({ name, closed }) => (closed ? `${name} (closed)` : name));
  const fullLabelWidth = Math.ceil(Math.max(0, ...names.map(measureText))) + LABEL_GAP;
  /** @param {number} maxWidth */
  const fitLabels = (maxWidth) => {
    const labelWidth = Math.max(MIN_LABEL_WIDTH, Math.min(fullLabelWidth, Math.floor(maxWidth)));
    /** @param {string} text */
    const fitsWidth = (text) => measureText(text) <= labelWidth - LABEL_GAP;
    return { labelWidth, fitsWidth, labels: createLabels(names, fitsWidth) };
  };
  const spareWidth = columnWidth - COLUMN_GAP - maxShardCount * MAX_CELL_WIDTH;
  const narrow = fitLabels(spareWidth);
  const { labelWidth, fitsWidth, labels } =
    new Set(narrow.labels).size === names.length
      ? narrow
      : fitLabels(Math.max(spareWidth, columnWidth / 2));
  const cellsWidth = Math.max(MIN_CELL_WIDTH, columnWidth - COLUMN_GAP - labelWidth);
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
    x: Math.round(Math.floor(rowIndex / rowsPerColumn) * columnWidth) + labelWidth,
    y: (rowIndex % rowsPerColumn) * rowHeight,
  }));
  const distinctLabels = numberDuplicates(labels, fitsWidth);
  return {
    rows,
    labels: new Map(shownIndices.map((index, position) => [index, distinctLabels[position]])),
    labelWidth,
    rowHeight,
    cellWidth,
    cellsPerRow,
    height: rowsPerColumn * rowHeight,
    truncated: shownCount < allRows.length,
  };
}

/**
 * Shortens distinct `names` to labels. Names that would get one label lose their common
 * prefix instead of their middle.
 * @param {string[]} names
 * @param {(text: string) => boolean} fitsWidth
 * @param {number} [offset] The number of leading characters to omit.
 * @returns {string[]}
 */
function createLabels(names, fitsWidth, offset = 0) {
  const labels = names.map((name) =>
    truncateMiddle(offset === 0 ? name : `${name.slice(0, 4)}…${name.slice(offset)}`, fitsWidth),
  );
  for (const label of new Set(labels)) {
    const positions = [...labels.keys()].filter((position) => labels[position] === label);
    const group = positions.map((position) => names[position]);
    const prefixLength = group.length > 1 ? findCommonPrefixLength(group) : 0;
    if (prefixLength > offset) {
      createLabels(group, fitsWidth, prefixLength).forEach(
        (distinctLabel, index) => (labels[positions[index]] = distinctLabel),
      );
    }
  }
  return labels;
}

/**
 * Appends its row number to each label that occurs twice. No index name contains `#`.
 * @param {string[]} labels
 * @param {(text: string) => boolean} fitsWidth
 */
function numberDuplicates(labels, fitsWidth) {
  return labels.map((label, position) => {
    const suffix = ` #${position + 1}`;
    return labels.indexOf(label) === labels.lastIndexOf(label)
      ? label
      : truncateMiddle(label, (text) => fitsWidth(text + suffix)) + suffix;
  });
}

/** @param {string[]} names */
function findCommonPrefixLength(names) {
  let length = 0;
  while (length < names[0].length && names.every((name) => name[length] === names[0][length])) {
    length++;
  }
  return length;
}

/**
 * @param {string} text
 * @param {(text: string) => boolean} fitsWidth
 */
function truncateMiddle(text, fitsWidth) {
  let label = text;
  for (let length = Math.floor(text.length / 2) - 1; length > 1 && !fitsWidth(label); length--) {
    label = `${text.slice(0, length)}…${text.slice(-length)}`;
  }
  return label;
}
