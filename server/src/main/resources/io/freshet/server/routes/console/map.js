// One cell for each node and each shard. Clicking a cell keeps its description on show.

import { card, count, h, plural, styled } from "./dom.js";
import { whySlow } from "./incidents.js";

const DENSE_ABOVE = 64;
const MAX_ZONES = 8;
const BUSY_BACKLOG = 50_000;

let chosen;

/** `recent` is the history's last point, if there is one. */
export function clusterMap(status, recent) {
  const slowness = new Map(recent?.nodes.map((node) => [node.id, whySlow(node, recent.nodes)]));
  const problemsOf = Map.groupBy(status.problems.flatMap(cellsNamedIn), ([key]) => key);
  const descriptions = new Map();
  const description = () => descriptions.get(chosen) ?? "Choose a cell for its details.";
  const cells = (all, members) =>
    h("div", { class: all.length > DENSE_ABOVE ? "cells dense" : "cells" }, members.map(([key, own, text]) => {
      const problems = problemsOf.get(key) ?? [];
      const style = own === "good" && problems.length ? "warn" : own;
      descriptions.set(key, `${key}: ${[text, ...problems.map(([, problem]) => problem)].join("; ")}`);
      const click = () => {
        chosen = key;
        document.getElementById("chosen").textContent = description();
      };
      return h("button", { "data-key": key, class: style, title: descriptions.get(key), click });
    }));

  const led = Map.groupBy(status.shards, (shard) => shard.leader);
  const down = new Set(status.nodes.filter((node) => !node.alive).map((node) => node.id));
  const zones = Map.groupBy(status.nodes, (node) => `Nodes in ${node.zone}`);
  const rows = zones.size <= MAX_ZONES && zones.size < status.nodes.length ? zones : [["Nodes", status.nodes]];
  const content = [
    [...rows].flatMap(([title, nodes]) => [
      styled("quiet", title),
      cells(status.nodes, nodes.map((node) => nodeCell(node, led.get(node.id) ?? [], status.control?.leader, slowness.get(node.id)))),
    ]),
    styled("quiet", "Shards"),
    cells(status.shards, status.shards.map((shard) => shardCell(shard, down))),
  ];
  return card("Nodes and shards", "■ well  □ degraded  ● down", ...content, h("p", { id: "chosen", class: "quiet" }, description()));
}

/** Problems are sentences, which name nodes by their addresses. */
function cellsNamedIn(problem) {
  const nodes = problem.matchAll(/[^\s,(]+:\d+/g).map(([address]) => `Node ${address}`);
  const shards = problem.matchAll(/\bshard (\d+)/g).map(([, shard]) => `Shard ${shard}`);
  return [...new Set([...nodes, ...shards])].map((key) => [key, problem]);
}

function nodeCell(node, led, controlLeader, slowness) {
  if (!controlLeader) {
    return [`Node ${node.id}`, "warn", "unknown, since the control group does not answer"];
  }
  const [style, state] = !node.alive ? ["bad", "down"] : node.draining ? ["warn", "draining"] : node.slow || slowness ? ["warn", "slow"] : ["good", "up"];
  return [`Node ${node.id}`, style, `${state}, leads ${plural(led.length, "shard")}, roles ${node.roles.join(", ")}${slowness ? `; ${slowness}` : ""}`];
}

function shardCell(shard, down) {
  const key = `Shard ${shard.shard}`;
  const named = (nodes) => nodes.map((node) => (down.has(node) ? `${node} (down)` : node)).join(", ");
  const places = `staging on ${named(shard.staging)}; search on ${named(shard.search)}`;
  if (!shard.leader) {
    return [key, "bad", `no leader answers; ${places}`];
  }
  const backlog = shard.head - shard.cut;
  const degraded = backlog > BUSY_BACKLOG || [...shard.staging, ...shard.search].some((node) => down.has(node));
  return [key, degraded ? "warn" : "good", `${plural(shard.items, "item")}, backlog ${Number.isNaN(backlog) ? "unknown" : count(backlog)}, led by ${shard.leader}; ${places}`];
}
