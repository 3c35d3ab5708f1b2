// Shows the clients that have made the most requests since the last survey.

import { element } from "./element.js";

const SHOWN = 8;

let previous = null;

export function showClients(survey, size) {
  if (previous && survey.at_ms > previous.at_ms) {
    const seconds = (survey.at_ms - previous.at_ms) / 1000;
    const busiest = [...growth(previous, survey)].filter(([, it]) => it.requests).sort(([, a], [, b]) => b.requests - a.requests);
    document.querySelector("#clients dl").replaceChildren(...busiest.slice(0, SHOWN).map(([name, it]) =>
      element("div", "", element("dt", "", name), element("dd", "", `${Math.ceil(it.requests / seconds).toLocaleString("en")}/s`),
        element("small", "", `${size((it.received_bytes + it.sent_bytes) / seconds)}/s · ${(it.micros / it.requests / 1000).toFixed(1)} ms`))));
  }
  previous = survey;
}

// By client, over all keepers. One that has restarted counts from zero again, and adds nothing.
function growth(before, after) {
  const sums = new Map();
  for (const [keeper, { clients }] of Object.entries(after.traffic)) {
    for (const [name, totals] of Object.entries(before.traffic[keeper] ? clients : {})) {
      const sum = sums.get(name) ?? {};
      for (const [key, total] of Object.entries(totals)) {
        sum[key] = (sum[key] ?? 0) + Math.max(0, total - (before.traffic[keeper].clients[name]?.[key] ?? 0));
      }
      sums.set(name, sum);
    }
  }
  return sums;
}
