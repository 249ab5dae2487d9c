// The overview's tables of groups, sources and stages.

import { delays, PROMISED_MS, spark } from "./charts.js";
import { card, count, duration, h, judged, plural, styled, table } from "./dom.js";

const CHART = "Delay (log scale; dashes at 5 s)";

/** How fast counters rose between two statuses, each with the time `at` which it came. */
export class Rates {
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

/** A figure that leaves something out is a lower bound, and says nothing if that is 0. */
const figure = ({ partial }, value, text) => (value === Infinity ? "unknown" : !partial ? text(value) : value > 0 ? `at least ${text(value)}` : "unknown");

export const counted = (status, value, noun) => (status.partial && value === 0 ? `${noun}: unknown` : `${figure(status, value, count)} ${noun}`);

const isConnector = ({ kind }) => kind !== "lookup" && kind !== "derive";

const sourcesUnknown = (status) => !status.cluster || status.problems.includes("the state of the sources cannot be read");

const delay = (bound, ms) => judged(ms, PROMISED_MS, figure(bound, ms, duration));

/** A delay's chart, and its worst since the history began. */
function past(slots, read, now) {
  const drawing = delays(read);
  const recorded = slots.slice(Math.max(0, slots.findIndex(({ point }) => point && drawing.isWhole(point))));
  const worst = Math.max(now === Infinity ? 0 : now, ...slots.map(({ point }) => (point && read(point)) ?? 0));
  const partial = !recorded.length || recorded.some(({ point }) => !point || !drawing.isWhole(point));
  return { chart: spark(slots, drawing), worst, cell: delay({ partial }, worst) };
}

const worstFirst = (rows) => rows.sort((a, b) => (b.now > PROMISED_MS) - (a.now > PROMISED_MS) || Math.floor(b.worst / 2500) - Math.floor(a.worst / 2500)).map((row) => row.cells);

function sourceLink(name) {
  const click = (event) => {
    event.preventDefault();
    const row = [...document.querySelectorAll("[data-key=Sources] tr")].find((each) => each.dataset.key === name);
    row?.scrollIntoView({ block: "center" });
    row?.animate({ backgroundColor: ["#f0b04a88", "transparent"] }, 2000);
  };
  return h("a", { href: "#overview", click }, name);
}

export function groups(status, { slots }) {
  const resolvers = new Set(status.sources.filter((source) => !isConnector(source)).map(({ name }) => name));
  const rows = Object.entries(status.groups).map(([name, group]) => {
    const now = Math.max(group.behind_ms ?? Infinity, group.owed_ms);
    const own = (delaysByGroup) => (Object.hasOwn(delaysByGroup, name) ? delaysByGroup[name] : undefined);
    const { chart, worst, cell } = past(slots, (point) => (own(point.behind_ms) === undefined ? undefined : Math.max(own(point.behind_ms), own(point.owed_ms) ?? 0)), now);
    const fillers = [...(group.sources ?? []), ...(resolvers.has(name) ? [name] : [])].flatMap((source) => [", ", sourceLink(source)]).slice(1);
    return { now, worst, cells: [name, fillers.length ? fillers : styled("quiet", "the API"), chart, delay(status, now), cell, figure(status, group.owed, count)] };
  });
  return card("Freshness", "the oldest change or lookup that search lacks, the furthest behind first",
    status.partial ? styled("bad", "These figures leave out the shards that do not answer, or what a new leader cannot date.") : null,
    table(["Group", "Filled by", CHART, "Now", "Worst", "Owed"], worstFirst(rows), CHART));
}

export function sources(status, rates, { slots, point, chosenAt, when }) {
  if (sourcesUnknown(status)) {
    return card("Sources", "", styled("bad", "Their state is unknown."));
  }
  const rows = status.sources.map((source, index) => {
    const now = isConnector(source) ? (source.lag_ms ?? Infinity) : (status.groups[source.name]?.owed_ms ?? 0);
    const own = (byName) => (Object.hasOwn(byName, source.name) ? byName[source.name] : undefined);
    const { chart, worst, cell } = past(slots, (each) => (isConnector(source) ? own(each.source_lag_ms) : (own(each.owed_ms) ?? 0)), now);
    const then = chosenAt && point && own(point.troubles);
    return { now, worst, cells: [
      source.name,
      source.kind,
      isConnector(source) || source.state !== "running" ? source.node : styled("quiet", "several"),
      chart,
      delay({}, now),
      cell,
      rates.of((at) => [at.sources[index]?.changes]),
      [styled(source.state === "running" ? "good" : "warn", source.gaps.length ? `${source.state}, with a gap` : source.state), source.detail && `: ${source.detail}`,
        then ? h("div", { class: "warn" }, `${then.state} on ${then.node} ${when}${then.detail && `: ${then.detail}`}`) : null],
    ] };
  });
  return rows.length ? card("Sources", "the furthest behind first", table(["Name", "Kind", "Node", CHART, "Now", "Worst", "Changes", "State"], worstFirst(rows))) : null;
}

function deadLetters(status) {
  const total = sum(status.sources.map((source) => source.dead_letters));
  return sourcesUnknown(status) || Number.isNaN(total) ? "dead letters: unknown" : plural(total, "dead letter");
}

export function stages(status, rates) {
  const outcome = (name) => rates.of((at) => [at.node.outcomes[name]]);
  const backlog = sum(status.shards.map((shard) => shard.head - shard.cut || 0));
  const owed = sum(Object.values(status.groups).map((group) => group.owed));
  const ofShards = (read) => (status.shards.every((shard) => !shard.leader) ? "unknown" : rates.of((at) => at.shards.map(read)));
  const ofSources = (test) => sourcesUnknown(status) ? "unknown" : rates.of((at) => at.sources.map((source) => (test(source) ? source.changes : 0)));
  return card("Stages", "of changes, now", table(["Stage", "Changes", "Held back"], [
    ["HTTP, this gateway", rates.of((at) => Object.values(at.node.outcomes)), `${outcome("throttled")} throttled, ${outcome("unavailable")} unavailable`],
    ["Connectors", ofSources(isConnector), deadLetters(status)],
    ["Lookups, derivations", ofSources((source) => !isConnector(source)), counted(status, owed, "owed")],
    ["Staged", ofShards((shard) => shard.head), counted(status, backlog, "waiting for search")],
    ["Made searchable", ofShards((shard) => shard.cut), ""],
  ]));
}
