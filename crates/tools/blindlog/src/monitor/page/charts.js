// Turns the keepers' running totals into rates and percentiles, and draws the last two minutes.

import { element } from "./element.js";

const SPAN_MS = 120_000;
// A line is broken where no survey came for this long.
const GAP_MS = 5_000;

const count = (value) => Math.round(value).toLocaleString("en");
const time = (seconds) =>
  seconds >= 1 ? `${+seconds.toFixed(1)} s` : `${+(seconds * 1000).toFixed(seconds < 0.01 ? 1 : 0)} ms`;

const CHARTS = [
  { id: "throughput", format: count, lowestTop: 10,
    lines: [["writes", "writes", "first"], ["reads", "reads", "third"], ["failed", "failed", "bad"]] },
  { id: "latency", format: time, lowestTop: 0.005,
    lines: [["writeP99", "writes, p99", "first"], ["writeP50", "writes, median", "second"], ["readP99", "reads, p99", "third"]] },
];

let previous = null;
let samples = [];

export function drawCharts(survey) {
  if (previous && survey.at_ms > previous.at_ms) samples.push(sample(previous, survey));
  previous = survey;
  samples = samples.filter(({ at }) => at <= survey.at_ms && at > survey.at_ms - SPAN_MS);
  for (const chart of CHARTS) draw(chart, survey.at_ms);
}

function sample(before, after) {
  const bounds = after.latency_bounds;
  const [writes, reads] = [0, 1].map(() => Array(bounds.length + 1).fill(0));
  let failed = 0;
  for (const [keeper, now] of Object.entries(after.traffic)) {
    const then = before.traffic[keeper];
    // A keeper that has restarted counts from zero again.
    if (!then || ["writes", "reads"].some((kind) => now[kind].at(-1) < then[kind].at(-1))) continue;
    now.writes.forEach((total, bucket) => (writes[bucket] += total - then.writes[bucket]));
    now.reads.forEach((total, bucket) => (reads[bucket] += total - then.reads[bucket]));
    failed += Math.max(0, now.failed - then.failed);
  }
  const seconds = (after.at_ms - before.at_ms) / 1000;
  return {
    at: after.at_ms,
    writes: writes.at(-1) / seconds,
    reads: reads.at(-1) / seconds,
    failed: failed / seconds,
    writeP50: percentile(0.5, writes, bounds),
    writeP99: percentile(0.99, writes, bounds),
    readP99: percentile(0.99, reads, bounds),
  };
}

// Interpolates within a bucket, as Prometheus does. Undefined if there were no requests.
function percentile(part, cumulative, bounds) {
  const rank = part * cumulative.at(-1);
  if (!rank) return undefined;
  const bucket = cumulative.findIndex((count) => count >= rank);
  const [low, below] = [bounds[bucket - 1] ?? 0, cumulative[bucket - 1] ?? 0];
  return low + (((bounds[bucket] ?? low) - low) * (rank - below)) / (cumulative[bucket] - below);
}

function draw({ id, format, lowestTop, lines }, now) {
  const figures = lines.map(([key, label, colour]) => {
    const value = samples.at(-1)?.[key];
    return element("div", colour, element("dt", "", label), element("dd", "", value === undefined ? "–" : format(value)));
  });
  document.querySelector(`#${id} dl`).replaceChildren(...figures);

  const top = roundUp(Math.max(lowestTop, ...samples.flatMap((it) => lines.map(([key]) => it[key] ?? 0))));
  const svg = shape("svg", { viewBox: "0 0 1 1", preserveAspectRatio: "none" });
  for (const [key, , colour] of lines.toReversed()) {
    // A flat red line along the bottom would look like trouble.
    const isNearFailure = (index) => [-1, 0, 1].some((step) => samples[index + step]?.failed > 0);
    const points = samples.filter((it, index) => (key === "failed" ? isNearFailure(index) : it[key] !== undefined));
    const steps = points.map((it, index) => {
      const place = `${1 - (now - it.at) / SPAN_MS} ${1 - it[key] / top}`;
      return index > 0 && it.at - points[index - 1].at < GAP_MS ? `L${place}` : `M${place}h0`;
    });
    svg.append(shape("path", { class: colour, d: steps.join("") }));
  }
  const [scale, from, to] = [format(top), "2 minutes ago", "now"].map((text) => element("small", "", text));
  document.querySelector(`#${id} figure`).replaceChildren(scale, svg, from, to);
}

function roundUp(value) {
  const power = 10 ** Math.floor(Math.log10(value));
  return [1, 2, 3, 5, 10].find((step) => step * power >= value) * power;
}

function shape(tag, attributes) {
  const made = document.createElementNS("http://www.w3.org/2000/svg", tag);
  for (const [name, value] of Object.entries(attributes)) made.setAttribute(name, value);
  return made;
}
