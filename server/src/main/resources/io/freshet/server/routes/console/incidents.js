// Finds what went wrong in a history, and says it in sentences.

import { PROMISED_MS } from "./charts.js";
import { count, duration, percent } from "./dom.js";

export const SLOW_SEARCH_MS = 1000;
export const STALLED_SHARE = 0.25;
export const TAKEN_SHARE = 0.4;
const FROZEN_SHARE = 0.9;
const NOTICED_MS = 100;
const UNANSWERED_SHARE = 0.01;
const BUSY_SHARE = 0.85;
const TIMES_THE_USUAL = 4;
const LEAST_FLOOD = 20;

/** Findings of one kind that are closer than this are one incident. */
const JOINED_WITHIN_MS = 10_000;

/** Any busy node is slow for a moment, so it is named only after this long. */
const LASTING_MS = 6000;

const quantile = (share, numbers) => numbers.filter((number) => number !== undefined).sort((a, b) => a - b).find((_, index, all) => index === Math.floor(share * (all.length - 1)));

const median = (numbers) => quantile(0.5, numbers);

export const asked = ({ answered, refused, failed }) => answered + refused + failed;

/** How searches go when none is slow or refused. It takes the lower quartile, since a flood may fill most of the time. */
export function usualIn(points) {
  const calm = points.map(({ searches }) => searches).filter((searches) => !(searches.median_ms >= NOTICED_MS || searches.p99_ms >= SLOW_SEARCH_MS || searches.refused > 0));
  return { rate: quantile(0.25, calm.map(asked).filter((rate) => rate > 0)) ?? (calm.length ? 0 : undefined), medianMs: quantile(0.25, calm.map((searches) => searches.median_ms)) };
}

/** Whether a node's part in searches takes much longer than that of the others. */
export function lagsBehind(node, nodes) {
  const others = () => median(nodes.filter((other) => other !== node).map((other) => other.calls.mean_ms));
  return node.calls.mean_ms >= NOTICED_MS && node.calls.mean_ms >= TIMES_THE_USUAL * others();
}

/** Undefined for a node that is not slow. */
export function whySlow(node, nodes) {
  if (node.stalled >= STALLED_SHARE) {
    return `it stood still for ${percent(node.stalled)} of the time`;
  }
  if (lagsBehind(node, nodes)) {
    return `its part in a search took ${duration(node.calls.mean_ms)}, far longer than on the others`;
  }
}

const isSurge = (rate, usual) => rate >= LEAST_FLOOD && rate >= TIMES_THE_USUAL * usual.rate;

const areBusy = (nodes) => median(nodes.map((node) => node.busy)) >= BUSY_SHARE;

function circumstances(point, usual) {
  const rate = asked(point.searches);
  const busiest = point.nodes.reduce((a, b) => (asked(b.searches) > asked(a.searches) ? b : a), point.nodes[0]);
  const isFlood = isSurge(rate, usual);
  return [
    isFlood && `A flood: ${count(rate)} searches a second came, against the usual ${count(usual.rate)}.`,
    isFlood && point.nodes.length > 1 && asked(busiest.searches) > 0.7 * rate && `Most came through ${busiest.id}.`,
    areBusy(point.nodes) && "The nodes' cores were fully used.",
  ].filter(Boolean).join(" ");
}

