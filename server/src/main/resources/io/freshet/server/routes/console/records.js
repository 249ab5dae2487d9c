// Search, and one item's versions in staging beside those that are served.

import { call } from "./api.js";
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
      reply.lagging ? styled("warn", "Some shards lag, so these results may lack changes.") : null,
      reply.stale_sources ? styled("warn", `These results may lack changes of ${reply.stale_sources.join(", ")}.`) : null,
      ...(hits.length ? hits : [styled("quiet", "No hits.")]),
    ],
  };
}

search.form = (words) => prompt("search", "Words", words, "Search");

export async function item(id) {
  if (!id) {
    return { content: [] };
  }
  const found = await call("GET", `v1/explain/${encodeURIComponent(id)}`);
  const rows = Object.entries(found.groups).map(([name, group]) => [
    name,
    version(group.announced),
    version(group.staged),
    version(group.served),
    [group.arrived, group.changed_at && new Date(group.changed_at).toLocaleString()].filter(Boolean).join(", "),
    group.waits_for ? styled("warn", group.waits_for) : "",
  ]);
  const titles = ["Group", "Announced", "Staged", "Served", "Arrived", "Waits for"];
  const why = found.hidden_because ? `, because ${found.hidden_because}` : "";
  const verdict = `${found.staged} in staging${why}; ${found.served} in search`;
  return { content: [card(id, verdict, rows.length ? table(titles, rows) : null)] };
}

item.form = (id) => prompt("item", "An item's id", id, "Explain");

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
