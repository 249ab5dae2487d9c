// Bulk jobs and dead letters, with the buttons that act on them.

import { call } from "./api.js";
import { card, count, h, link, plural, styled, table } from "./dom.js";


/** A job reports far more often, also while it waits. */
const SILENT_AFTER_MS = 15_000;
const LETTERS_SHOWN = 50;

/** The jobs' names, in the order in which they were first shown, so that no row moves under the pointer. */
const places = new Set();
addEventListener("hashchange", () => places.clear());

export async function jobs(_, act) {
  const reply = await call("GET", "v1/jobs");
  const byName = new Map(reply.jobs.map((job) => [job.name, job]));
  reply.jobs.forEach((job) => places.add(job.name));
  const rows = [...places].flatMap((name) => byName.get(name) ?? []).map((job) => [
    job.name,
    job.group,
    [state(job), job.step ? h("div", { class: "quiet" }, job.step) : null],
    [h("progress", { value: job.progress }), timeLeft(job)],
    new Date(job.updated_at).toLocaleString(),
    // An importer writes ahead of its last report.
    job.state === "done" ? count(job.rows) : `at least ${count(job.rows)}`,
    Object.entries(job.outcomes).map(([outcome, rows]) => `${count(rows)} ${outcome}`).join(", "),
    [job.input, job.error ? h("div", { class: "bad" }, job.error) : null],
    job.state === "running" ? cancelButton(job, act) : "",
  ]);
  const list = table(["Job", "Group", "State", "Progress", "Last report", "Rows", "Outcomes", "Input", ""], rows, "Input");
  return { content: [card("Bulk jobs", "", rows.length ? list : styled("quiet", "None yet. Start one with freshet import."))], refreshMs: 2000 };
}

function cancelButton(job, act) {
  const cancel = act(() => call("POST", `v1/jobs/${job.name}/cancel`));
  const question = job.step
    ? `Cancel ${job.name}? A cluster that is being restored stays closed.`
    : `Cancel ${job.name}, which loads ${job.input || "rows"} into the group ${job.group}? The rows that it has written stay.`;
  return h("button", { "aria-label": `Cancel ${job.name}`, click: () => confirm(question) && cancel() }, "Cancel");
}

const isSilent = (job) => job.state === "running" && Date.now() - Date.parse(job.updated_at) > SILENT_AFTER_MS;

function timeLeft(job) {
  const seconds = job.seconds_left;
  return seconds && !isSilent(job) ? h("div", { class: "quiet" }, seconds < 100 ? `${seconds} s left` : `${Math.ceil(seconds / 60)} min left`) : null;
}

const state = (job) => (isSilent(job) ? styled("warn", "silent") : job.state);

/** What each source's last replay did. */
const replays = new Map();
addEventListener("hashchange", () => replays.clear());

/** The letters of the source `paged` start after the position `after`. */
export async function letters(paged, act, { after }) {
  const { sources } = await call("GET", "v1/sources");
  const cards = await Promise.all(sources.filter((source) => source.dead_letters !== 0 || replays.has(source.name)).map((source) =>
    Number.isInteger(source.dead_letters) ? lettersOf(source, act, source.name === paged && after) : card(source.name, "", styled("bad", "Its dead letters cannot be counted now."))));
  return { content: cards.length ? cards : [card("Dead letters", "", styled("quiet", "None in the sources that are configured now."))], refreshMs: 10_000 };
}

async function lettersOf(source, act, after) {
  const path = `v1/sources/${encodeURIComponent(source.name)}/dead-letters`;
  const send = async (query) => {
    replays.delete(source.name);
    const done = await call("POST", `${path}/replay${query}`);
    replays.set(source.name, `The last replay: ${count(done.replayed)} replayed, ${count(done.remaining)} remaining.`);
  };
  const replay = (label, query) => h("button", { click: act(() => send(query)) }, label);
  const reply = await call("GET", `${path}?limit=${LETTERS_SHOWN + 1}${after ? `&after=${encodeURIComponent(after)}` : ""}`);
  const shown = reply.dead_letters.slice(0, LETTERS_SHOWN);
  const rows = shown.map((letter) => [
    letter.position,
    letter.item ? h("a", { href: link("item", letter.item) }, letter.item) : "–",
    [h("div", {}, letter.reason), h("code", { class: "quiet" }, letter.event)],
    replay("Replay", `?position=${encodeURIComponent(letter.position)}`),
  ]);
  return card(source.name, `${plural(source.dead_letters, "dead letter")}; one that still cannot be used stays here`,
    h("div", { role: "status" }, replays.get(source.name)),
    table(["Position", "Item", "Reason and event", ""], rows, "Reason and event"),
    h("nav", { "aria-label": "Pages" },
      after ? h("a", { "data-key": "first", href: "#letters" }, "First page") : null,
      reply.dead_letters.length > LETTERS_SHOWN ? h("a", { rel: "next", href: link("letters", source.name, { after: shown.at(-1).position }) }, "Next page") : null),
    h("p", {}, replay("Replay all", "")));
}
