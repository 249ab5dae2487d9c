// A record's groups, and one item's versions in staging beside those that are served.

import { call } from "./api.js";
import { card, duration, h, link, prompt, shortText, styled, table } from "./dom.js";

const MAX_VALUE_CHARS = 240;
const LETTERS_SEARCHED = 1000;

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
      found.staged === "absent" && id.trim() && id.trim() !== id
        ? h("p", { class: "warn" }, "This id begins or ends with a space. ", h("a", { href: link("item", id.trim()) }, "Explain it without."))
        : null,
      card(id, verdict, rows.length ? table(titles, rows) : null),
      await holdUps(id, found.shard),
      hidden ? card("Values in staging", "", groupsTable(hidden.groups)) : null,
    ],
  };
}

/** What may keep a change of this item from staging or search. */
async function holdUps(id, shard) {
  const status = await call("GET", "v1/status").catch(() => undefined);
  if (!status) {
    return styled("warn", "Whether its sources are behind cannot be read now.");
  }
  const lines = await Promise.all(status.sources.map(async (source) => [
    ...(source.state === "running" ? [] : [`Source ${source.name} is ${source.state}${source.lag_ms ? `, and may lack the changes of the last ${duration(source.lag_ms)}` : ""}${source.detail && `: ${source.detail}`}`]),
    ...(source.dead_letters > 0 ? await lettersAbout(id, source) : []),
  ]));
  const all = [...lines.flat(), ...status.problems.filter((problem) => new RegExp(`\\bshard ${shard}\\b`).test(problem))];
  return all.length ? card("What may hold it up", "", h("ul", { class: "warn" }, all.map((line) => h("li", {}, line)))) : null;
}

async function lettersAbout(id, source) {
  const { dead_letters: letters } = await call("GET", `v1/sources/${encodeURIComponent(source.name)}/dead-letters?limit=${LETTERS_SEARCHED}`).catch(() => ({ dead_letters: [] }));
  const own = letters.filter((letter) => letter.item === id).map((letter) => `Source ${source.name} has a dead letter for it: ${letter.reason}`);
  return own.length || source.dead_letters <= letters.length ? own : [`Source ${source.name} has more dead letters than were searched for it.`];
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
    return [styled("quiet", ` ${name} `), h("bdi", {}, shortText(text, MAX_VALUE_CHARS))];
  });
}
