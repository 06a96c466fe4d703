import { createElement, formatCount, getColor, prepareCanvas, updateChildren } from "./dom.js";

const WINDOW_MILLIS = 120_000;
const PLOT_HEIGHT = 120;
const AXIS_WIDTH = 58;
const SERIES_PATTERN =
  /^wulan_http_request_duration_seconds_(bucket|sum)\{method="(\w*)",route="(.*?)",status="(\d+)"(?:,le="(.*?)")?\} (\S+)$/gm;
const FAILED_ITEMS_PATTERN =
  /^wulan_http_failed_items_total\{method="(\w*)",route="(.*?)",status="(\d+)"\} (\S+)$/gm;
const PARTIAL_SEARCHES_PATTERN = /^wulan_partial_searches_total (\S+)$/m;
/** A missing document and a version conflict are answers. */
const FAILURE_PATTERN = /^(?!404|409)[45]/;

/**
 * @typedef {object} Histogram
 * @property {Map<number, number>} counts Cumulative counts of answers by upper bound in milliseconds.
 * @property {number} sumMillis The total duration of the answers.
 * @property {number} failureCount Failed requests.
 * @property {number} failedItemCount Failed items of the other requests.
 * @property {number} partialCount Searches that were answered without one of their shards.
 */

/**
 * @typedef {object} Sample
 * @property {number} timeMillis
 * @property {number | null} rate Answers a second; null if the node gave no metrics.
 * @property {number} failureRate
 * @property {number} failedItemRate
 * @property {number} partialRate
 * @property {number | null} p50
 * @property {number | null} p99
 */

/**
 * Sums the request histograms whose "METHOD route" matches `requestPattern`.
 * @param {string} metricsText
 * @param {RegExp} requestPattern
 */
function parseHistogram(metricsText, requestPattern) {
  /** @type {Histogram} */
  const histogram = {
    counts: new Map(),
    sumMillis: 0,
    failureCount: 0,
    failedItemCount: 0,
    partialCount: 0,
  };
  if (requestPattern.test("POST /_search")) {
    histogram.partialCount = Number(PARTIAL_SEARCHES_PATTERN.exec(metricsText)?.[1] ?? 0);
  }
  for (const [, method, route, status, value] of metricsText.matchAll(FAILED_ITEMS_PATTERN)) {
    if (requestPattern.test(`${method} ${route}`) && FAILURE_PATTERN.test(status)) {
      histogram.failedItemCount += Number(value);
    }
  }
  for (const [, kind, method, route, status, bound, value] of metricsText.matchAll(
    SERIES_PATTERN,
  )) {
    if (!requestPattern.test(`${method} ${route}`)) continue;
    if (FAILURE_PATTERN.test(status)) {
      histogram.failureCount += bound === "+Inf" ? Number(value) : 0;
    } else if (kind === "sum") {
      histogram.sumMillis += Number(value) * 1000;
    } else {
      const boundMillis = bound === "+Inf" ? Infinity : Number(bound) * 1000;
      histogram.counts.set(boundMillis, (histogram.counts.get(boundMillis) ?? 0) + Number(value));
    }
  }
  return histogram;
}

/**
 * Interpolates within the bucket, as Prometheus does, but not beyond what the total duration leaves
 * for one request. The last bucket has no upper bound, so it gives the highest mean that the total
 * duration allows. Returns null for an empty histogram.
 * @param {Histogram} histogram
 * @param {number} quantile
 */
function estimateQuantile({ counts, sumMillis }, quantile) {
  const rank = quantile * (counts.get(Infinity) ?? 0);
  let [lowerBound, lowerCount, excessMillis] = [0, 0, sumMillis];
  let bucket = null;
  for (const [bound, count] of counts) {
    if (!bucket && rank > 0 && count >= rank) {
      const offset = ((bound - lowerBound) * (rank - lowerCount)) / (count - lowerCount);
      bucket = { lowerBound, offset, sharingCount: bound === Infinity ? count - lowerCount : 1 };
    }
    excessMillis -= lowerBound * (count - lowerCount);
    [lowerBound, lowerCount] = [bound, count];
  }
  return (
    bucket &&
    bucket.lowerBound + Math.min(bucket.offset, Math.max(0, excessMillis) / bucket.sharingCount)
  );
}

/** @param {number | null} millis */
function formatMillis(millis) {
  return millis === null ? "–" : `${Number(millis.toPrecision(millis < 10 ? 2 : 3))} ms`;
}

/**
 * @param {number | undefined} rate
 * @param {string} unit
 */
function createFailureFigure(rate, unit) {
  return rate
    ? [createElement("span", "key unassigned", `${formatCount(Math.ceil(rate))} ${unit}`)]
    : [];
}

