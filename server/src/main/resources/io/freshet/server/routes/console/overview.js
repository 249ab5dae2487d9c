// Freshness, rates and the map, from /v1/status.

import { call } from "./api.js";
import { card, count, duration, h, styled, table } from "./dom.js";
import { clusterMap } from "./map.js";

const PROMISED_MS = 5000;
const CHART_TOP_MS = 30_000;
const CHART_SPAN_MS = 60_000;
const RATE_SPAN_MS = 5000;
const SHARDS_PER_SECOND = 100;

/** The statuses of the last minute, the oldest first, each with the time `at` which it came. */
let history = [];

export async function overview() {
  const status = { ...(await call("GET", "v1/status")), at: performance.now() };
  history = [...history.filter((old) => status.at - old.at <= CHART_SPAN_MS), status];
  const earlier = history.find((old) => status.at - old.at <= RATE_SPAN_MS) ?? status;
  const rates = new Rates(earlier === status ? (history.at(-2) ?? status) : earlier, status);
  return {
    content: [
      health(status),
      h("div", { class: "columns" },
        freshness(status),
        h("div", { class: "stack" }, stages(status, rates), clusterMap(status))),
      sources(status, rates),
    ],
    // A status asks every shard, so a large cluster is asked less often.
    refreshMs: 1000 * Math.max(1, status.shards.length / SHARDS_PER_SECOND),
  };
}

/** How fast counters rose between two statuses. */
class Rates {
  constructor(before, after) {
    Object.assign(this, { before, after });
  }

  /** `read` gives a list of counters. One that is unknown at either end, or was reset, counts as 0. */
  of(read) {
    const before = read(this.before);
    const rise = sum(read(this.after).map((value, index) => Math.max(0, value - before[index]) || 0));
    return this.before === this.after ? "…" : `${count((1000 * rise) / (this.after.at - this.before.at))}/s`;
  }
}

const sum = (numbers) => numbers.reduce((total, number) => total + number, 0);

const isBlind = (status) => status.shards.every((shard) => !shard.leader);

/** A figure over all shards is a lower bound if some do not answer, and says nothing if that is 0. */
const figure = (status, value, text) => (!status.partial ? text(value) : value > 0 ? `at least ${text(value)}` : "unknown");

const counted = (status, value, noun) => (status.partial && value === 0 ? `${noun}: unknown` : `${figure(status, value, count)} ${noun}`);

const sourcesUnknown = (status) => !status.cluster || status.problems.includes("the state of the sources cannot be read");

function deadLetters(status) {
  const total = sum(status.sources.map((source) => source.dead_letters));
  return sourcesUnknown(status) || Number.isNaN(total) ? "dead letters: unknown" : `${count(total)} dead letters`;
}

function health(status) {
  const verdict = status.healthy ? styled("good", "Healthy") : styled("bad", "Not healthy");
  const summary = `${counted(status, status.items, "items")} · ${status.nodes.length} nodes · ${status.shards.length} shards`;
  const problems = [...status.problems, ...(status.warnings ?? [])].map((problem) => h("li", {}, problem));
  return card(verdict, `${summary} · configuration ${status.configuration}`, problems.length ? h("ul", {}, problems) : null);
}

/** Infinite if a source's delay is unknown. */
const behindMs = (group) => (group ? Math.max(group.behind_ms ?? Infinity, group.owed_ms) : 0);

function freshness(status) {
  const judged = (ms) => styled(ms > PROMISED_MS ? "bad" : ms > PROMISED_MS / 2 ? "warn" : "", ms === Infinity ? "unknown" : figure(status, ms, duration));
  const rows = Object.entries(status.groups).map(([name, group]) => {
    const samples = history.filter((old) => !old.partial).map((old) => [old.at - status.at, behindMs(old.groups[name])]);
    const worst = Math.max(...history.map((old) => behindMs(old.groups[name])));
    return [name, spark(samples), judged(behindMs(group)), judged(worst), figure(status, group.owed, count)];
  });
  const chart = "Last minute (log scale; dashes at 5 s)";
  return card("Freshness", "the oldest change or lookup that search lacks",
    status.partial ? styled("bad", "These figures leave out the shards that do not answer, or what a new leader cannot date.") : null,
    table(["Source", chart, "Now", "Worst", "Owed"], rows, chart));
}

function spark(samples) {
  const y = (ms) => 29 - (28 * Math.log1p(Math.min(ms, CHART_TOP_MS) / 10)) / Math.log1p(CHART_TOP_MS / 10);
  const points = samples.map(([age, ms]) => `${100 + (100 * age) / CHART_SPAN_MS},${y(ms)}`).join(" ");
  return h("svg", { class: "spark", viewBox: "0 0 100 30", preserveAspectRatio: "none", "aria-hidden": true },
    h("line", { x1: 0, x2: 100, y1: y(PROMISED_MS), y2: y(PROMISED_MS) }),
    h("polyline", { points }));
}

function stages(status, rates) {
  const outcome = (name) => rates.of((at) => [at.node.outcomes[name]]);
  const backlog = sum(status.shards.map((shard) => shard.head - shard.cut || 0));
  const owed = sum(Object.values(status.groups).map((group) => group.owed));
  const ofShards = (read) => (isBlind(status) ? "unknown" : rates.of((at) => at.shards.map(read)));
  const ofKinds = (...kinds) => sourcesUnknown(status) ? "unknown" : rates.of((at) => at.sources.map((source) => (kinds.includes(source.kind) ? source.changes : 0)));
  return card("Stages", "", table(["Stage", "Changes", "Held back"], [
    ["HTTP, this gateway", rates.of((at) => Object.values(at.node.outcomes)), `${outcome("throttled")} throttled, ${outcome("unavailable")} unavailable`],
    ["Connectors", ofKinds("postgres", "kafka"), deadLetters(status)],
    ["Lookups, derivations", ofKinds("lookup", "derive"), counted(status, owed, "owed")],
    ["Staged", ofShards((shard) => shard.head), counted(status, backlog, "waiting for search")],
    ["Made searchable", ofShards((shard) => shard.cut), ""],
  ]));
}

function sources(status, rates) {
  if (sourcesUnknown(status)) {
    return card("Sources", "", styled("bad", "Their state is unknown."));
  }
  const rows = status.sources.map((source, index) => [
    source.name,
    source.kind,
    styled(source.state === "running" ? "good" : "warn", source.gaps.length ? `${source.state}, with a gap` : source.state),
    rates.of((at) => [at.sources[index]?.changes]),
    source.detail,
  ]);
  return rows.length ? card("Sources", "", table(["Name", "Kind", "State", "Changes", "Detail"], rows)) : null;
}
