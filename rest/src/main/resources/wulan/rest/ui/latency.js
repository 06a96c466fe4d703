import { createElement, formatCount, getColor, getElement, prepareCanvas } from "./dom.js";

const WINDOW_MILLIS = 120_000;
const PLOT_HEIGHT = 120;
const AXIS_WIDTH = 58;
const BUCKET_PATTERN =
  /^wulan_http_request_duration_seconds_bucket\{method="(\w*)",route="(.*?)",.*le="(.*?)"\} (\S+)$/gm;

/** @typedef {Map<number, number>} Histogram Cumulative counts by upper bound in milliseconds. */
/** @typedef {{timeMillis: number, rate: number, p50: number | null, p99: number | null}} Sample */

/**
 * Sums the request histograms whose "METHOD route" matches `requestPattern`.
 * @param {string} metricsText
 * @param {RegExp} requestPattern
 * @returns {Histogram}
 */
function parseHistogram(metricsText, requestPattern) {
  const histogram = new Map();
  for (const [, method, route, bound, count] of metricsText.matchAll(BUCKET_PATTERN)) {
    if (requestPattern.test(`${method} ${route}`)) {
      const boundMillis = bound === "+Inf" ? Infinity : Number(bound) * 1000;
      histogram.set(boundMillis, (histogram.get(boundMillis) ?? 0) + Number(count));
    }
  }
  return histogram;
}

/**
 * Interpolates within the bucket, as Prometheus does. Returns null for an empty histogram.
 * @param {Histogram} histogram
 * @param {number} quantile
 */
function estimateQuantile(histogram, quantile) {
  const rank = quantile * (histogram.get(Infinity) ?? 0);
  let [lowerBound, lowerCount] = [0, 0];
  for (const [bound, count] of histogram) {
    if (rank > 0 && count >= rank) {
      return bound === Infinity
        ? lowerBound
        : lowerBound + ((bound - lowerBound) * (rank - lowerCount)) / (count - lowerCount);
    }
    [lowerBound, lowerCount] = [bound, count];
  }
  return null;
}

/** @param {number | null} millis */
function formatMillis(millis) {
  return millis === null ? "–" : `${Number(millis.toPrecision(millis < 10 ? 2 : 3))} ms`;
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
    if (previous) {
      const increase = new Map(
        [...histogram].map(([bound, count]) => [
          bound,
          count - (previous.histogram.get(bound) ?? 0),
        ]),
      );
      // Counters that decreased belong to a restarted node, and give no sample.
      if ([...increase.values()].every((count) => count >= 0)) {
        this.#samples.push({
          timeMillis,
          rate: ((increase.get(Infinity) ?? 0) * 1000) / (timeMillis - previous.timeMillis),
          p50: estimateQuantile(increase, 0.5),
          p99: estimateQuantile(increase, 0.99),
        });
      }
    }
    this.#samples = this.#samples.filter(
      (sample) => sample.timeMillis > timeMillis - WINDOW_MILLIS,
    );
    this.render();
  }

  render() {
    const latest = this.#samples.at(-1);
    getElement(`${this.#name}-figures`).replaceChildren(
      createElement("span", "key p50", `p50 ${formatMillis(latest?.p50 ?? null)}`),
      createElement("span", "key p99", `p99 ${formatMillis(latest?.p99 ?? null)}`),
      createElement("span", "", `${formatCount(latest?.rate ?? 0)} requests/s`),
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
      ["p99", "initializing"],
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
