// Line charts of the timeline, with events marked.

import { createElement, createMarker, createSvgElement } from "./dom.js";
import { formatMilliseconds, formatNumber, formatSize, formatTime } from "./format.js";

const plot = { left: 60, right: 410, top: 18, bottom: 140 };
const minSpanMs = 30_000;
const maxSampleIntervalMs = 2500;
const minLabelDistance = 56;
// Where labels would overlap, the kind that is listed first gets one.
const markedKinds = ["takeover", "enclosure", "handover", "eviction", "resync", "boot"];

function roundUpDecimal(value) {
  const magnitude = 10 ** Math.floor(Math.log10(value));
  return magnitude * [1, 2, 4, 6, 8, 10].find((factor) => factor * magnitude >= value);
}

const charts = [
  {
    title: "Operations per second",
    formatValue: formatNumber,
    getLimit: (maximum) => roundUpDecimal(Math.max(maximum, 10)),
    series: [
      { label: "reads", key: "reads_per_second", className: "blue" },
      { label: "writes", key: "writes_per_second", className: "purple" },
    ],
  },
  {
    title: "Latency",
    formatValue: formatMilliseconds,
    getLimit: (maximum) => 10 ** Math.ceil(Math.log10(Math.max(maximum, 1))),
    logarithmicFloor: 0.01,
    series: [
      { label: "p50", key: "latency_p50_ms", className: "blue" },
      { label: "p99", key: "latency_p99_ms", className: "purple" },
      { label: "longest pause", key: "longest_pause_ms", className: "warning" },
    ],
  },
  {
    title: "Cache",
    formatValue: formatSize,
    getLimit: (maximum) => 2 ** Math.ceil(Math.log2(Math.max(maximum, 2 ** 20))),
    series: [
      { label: "dirty", key: "dirty_bytes", className: "blue" },
      { label: "single copy", key: "single_copy_bytes", className: "error" },
    ],
  },
];

// Returns the values of the grid lines, and the function from a value to its y coordinate.
function createScale({ series, getLimit, logarithmicFloor: floor }, samples) {
  const values = series.flatMap(({ key }) => samples.map((sample) => sample[key]));
  const limit = getLimit(Math.max(0, ...values));
  const toY = (fraction) => plot.bottom - fraction * (plot.bottom - plot.top);
  if (!floor) {
    return { ticks: [0, limit / 2, limit], getY: (value) => toY(value / limit) };
  }
  const decadeCount = Math.round(Math.log10(limit / floor));
  return {
    ticks: Array.from({ length: decadeCount + 1 }, (_, index) => floor * 10 ** index),
    getY: (value) => toY(Math.log10(Math.max(value / floor, 1)) / decadeCount),
  };
}

function createLabel(x, y, anchor, text) {
  return createSvgElement("text", { x, y, "text-anchor": anchor }, text);
}

// A null value leaves a gap, and so does a period in which no controller took samples.
function createLine({ key, className }, samples, getX, getY) {
  const commands = samples.map((sample, index) => {
    if (sample[key] === null) {
      return "";
    }
    const point = `${getX(sample.time_ms).toFixed(1)},${getY(sample[key]).toFixed(1)}`;
    const previous = samples[index - 1];
    const isAdjacent = index > 0 && sample.time_ms - previous.time_ms <= maxSampleIntervalMs;
    return isAdjacent && previous[key] !== null ? `L${point}` : `M${point}h0`;
  });
  return createSvgElement("path", { class: className, d: commands.join("") });
}

function createEventMarks(events, getX) {
  const labelPositions = [];
  const createMark = (event) => {
    const x = getX(event.time_ms);
    const hasLabel = labelPositions.every((other) => Math.abs(other - x) >= minLabelDistance);
    if (hasLabel) {
      labelPositions.push(x);
    }
    return createSvgElement(
      "g",
      { class: `event ${event.severity === "warning" ? "error" : "info"}` },
      createSvgElement("title", {}, `${formatTime(event.time_ms)} ${event.message}`),
      createSvgElement("line", { x1: x, x2: x, y1: plot.top - 4, y2: plot.bottom }),
      hasLabel ? createLabel(x, plot.top - 8, "middle", event.kind) : null,
    );
  };
  return markedKinds
    .flatMap((kind) => events.filter((event) => event.kind === kind))
    .filter((event) => getX(event.time_ms) >= plot.left && getX(event.time_ms) <= plot.right)
    .map(createMark);
}

function createChart(chart, samples, events) {
  const endMs = samples.at(-1).time_ms;
  const startMs = Math.min(samples[0].time_ms, endMs - minSpanMs);
  const getX = (timeMs) =>
    plot.left + ((timeMs - startMs) / (endMs - startMs)) * (plot.right - plot.left);
  const { ticks, getY } = createScale(chart, samples);
  const graphic = createSvgElement(
    "svg",
    { class: "chart", viewBox: "0 0 436 160", role: "img", "aria-label": chart.title },
    ticks.flatMap((tick) => [
      createSvgElement("line", { x1: plot.left, x2: plot.right, y1: getY(tick), y2: getY(tick) }),
      createLabel(plot.left - 6, getY(tick) + 4, "end", chart.formatValue(tick)),
    ]),
    createLabel(plot.left, plot.bottom + 16, "start", formatTime(startMs)),
    createLabel(plot.right, plot.bottom + 16, "end", `${formatTime(endMs)} UTC`),
    createEventMarks(events, getX),
    chart.series.map((series) => createLine(series, samples, getX, getY)),
  );
  const legend = chart.series.map(({ label, className }) =>
    createElement("span", { class: "muted" }, createMarker(className, label), " ", label),
  );
  const title = createElement("h2", {}, chart.title);
  const heading = createElement("div", { class: "heading" }, title, legend);
  return createElement("section", { class: "panel" }, heading, graphic);
}

export function createCharts(samples, events) {
  return samples.length > 0 ? charts.map((chart) => createChart(chart, samples, events)) : [];
}
