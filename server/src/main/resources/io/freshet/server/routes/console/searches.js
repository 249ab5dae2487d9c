// The overview's charts, and its tables of the slowest nodes and shards.

import { chart, delays, rates, TIMES } from "./charts.js";
import { card, count, duration, h, judged, percent, plural, styled, table } from "./dom.js";
import { asked, lagsBehind, SLOW_SEARCH_MS, STALLED_SHARE, TAKEN_SHARE } from "./incidents.js";

const ROWS = 8;
const NONE = "–";

const rate = (value) => (value > 0 && value < 1 ? "<1/s" : `${count(value)}/s`);
const unanswered = (searches) => searches.refused + searches.failed;
const searchTime = (ms) => (ms === undefined ? NONE : judged(ms, SLOW_SEARCH_MS, duration(ms)));

function worstDelay(point) {
  const all = [...Object.values(point.behind_ms), ...Object.values(point.owed_ms), ...Object.values(point.source_lag_ms)];
  return all.length ? Math.max(...all) : undefined;
}

export function tiles({ slots, point, chosenAt, choose }) {
  const isWhole = (each) => !each.has_hole && !each.silent.length;
  const ofSearches = (name, style, read) => ({ name, style, read: (each) => read(each.searches) });
  const tile = (title, figure, note, drawing) =>
    card(title, "", h("p", { class: "figure" }, point ? [h("span", {}, figure()), styled("quiet", note())] : styled("quiet", "not measured")), chart(slots, drawing, chosenAt, choose));
  const { searches } = point ?? {};
  const freshness = delays(worstDelay);
  const delay = point && freshness.lines[0].read(point);
  return h("div", { class: "tiles" },
    tile("Searches", () => rate(asked(searches)), () => styled(unanswered(searches) ? "bad" : "", `${rate(searches.refused)} refused, ${rate(searches.failed)} failed`), {
      scale: rates(Math.max(0, ...slots.map((slot) => (slot.point ? asked(slot.point.searches) : 0)))),
      isWhole,
      lines: [ofSearches("all", "first", asked), ofSearches("refused or failed", "bad", (each) => unanswered(each) || undefined)],
    }),
    tile("Time of a search", () => searchTime(searches.median_ms), () => (searches.p99_ms === undefined ? "none was answered" : h("span", {}, "median; p99 ", searchTime(searches.p99_ms))), {
      scale: TIMES,
      isWhole,
      lines: [ofSearches("median", "first", (each) => each.median_ms), ofSearches("99th percentile", "second", (each) => each.p99_ms)],
    }),
    tile("Oldest change that search lacks", () => (delay === undefined ? "unknown" : judged(delay, freshness.limit, duration(delay))), () => (point.partial && delay ? "or more; the promise is 5 s" : "the promise is 5 s"), freshness));
}

/** `view.more` gives the link that shows all rows of a table, or only the first again. */
function shortened(view, name, titles, rows) {
  return [table(titles, view.showsAll(name) ? rows : rows.slice(0, ROWS)), rows.length > ROWS ? view.more(name, rows.length) : null];
}