/** Plots the median and p99 of one kind of request, from the differences between scrapes. */
export class LatencyPlot {
  /** @type {Sample[]} */
  #samples = [];
  /** @type {{timeMillis: number, histogram: Histogram} | null} */
  #previousScrape = null;
  #name;
  #requestPattern;

  /**
   * @param {string} name The prefix of the plot's element IDs.
   * @param {RegExp} requestPattern Matches "METHOD route".
   */
  constructor(name, requestPattern) {
    this.#name = name;
    this.#requestPattern = requestPattern;
  }

  /** @param {string} metricsText */
  addScrape(metricsText) {
    const timeMillis = performance.now();
    const histogram = parseHistogram(metricsText, this.#requestPattern);
    const previous = this.#previousScrape;
    this.#previousScrape = { timeMillis, histogram };
    if (!previous) return;
    const before = previous.histogram;
    const increase = {
      counts: new Map(
        [...histogram.counts].map(([bound, count]) => [
          bound,
          count - (before.counts.get(bound) ?? 0),
        ]),
      ),
      sumMillis: histogram.sumMillis - before.sumMillis,
      failureCount: histogram.failureCount - before.failureCount,
      failedItemCount: histogram.failedItemCount - before.failedItemCount,
      partialCount: histogram.partialCount - before.partialCount,
    };
    const seconds = (timeMillis - previous.timeMillis) / 1000;
    // Counters that decreased belong to a restarted node.
    if (
      Math.min(
        increase.failureCount,
        increase.failedItemCount,
        increase.partialCount,
        ...increase.counts.values(),
      ) < 0
    ) {
      this.addGap();
    } else {
      this.#addSample({
        timeMillis,
        rate: (increase.counts.get(Infinity) ?? 0) / seconds,
        failureRate: increase.failureCount / seconds,
        failedItemRate: increase.failedItemCount / seconds,
        partialRate: increase.partialCount / seconds,
        p50: estimateQuantile(increase, 0.5),
        p99: estimateQuantile(increase, 0.99),
      });
    }
  }

  /** Interrupts the lines, and starts the next interval at the next scrape. */
  addGap() {
    this.#previousScrape = null;
    this.#addSample({
      timeMillis: performance.now(),
      rate: null,
      failureRate: 0,
      failedItemRate: 0,
      partialRate: 0,
      p50: null,
      p99: null,
    });
  }

  /** @param {Sample} newSample */
  #addSample(newSample) {
    this.#samples = [...this.#samples, newSample].filter(
      (sample) => sample.timeMillis > newSample.timeMillis - WINDOW_MILLIS,
    );
    this.render();
  }

  render() {
    const latest = this.#samples.at(-1);
    updateChildren(
      `${this.#name}-figures`,
      createElement("span", "key p50", `p50 ${formatMillis(latest?.p50 ?? null)}`),
      createElement("span", "key p99", `p99 ${formatMillis(latest?.p99 ?? null)}`),
      createElement(
        "span",
        "",
        latest && latest.rate !== null
          ? `${formatCount(Math.ceil(latest.rate))} requests/s`
          : "no data",
      ),
      ...createFailureFigure(latest?.failureRate, "failures/s"),
      ...createFailureFigure(latest?.failedItemRate, "failed items/s"),
      ...createFailureFigure(latest?.partialRate, "partial results/s"),
    );
    const context = prepareCanvas(`${this.#name}-plot`, PLOT_HEIGHT);
    const width = context.canvas.clientWidth;
    // The axis is logarithmic, so that one slow interval does not flatten the others.
    const maxExponent = Math.ceil(
      Math.log10(Math.max(100, ...this.#samples.map((sample) => sample.p99 ?? 0))),
    );
    /** @param {number} millis */
    const computeY = (millis) =>
      8 +
      ((PLOT_HEIGHT - 16) * (maxExponent - Math.log10(Math.max(0.1, millis)))) / (maxExponent + 1);
    for (let exponent = -1; exponent <= maxExponent; exponent++) {
      const y = Math.round(computeY(10 ** exponent));
      context.fillStyle = getColor("border");
      context.fillRect(AXIS_WIDTH, y, width, 1);
      context.fillStyle = getColor("muted");
      context.fillText(formatMillis(10 ** exponent), 0, y);
    }
    context.lineWidth = 1.5;
    context.lineJoin = "round";
    for (const [key, colorName] of /** @type {const} */ ([
      ["p50", "relocating"],
      ["p99", "recovering"],
    ])) {
      context.strokeStyle = getColor(colorName);
      context.beginPath();
      let connected = false;
      for (const { timeMillis, [key]: millis } of this.#samples) {
        if (millis !== null) {
          const x =
            width - ((width - AXIS_WIDTH) * (performance.now() - timeMillis)) / WINDOW_MILLIS;
          if (!connected) context.moveTo(x - 2, computeY(millis));
          context.lineTo(x, computeY(millis));
        }
        connected = millis !== null;
      }
      context.stroke();
    }
  }
}