/** Each has a `key` for its kind and subject, a `size` to find its worst moment by, and a `headline` for the present. */
function* findings(point, usual, fillers) {
  const { searches } = point;
  if (searches.p99_ms >= SLOW_SEARCH_MS || (searches.median_ms >= NOTICED_MS && searches.median_ms >= TIMES_THE_USUAL * usual.medianMs)) {
    yield { key: "slow", headline: "Searches are slow", size: searches.p99_ms * asked(searches),
      text: `Searches took ${duration(searches.median_ms)} at the median and ${duration(searches.p99_ms)} at the 99th percentile.`, cause: circumstances(point, usual) };
  } else if (isSurge(asked(searches), usual) && (areBusy(point.nodes) || searches.median_ms >= TIMES_THE_USUAL * usual.medianMs)) {
    yield { key: "flood", headline: "A flood of searches", size: asked(searches), mustLast: true, text: circumstances(point, usual),
      cause: searches.median_ms && usual.medianMs ? `A search took ${duration(searches.median_ms)} at the median, against the usual ${duration(usual.medianMs)}.` : "" };
  }
  for (const [how, cause] of [["refused", circumstances(point, usual)], ["failed", ""]]) {
    if (searches[how] > UNANSWERED_SHARE * asked(searches)) {
      yield { key: how, headline: how === "failed" ? "Searches fail" : "Searches are refused", size: searches[how],
        text: `${percent(searches[how] / asked(searches))} of searches ${how === "failed" ? how : "were refused"}.`, cause };
    }
  }
  for (const node of point.nodes.filter((each) => whySlow(each, point.nodes))) {
    yield { key: `node ${node.id}`, headline: "A node is slow", size: node.stalled * 1000 + (node.calls.mean_ms ?? 0),
      text: `Node ${node.id} was slow: ${whySlow(node, point.nodes)}.`,
      mustLast: node.stalled < FROZEN_SHARE,
      cause: [
        node.stalled >= STALLED_SHARE && "Searches that were sent to it waited meanwhile, which their measured times may leave out.",
        node.taken >= TAKEN_SHARE && `Its host or other programs took ${percent(node.taken)} of its cores.`,
      ].filter(Boolean).join(" ") };
  }
  yield* point.down.map((node) => ({ key: `down ${node}`, size: 0, text: `Node ${node} was down.` }));
  const said = (name) => {
    const trouble = Object.hasOwn(point.troubles, name) && point.troubles[name];
    const hint = trouble?.state === "behind" ? ". It met no error, so its server was silent, or had more changes than it could stage." : "";
    return trouble ? `On ${trouble.node} it was ${trouble.state}${trouble.detail && `: ${trouble.detail}`}${hint}` : "";
  };
  const late = (delays) => Object.entries(delays).filter(([, ms]) => ms > PROMISED_MS);
  for (const [source, ms] of late(point.source_lag_ms)) {
    yield { key: `source ${source}`, size: ms, text: `Source ${source} was ${duration(ms)} behind.`, cause: said(source) };
  }
  for (const [group, ms] of late(point.owed_ms)) {
    yield { key: `owed ${group}`, size: ms, text: `Group ${group} waited ${duration(ms)} for values that it was owed.`, cause: said(group) };
  }
  const unserved = late(point.behind_ms).filter(([group]) => !fillers(group).some((source) => point.source_lag_ms[source] > PROMISED_MS));
  const [shard] = point.shards;
  if (unserved.length && shard?.unserved_ms > PROMISED_MS / 2) {
    yield { key: "search", size: shard.unserved_ms, text: `Search was ${duration(shard.unserved_ms)} behind staging in shard ${shard.shard}.`,
      cause: `That delayed ${unserved.map(([group]) => group).join(", ")}.` };
  }
}

/**
 * The latest first. Each is described at its worst moment `at`, and lasted `from` `until`.
 * `fillers` gives the sources of a group.
 */
export function incidentsIn(slots, usual, fillers) {
  const all = [];
  const open = new Map();
  const first = slots.findIndex(({ point }) => point);
  for (const { at, step, point } of first < 0 ? [] : slots.slice(first)) {
    const found = point ? findings(point, usual, fillers) : [{ key: "hole", size: 0, text: "Nothing was recorded.", cause: "The control group had no leader that records." }];
    for (const finding of found) {
      let incident = open.get(finding.key);
      if (!incident || at - incident.until > JOINED_WITHIN_MS) {
        incident = { from: at, size: -1, foundMs: 0 };
        open.set(finding.key, incident);
        all.push(incident);
      }
      const cause = (finding.size > incident.size && finding.cause) || incident.cause || finding.cause;
      Object.assign(incident, finding.size > incident.size && { ...finding, at }, { cause, until: at + step, foundMs: incident.foundMs + step });
    }
  }
  return all.filter(({ mustLast, foundMs }) => !mustLast || foundMs >= LASTING_MS).sort((a, b) => b.until - a.until || a.from - b.from);
}
