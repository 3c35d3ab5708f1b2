// Asks this keeper for a survey every second, and shows it.

import { drawCharts } from "./charts.js";
import { showClients } from "./clients.js";
import { element } from "./element.js";
import { showStages } from "./stages.js";

const POLL_MS = 1000;
const PATIENCE_MS = 4000;
// With more nodes than this, one that is well gets a single line.
const CROWD = 20;
// With more than this, the nodes and shards that are well are only counted. `blindlog status` does the same.
const LISTED_MAX = 50;

const find = (selector) => document.querySelector(selector);
const counted = (count, noun) => `${count.toLocaleString("en")} ${noun}${count === 1 ? "" : "s"}`;
const isSound = ({ state }) => state !== "down" && state !== "catching-up";
const titled = (title, made) => Object.assign(made, { title });

let shownAt = null;

async function poll() {
  const began = performance.now();
  try {
    const response = await fetch("status.json", { signal: AbortSignal.timeout(PATIENCE_MS) });
    show(await response.json());
  } catch (error) {
    console.error(error);
    const age = shownAt ? `What is shown dates from ${shownAt.toLocaleTimeString()}. ` : "";
    announce("stale", "This keeper does not answer.", `${age}The cluster may be fine: ask another keeper.`);
  }
  setTimeout(poll, began + POLL_MS - performance.now());
}

function announce(mood, verdict, detail) {
  document.body.className = mood;
  document.title = `blindlog: ${verdict}`;
  // A screen reader speaks each change.
  if (find("#verdict").textContent !== verdict) find("#verdict").textContent = verdict;
  find("#detail").textContent = detail;
}

function show(survey) {
  const { nodes, shards, zones } = survey;
  const inState = (state) => nodes.filter((node) => node.state === state).length;
  const troubles = [["down", "down"], ["catching-up", "catching up"]]
    .filter(([state]) => inState(state))
    .map(([state, words]) => `${inState(state)} ${words}`);
  const leaving = survey.leaving.map(({ name, state }) => `the former ${name} is ${state}`);
  const isWell = !troubles.length && nodes.every((node) => !node.warnings.length);
  announce(
    !survey.serving ? "bad" : isWell ? "good" : "warn",
    survey.verdict,
    [counted(nodes.length, "node"), counted(shards.length, "shard"), ...troubles, ...leaving].join(" · "),
  );
  find("#source").textContent = `cluster ${survey.cluster}, as ${survey.asked_by} sees it`;
  find("main").hidden = false;
  find("#zones").className = nodes.length > CROWD ? "crowded" : "";
  find("#zones").replaceChildren(...zones.map((zone) => zoneCard(zone, survey)));
  showShards(shards, nodes.length > LISTED_MAX);
  drawCharts(survey);
  showStages(survey);
  showClients(survey, size);
  shownAt = new Date();
}

function zoneCard(zone, survey) {
  const trust = zone.trusted ? "trusted" : "untrusted";
  const nodes = survey.nodes.filter((node) => node.zone === zone.name);
  const listed = nodes.filter((node) => survey.nodes.length <= LISTED_MAX || !isSound(node) || node.warnings.length);
  const rows = listed.map((node) => nodeRow(node, survey));
  const others = nodes.length - listed.length;
  if (others) rows.push(element("li", "voting", element("div", "", element("i", "voting"), counted(others, "healthy node"))));
  return element("article", trust, element("h2", "", zone.name, element("small", "", trust)), element("ul", "", ...rows));
}

function nodeRow(node, { nodes, shards }) {
  const led = shards.filter((shard) => shard.leader === node.name).length;
  const state = node.state === "leader" && shards.length > 1 ? `leads ${counted(led, "shard")}` : node.state.replace("-", " ");
  const lag = node.slots_behind !== null && `lag ${node.slots_behind.toLocaleString("en")}`;
  const facts = [
    node.share ? `share ${node.share}` : "records",
    node.log_bytes !== null && size(node.log_bytes),
    node.free_bytes !== null && `${size(node.free_bytes)} free`,
    lag,
  ].filter(Boolean).join(" · ");
  const isBrief = nodes.length > CROWD && node.state !== "catching-up";
  return titled(facts, element("li", node.state,
    element("div", "", element("i", node.state), node.name, element("small", "", isBrief && node.state === "voting" ? lag : state)),
    !isBrief && element("small", "", facts),
    node.percent_done !== null && Object.assign(element("progress"), { max: 100, value: node.percent_done }),
    ...node.warnings.map((warning) => element("small", "remark", warning)),
  ));
}

function showShards(shards, isSummed) {
  find("#shards").hidden = shards.length < 2;
  const waiting = Map.groupBy(shards.filter((shard) => !shard.serving), (shard) =>
    shard.refusing ? `refusing writes: ${shard.refusing}` : `waiting for ${shard.waiting_for}`);
  find("#shards ul").replaceChildren(...[...waiting].map(([what, group]) =>
    element("li", "", `${group.map((shard) => shard.id).join(", ")}: ${what}`)));
  const listed = shards.filter((shard) => !isSummed || !shard.serving || shard.moving || !shard.nodes.every(isSound));
  const others = shards.length - listed.length;
  find("#shards ol").replaceChildren(...listed.map((shard) => {
    const isWhole = shard.nodes.every(isSound);
    const members = shard.nodes.map(({ name, state }) => titled(`${name}: ${state}`, element("i", state)));
    return element("li", !shard.serving ? "bad" : isWhole ? "good" : "warn",
      element("div", "", `${shard.id}`, element("small", "", shard.leader ?? "no leader")),
      element("div", "", ...members),
      shard.moving && titled(shard.moves, element("small", "", `moving off ${shard.moving.from}`)),
    );
  }));
  if (others) find("#shards ol").append(element("li", "good", element("div", "", counted(others, "healthy shard"))));
}

function size(bytes) {
  const power = Math.min(4, Math.floor(Math.log2(Math.max(1, bytes)) / 10));
  const value = bytes / 1024 ** power;
  return `${value.toFixed(power > 0 && value < 10 ? 1 : 0)} ${["B", "KiB", "MiB", "GiB", "TiB"][power]}`;
}

poll();
