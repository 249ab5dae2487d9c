// A record's groups, and one item's versions in staging beside those that are served.

import { call } from "./api.js";
import { card, h, prompt, styled, table } from "./dom.js";

const MAX_VALUE_CHARS = 240;

export const groupsTable = (groups) =>
  table(["Group", "Version", "Fields"], Object.entries(groups).map(([name, group]) => [name, served(group), fields(group)]));

/** In the path itself, the browser would resolve the ids "." and "..". */
const pathOf = (route, id) => `v1/${route}/${/^\.\.?$/.test(id) ? `-?id=${id}` : encodeURIComponent(id)}`;

export async function item(id) {
  if (!id) {
    return { content: [] };
  }
  const found = await call("GET", pathOf("explain", id));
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
  const when = found.staged === "deleted" ? ` at version ${version(found.deleted_at)}` : "";
  const verdict = `${found.staged}${when} in staging${why}; ${found.served} in search`;
  const hidden = found.staged === "hidden" && (await call("GET", pathOf("staging", id)));
  return {
    content: [
      card(id, verdict, rows.length ? table(titles, rows) : null),
      hidden ? card("Values in staging", "", groupsTable(hidden.groups)) : null,
    ],
  };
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