export function nodes(status, view) {
  const { point, chosenAt } = view;
  const measured = point?.nodes ?? [];
  const known = new Map(status.nodes.map((node) => [node.id, node]));
  const heard = new Set(measured.map((node) => node.id));
  const remarks = (id) => {
    const node = chosenAt ? undefined : known.get(id);
    return [node?.slow && "marked slow", node?.draining && "draining", node && id === status.control?.leader && "control leader"].filter(Boolean).join(", ");
  };
  const blank = (id, state) => [id, ...Array(8).fill(NONE), state];
  const unheard = chosenAt ? [] : status.nodes.filter((node) => !heard.has(node.id));
  const down = chosenAt ? (point?.down ?? []) : unheard.filter((node) => !node.alive).map((node) => node.id);
  const silent = chosenAt ? (point?.silent ?? []) : unheard.filter((node) => node.alive).map((node) => node.id);
  const rows = [
    ...down.slice(0, ROWS / 2).map((id) => blank(id, styled("bad", "down"))),
    ...measured.map((node) => [
      node.id,
      rate(asked(node.searches)),
      searchTime(node.searches.median_ms),
      searchTime(node.searches.p99_ms),
      styled(unanswered(node.searches) ? "bad" : "", rate(unanswered(node.searches))),
      node.calls.mean_ms === undefined ? NONE : styled(lagsBehind(node, measured) ? "bad" : "", duration(node.calls.mean_ms)),
      judged(node.stalled, STALLED_SHARE, percent(node.stalled)),
      [h("meter", { value: node.busy, high: 0.85, low: 0.85, optimum: 0 }), percent(node.busy)],
      judged(node.taken, TAKEN_SHARE, percent(node.taken)),
      styled("quiet", remarks(node.id)),
    ]),
    ...down.slice(ROWS / 2).map((id) => blank(id, styled("bad", "down"))),
    ...silent.map((id) => blank(id, styled("warn", `not measured${known.get(id)?.release ? `; release ${known.get(id).release}` : ""}`))),
  ];
  const titles = ["Node", "Searches", "Median", "p99", "Unanswered", "Replica's time", "Stood still", "Cores busy", "Cores taken", "State"];
  return card("Nodes", `the slowest first, ${view.when}`, ...shortened(view, "nodes", titles, rows),
    h("p", { class: "quiet" }, "Searches are those that clients sent to the node, for any collection. Replica's time is its mean time for its part in any node's search. Stood still is time in which its main thread was paused or held up. Cores taken is the share of its cores that its host or other programs used."));
}

export function shards(status, view) {
  const { point, chosenAt } = view;
  const delayOf = new Map(point?.shards.map((shard) => [shard.shard, shard.unserved_ms]));
  const placeOf = new Map(point?.nodes.map((node, place) => [node.id, place]));
  const slowestCopy = (shard) => point?.nodes[Math.min(...shard.search.map((node) => placeOf.get(node) ?? Infinity))];
  const urgency = (shard) => (chosenAt || shard.leader ? (delayOf.get(shard.shard) ?? 0) + (slowestCopy(shard)?.calls.mean_ms ?? 0) : Number.MAX_VALUE);
  const rows = status.shards.filter((shard) => !chosenAt || delayOf.has(shard.shard)).toSorted((a, b) => urgency(b) - urgency(a)).map((shard) => [
    String(shard.shard),
    (chosenAt || shard.leader) && delayOf.has(shard.shard) ? judged(delayOf.get(shard.shard), 5000, duration(delayOf.get(shard.shard))) : "unknown",
    shard.leader ?? styled("bad", "none answers"),
    slowestCopy(shard)?.id ?? NONE,
  ]);
  return card("Shards", `the slowest first, ${view.when}`, ...shortened(view, "shards", ["Shard", "Search behind", "Leader now", "Slowest search copy"], rows));
}

/** Only if there are several. */
export function collections(status, { point, when }) {
  const others = new Map(status.collections?.map((other) => [other.name, other]));
  const rows = Object.entries(point?.collections ?? {}).map(([name, calls]) => [name, calls, calls.rate * (calls.mean_ms ?? 0)]).sort((a, b) => b[2] - a[2]).map(([name, calls]) => [
    h("a", { href: `?${new URLSearchParams({ collection: name })}#overview` }, name),
    rate(calls.rate),
    searchTime(calls.mean_ms),
    others.has(name) ? `${others.get(name).healthy ? "" : "has problems; "}${others.get(name).partial ? "at least " : ""}${plural(others.get(name).items, "item")}` : "",
  ]);
  return rows.length > 1 ? card("Collections", `the one that keeps replicas busiest first, ${when}`, table(["Collection", "Calls to replicas", "Replicas' time", ""], rows)) : null;
}
