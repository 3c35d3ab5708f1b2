// Shows where the leaders' time went since the last survey.

import { element } from "./element.js";

const STAGES = {
  synced: "on the leader's disk",
  released: "at a standby",
  committed: "committed",
  applied: "applied",
};

let previous = null;

export function showStages(survey) {
  if (previous && survey.at_ms > previous.at_ms) {
    const [seconds, slots, waits] = ["stage_seconds", "stage_slots", "wait_seconds"].map((key) => growth(key, previous, survey));
    const stages = Object.entries(STAGES).map(([stage, label]) => [label, (1000 * seconds[stage]) / slots[stage]]);
    const led = Object.values(waits).reduce((sum, part) => sum + part, 0);
    const reasons = Object.entries(waits).map(([reason, part]) => [reason, (100 * part) / led]);
    show("#stages dl", stages, (ms) => `${ms.toFixed(1)} ms`);
    show("#waits dl", reasons.filter(([, percent]) => percent >= 0.5), (percent) => `${percent.toFixed(0)}%`);
  }
  previous = survey;
}

// By label, over all keepers. One that has restarted counts from zero again, and adds nothing.
function growth(key, before, after) {
  const sums = {};
  for (const [keeper, now] of Object.entries(after.traffic)) {
    for (const [label, total] of Object.entries(now[key])) {
      sums[label] = (sums[label] ?? 0) + Math.max(0, total - (before.traffic[keeper]?.[key][label] ?? total));
    }
  }
  return sums;
}

function show(selector, figures, format) {
  const item = ([label, value]) =>
    element("div", "", element("dt", "", label), element("dd", "", Number.isFinite(value) ? format(value) : "–"));
  document.querySelector(selector).replaceChildren(...figures.map(item));
}
