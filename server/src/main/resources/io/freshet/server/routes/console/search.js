// The search page: a form, the request that it stands for, and that request's reply.

import { asCurl, call, parse } from "./api.js";
import { card, count, duration, go, h, link, styled, table } from "./dom.js";
import { groupsTable } from "./records.js";

const PAGE = 10;
const MAX_DEPTH = 10_000;
const MAX_EXPLAINED = 100;
const LIKE_A_FILTER = /\w\.\w+"?\s*[:=<>]/;

/** The name, label and example of each box under the words. */
const BOXES = [
  ["filter", "Filter", '{"group.field": "value"}'],
  ["sort", "Sort", "group.field:desc, score"],
  ["facets", "Facets", "group.field, group.other"],
];

export async function search(words, _, options) {
  const request = requestOf(words, options);
  const reply = await call("POST", "v1/search", request);
  const offset = offsetOf(options);
  const total = `${count(reply.total)} ${reply.total === 1 ? "hit" : "hits"}`;
  const turn = (rel, label, to) => h("a", { rel, href: link("search", words, { ...options, offset: to }) }, label);
  return {
    content: [
      reply.lagging ? styled("warn", "Some shards lag, so these results may lack changes.") : null,
      reply.stale_sources ? styled("warn", `These results may lack changes of ${reply.stale_sources.join(", ")}.`) : null,
      card(reply.total ? total : "No hits.", `${reply.hits.length ? `${count(offset + 1)} to ${count(offset + reply.hits.length)}, ` : ""}in ${duration(reply.took_ms)}`,
        !reply.total && LIKE_A_FILTER.test(words) ? styled("warn", "The first box takes only words. Put a filter in the box named Filter.") : null,
        h("details", { id: "curl" }, h("summary", {}, "This request as curl"), h("pre", {}, asCurl("v1/search", request)))),
      reply.facets ? h("div", { class: "facets" }, Object.entries(reply.facets).map(facet)) : null,
      ...reply.hits.map((hit) =>
        card(h("a", { href: link("item", hit.id) }, hit.id), `score ${hit.score.toFixed(3)}`, groupsTable(hit.groups), explanation(hit))),
      h("nav", { "aria-label": "Pages" },
        offset > 0 ? turn("prev", "Previous page", Math.max(0, offset - PAGE)) : null,
        offset + PAGE < Math.min(reply.total, MAX_DEPTH) ? turn("next", "Next page", offset + PAGE) : null),
    ],
  };
}

search.form = (words, options) => {
  const submit = (event) => {
    event.preventDefault();
    const { q, ...rest } = Object.fromEntries(new FormData(event.target));
    go(link("search", q, rest));
  };
  return h("form", { class: "search", submit },
    h("input", { name: "q", "aria-label": "Words", placeholder: "Words", value: words }),
    h("button", {}, "Search"),
    h("div", {}, BOXES.map(([name, label, placeholder]) =>
      h("label", {}, label, h("input", { name, placeholder, value: options[name] ?? "", autocapitalize: "off", spellcheck: false })))));
};

const offsetOf = (options) => Number(options.offset ?? 0) || 0;

/** JSON goes as it was typed, so that the node judges what was meant. */
function requestOf(words, options) {
  const offset = offsetOf(options);
  const read = (name, reader) => options[name]?.trim() && { [name]: reader(name, options[name].trim()) };
  const members = {
    ...(words.trim() && { q: JSON.stringify(words) }),
    ...read("filter", json),
    ...read("sort", namesOrJson),
    ...read("facets", namesOrJson),
    ...(offset && { offset }),
    limit: PAGE,
    count: true,
    ...(offset + PAGE <= MAX_EXPLAINED && { explain: true }),
  };
  return `{${Object.entries(members).map(([name, text]) => `"${name}":${text}`).join(",")}}`;
}

const namesOrJson = (name, text) => (/^[[{]/.test(text) ? json(name, text) : JSON.stringify(text.replace(/\s*:\s*/g, ":").split(/[\s,]+/).filter(Boolean)));

function json(name, text) {
  const [, label, example] = BOXES.find(([box]) => box === name);
  const refusal = (message) => Object.assign(new Error(`${label} ${message}`), { code: "invalid" });
  try {
    parse(text);
  } catch (error) {
    throw refusal(`is not valid JSON: ${error.message}. Write it like ${example}`);
  }
  const twice = repeatedKey(text);
  if (twice) {
    throw refusal(`has the duplicate key ${twice}. Name it once, with all that belongs to it${name === "filter" ? ', as in {"group.field": {"gte": 4, "lte": 6}}' : ""}.`);
  }
  return text;
}

/** The first key that one object of valid JSON has twice. */
function repeatedKey(text) {
  const objects = [];
  for (const [token, string, colon] of text.matchAll(/("(?:[^"\\]|\\.)*")(\s*:)?|[{}]/g)) {
    if (!string) {
      token === "{" ? objects.push(new Set()) : objects.pop();
    } else if (colon && objects.at(-1).has(string)) {
      return string;
    } else if (colon) {
      objects.at(-1).add(string);
    }
  }
}

const plain = (value) => (typeof value === "string" ? value : JSON.stringify(value));

function facet([field, { buckets, exact }]) {
  const label = ({ value, from, to }) =>
    plain(value) ?? [from !== undefined && `from ${plain(from)}`, to !== undefined && `below ${plain(to)}`].filter(Boolean).join(", ");
  return card(field, exact ? "" : "counts may be too low",
    table(["Value", "Hits"], buckets.map((bucket) => [h("bdi", {}, label(bucket)), count(bucket.count)]), "Value"));
}

/** A part of an explanation: a value, or named or listed parts. */
function part(value) {
  if (typeof value !== "object") {
    return String(typeof value === "number" ? Number(value.toPrecision(4)) : value);
  }
  return (Array.isArray(value) ? value.map(part) : Object.entries(value).map(([name, inner]) => `${name} ${part(inner)}`)).join(", ");
}

function explanation(hit) {
  const { words = [], ...factors } = hit.explanation ?? {};
  const rows = [
    ...words.map(({ word, score, ...how }) => [h("q", {}, word), part(score), part(how)]),
    ...Object.entries(factors).map(([name, value]) => (typeof value === "object" ? [name, "", part(value)] : [name, part(value), ""])),
  ];
  return rows.length ? h("details", { class: "why" }, h("summary", {}, "Why this score"), table(["Part", "Value", "From"], rows)) : null;
}
