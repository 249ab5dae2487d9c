// Search, and one item's versions in staging beside those that are served.

import { call, find } from "./api.js";
import { card, h, link, prompt, styled, table } from "./dom.js";

const MAX_VALUE_CHARS = 240;

export async function search(words) {
  const reply = await call("POST", "v1/search", { ...(words.trim() && { q: words }), limit: 10 });
  const hits = reply.hits.map((hit) =>
    card(h("a", { href: link("item", hit.id) }, hit.id), `score ${hit.score.toFixed(3)}`,
      table(["Group", "Version", "Fields"],
        Object.entries(hit.groups).map(([name, group]) => [name, served(group), fields(group)]))));
  return {
    content: [
      prompt("search", "Words", words, "Search"),
      reply.lagging ? styled("warn", "Staging is down, so these results lag.") : null,
      ...(hits.length ? hits : [styled("quiet", "No hits.")]),
    ],
  };
}

export async function item(id) {
  const form = prompt("item", "An item's id", id, "Explain");
  if (!id) {
    return { content: [form] };
  }
  // In this order, staging is never behind what is served.
  const record = await find(`v1/items/${encodeURIComponent(id)}`);
  const row = await find(`v1/staging/${encodeURIComponent(id)}`);
  const rows = Object.entries(row?.groups ?? {}).map(([name, group]) =>
    [name, version(group.owed), version(group.version), served(record?.groups[name] ?? {}), fields(group)]);
  const titles = ["Group", "Announced", "Staged", "Served", "Staged fields"];
  return { content: [form, card(id, verdict(row, record), rows.length ? table(titles, rows) : null)] };
}

function verdict(row, record) {
  if (!row) {
    return "was never written";
  }
  if (row.deleted) {
    return `was deleted at version ${version(row.version)}`;
  }
  return record ? "is served" : "is not served: it is hidden, or lacks a group that it needs";
}

const version = (value) => (value === undefined ? "–" : JSON.stringify(value));

function served(group) {
  if (group.pending === undefined) {
    return version(group.version);
  }
  return styled("warn", `${group.stale ? `${version(group.version)} is stale, ` : ""}${version(group.pending)} pending`);
}

function fields(group) {
  return Object.entries(group.fields ?? {}).flatMap(([name, value]) => {
    const text = typeof value === "string" ? value : JSON.stringify(value);
    return [styled("quiet", ` ${name} `), h("bdi", {}, text.length > MAX_VALUE_CHARS ? `${text.slice(0, MAX_VALUE_CHARS)}…` : text)];
  });
}
