// Draws the forward history as stacked bars. An interval without forwards, such as an outage, has no bar.

import {
  createElement,
  createLegend,
  createNote,
  formatNumber,
  formatShare,
  formatTime,
  sumValues,
} from "./elements.js";

export const RANGES = [
  { name: "2 minutes", intervalName: "2 s", intervalMs: 2000, intervalCount: 60 },
  { name: "hour", intervalName: "minute", intervalMs: 60_000, intervalCount: 60 },
  { name: "24 hours", intervalName: "hour", intervalMs: 3_600_000, intervalCount: 24 },
  { name: "30 days", intervalName: "UTC day", intervalMs: 86_400_000, intervalCount: 30 },
];

/** Each part is `[className, label, field]`. */
const FORWARD_PARTS = [
  ["settled", "settled", "settled_count"],
  ["failed", "failed downstream", "failed_count"],
  ["refused", "refused", "local_failed_count"],
];
const INCOME_PARTS = [
  ["settled", "success fees", "success_fee_msat"],
  ["upfront", "upfront fees", "upfront_fee_msat"],
];

const sumParts = (parts, total) => sumValues(parts, ([, , field]) => total[field]);
export const countForwards = (total) => sumParts(FORWARD_PARTS, total);
export const sumFees = (total) => sumParts(INCOME_PARTS, total);

function createChart(title, summary, intervals, parts) {
  const peak = Math.max(1, ...intervals.map(({ total }) => sumParts(parts, total)));
  const step = Math.max(1, 10 ** Math.floor(Math.log10(peak)) / 2);
  const maximum = Math.ceil(peak / step) * step;
  const describeParts = (getValue) =>
    parts.map(([className, label, field]) => [className, `${label} ${formatNumber(getValue(field))}`]);
  const joinTexts = (entries) => entries.map(([, text]) => text).join(", ");

  const bars = intervals.map(({ start_ms: startMs, total }, index) => {
    let y = 100;
    const rectangles = parts.map(([className, , field]) => {
      const height = (100 * total[field]) / maximum;
      y -= height;
      return createElement("rect", { class: className, x: index + 0.1, width: 0.8, y, height });
    });
    const text = `${formatTime(startMs)}: ${joinTexts(describeParts((field) => total[field]))}`;
    return createElement("g", {}, createElement("title", {}, text), rectangles);
  });
  const legend = describeParts((field) => sumValues(intervals, ({ total }) => total[field]));
  const createAxis = (...labels) =>
    createElement(
      "div",
      { class: "axis" },
      labels.map((label) => createElement("span", {}, label)),
    );
  const attributes = { viewBox: `0 0 ${intervals.length} 100`, preserveAspectRatio: "none", role: "img" };
  return createElement(
    "figure",
    {},
    createElement("figcaption", {}, createElement("h3", {}, title), createElement("strong", {}, summary)),
    createAxis(formatNumber(maximum)),
    createElement("svg", { ...attributes, "aria-label": `${title}: ${joinTexts(legend)}` }, bars),
    createAxis(formatTime(intervals[0].start_ms), formatTime(intervals.at(-1).start_ms)),
    createLegend(legend),
  );
}

export function createCharts({ range, intervals }) {
  if (intervals.length === 0) return createNote("Loading.");
  const sumTotals = (getValue) => sumValues(intervals, ({ total }) => getValue(total));
  const [settledCount, forwardCount] = [(total) => total.settled_count, countForwards].map(sumTotals);
  const successRate = forwardCount > 0 ? `${formatShare(settledCount, forwardCount)} settled` : "none";
  return createElement(
    "div",
    { class: "charts" },
    createChart(`Forwards per ${range.intervalName}`, successRate, intervals, FORWARD_PARTS),
    createChart(
      `Income per ${range.intervalName}`,
      `${formatNumber(sumTotals(sumFees))} msat`,
      intervals,
      INCOME_PARTS,
    ),
    intervals.some((interval) => !interval.is_complete) &&
      createNote(
        "The charts may be too low: retention has removed forwards of this period, or the node has lost data.",
      ),
  );
}
