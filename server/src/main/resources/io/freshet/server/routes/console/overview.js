// The first page: the present from /v1/status, and the past from /v1/status/history.

import { call } from "./api.js";
import { slotsOf } from "./charts.js";
import { card, clock, duration, go, h, link, plural, styled } from "./dom.js";
import { counted, groups, Rates, sources, stages } from "./freshness.js";
import { incidentsIn, usualIn } from "./incidents.js";
import { clusterMap } from "./map.js";
import { collections, nodes, shards, tiles } from "./searches.js";

const RANGES = new Map([["300", "5 minutes"], ["900", "15 minutes"], ["3600", "1 hour"]]);
const USUAL_RANGE = "900";
const REFRESH_MS = 1000;
const PERIOD_MS = 2000;
const RATE_SPAN_MS = 5000;
const INCIDENTS_SHOWN = 6;

/** The verdict goes by this much of the past, since a slow search is counted only when it ends. */
const PRESENT_SECONDS = 16;

/** A status calls every node and shard, so a large cluster is asked for one less often. */
const STATUS_CALLS_A_SECOND = 50;

/** The last reply from each path, with the time `at` which it came. */
const replies = new Map();

/** The statuses of the last seconds, the oldest first. */
let statuses = [];

async function fetched(path, lastsMs) {
  const last = replies.get(path);
  if (!last || performance.now() - last.at >= lastsMs(last)) {
    replies.delete(path);
    replies.set(path, { ...(await call("GET", path)), at: performance.now() });
  }
  return replies.get(path);
}

/** The status is still worth showing without it. */
const historyOf = (seconds) => fetched(`v1/status/history?seconds=${seconds}`, (last) => last.step_ms).catch(() => undefined);

function ratesUpTo(status) {
  statuses = [...statuses.filter((old, index) => old !== status && (status.at - old.at <= RATE_SPAN_MS || index >= statuses.length - 2)), status];
  return new Rates(statuses.find((old) => old !== status && status.at - old.at <= RATE_SPAN_MS) ?? statuses.at(-2) ?? status, status);
}

export async function overview(_, __, options) {
  const range = RANGES.has(options.range) ? options.range : USUAL_RANGE;
  const [status, present, past] = await Promise.all([
    fetched("v1/status", (last) => (1000 * (last.nodes.length + last.shards.length)) / STATUS_CALLS_A_SECOND),
    historyOf(PRESENT_SECONDS),
    historyOf(range),
  ]);
  const rates = ratesUpTo(status);
  const view = viewOf(past, present?.recent, options);
  const usual = usualIn(past?.points ?? []);
  const fillers = (group) => status.groups[group]?.sources ?? [];
  return {
    content: [
      verdict(status, present, present ? incidentsIn(slotsOf(present), usual, fillers) : []),
      rangeBar(range, view),
      past ? tiles(view) : styled("bad", "The history cannot be read now."),
      incidents(incidentsIn(view.slots, usual, fillers), view, past),
      nodes(status, view),
      groups(status, view),
      sources(status, rates, view),
      h("div", { class: "columns" },
        h("div", { class: "stack" }, shards(status, view), stages(status, rates)),
        h("div", { class: "stack" }, clusterMap(status, present?.recent), collections(status, view))),
    ],
    refreshMs: REFRESH_MS,
  };
}

/** Its links only change what it shows, so the page stays in place. */
overview.staysInPlace = true;

/** What the cards show: the places of the past, and one `point`, which is the present unless a moment was chosen. */
function viewOf(past, recent, options) {
  const slots = past ? slotsOf(past) : [];
  const chosen = slots.find(({ at, step }) => at <= Number(options.at) && Number(options.at) < at + step);
  const linkTo = (changes) => link("overview", "", { ...options, ...changes });
  const showsAll = (name) => options.all === name;
  return {
    slots,
    point: chosen ? chosen.point : recent,
    chosenAt: chosen?.at,
    when: chosen ? `at ${clock(chosen.at)}` : "in the last 10 s",
    linkTo,
    choose: (at) => go(linkTo({ at })),
    showsAll,
    more: (name, total) => h("p", {}, h("a", { href: linkTo({ all: showsAll(name) ? "" : name }) }, showsAll(name) ? "Show fewer" : `Show all ${total}`)),
  };
}

function verdict(status, present, current) {
  const slow = current.filter((incident) => incident.headline);
  const headline = ["failed", "refused", "slow"].map((key) => slow.find((incident) => incident.key === key)).find(Boolean)?.headline ?? slow[0]?.headline;
  const heard = new Set(present?.recent?.nodes.map((node) => node.id));
  const unheard = status.nodes.filter((node) => node.alive && !heard.has(node.id));
  const [style, title] = !status.healthy ? ["bad", "Not healthy"] : headline ? ["bad", headline] : unheard.length ? ["warn", "No problem seen"] : ["good", "Healthy"];
  const items = status.items === 1 && !status.partial ? "1 item" : counted(status, status.items, "items");
  const age = performance.now() - status.at;
  const summary = [items, plural(status.nodes.length, "node"), plural(status.shards.length, "shard"), `configuration ${status.configuration}`, age > PERIOD_MS && `asked ${duration(age)} ago`];
  const lines = [
    ...slow.slice(0, INCIDENTS_SHOWN).map(({ text, cause }) => `${text} ${cause}`),
    ...status.problems,
    ...(status.warnings ?? []),
    ...(status.healthy && unheard.length ? [`The searches of ${plural(unheard.length, "node")} are not measured. A node reports them a few seconds after its start, and only while it and the control leader run release 0.7.0 or later.`] : []),
  ];
  const section = card(styled(style, title), summary.filter(Boolean).join(" · "), lines.length ? h("ul", {}, lines.map((line) => h("li", {}, line))) : null);
  section.className = `verdict is-${style}`;
  return section;
}

function rangeBar(range, view) {
  return h("div", { class: "bar", "data-key": "bar" },
    h("div", { class: "choices" }, [...RANGES].map(([seconds, label]) => h("a", { href: view.linkTo({ range: seconds }), "aria-current": seconds === range }, label))),
    view.chosenAt
      ? h("span", { class: "warn" }, `The figures of searches, nodes and shards are those ${view.when}. `, h("a", { href: view.linkTo({ at: "" }) }, "Back to now"))
      : styled("quiet", "Click a chart to see the nodes and shards at that moment."));
}

function incidents(all, view, past) {
  const line = ({ key, from, until, at, text, cause }) =>
    h("li", { "data-key": `${key} ${from}` },
      h("a", { href: view.linkTo({ at }) }, `${clock(from)} to ${until >= past.until_ms ? "now" : clock(until)}`),
      h("span", {}, text, " ", styled("quiet", cause ?? "")));
  return all.length
    ? card("What happened", `the latest first, each in its worst ${past.step_ms / 1000} s`,
      h("ul", { class: "incidents" }, (view.showsAll("incidents") ? all : all.slice(0, INCIDENTS_SHOWN)).map(line)),
      all.length > INCIDENTS_SHOWN ? view.more("incidents", all.length) : null)
    : null;
}
