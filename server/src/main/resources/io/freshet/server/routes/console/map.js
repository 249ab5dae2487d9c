// One cell for each node and each shard. Clicking a cell keeps its description on show.

import { card, count, h, styled } from "./dom.js";

const DENSE_ABOVE = 64;
const MAX_ZONES = 8;
const BUSY_BACKLOG = 50_000;

let chosen;

export function clusterMap(status) {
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
      cells(status.nodes, nodes.map((node) => nodeCell(node, led.get(node.id) ?? [], status.control?.leader))),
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

function nodeCell(node, led, controlLeader) {
  if (!controlLeader) {
    return [`Node ${node.id}`, "warn", "unknown, since the control group does not answer"];
  }
  const [style, state] = !node.alive ? ["bad", "down"] : node.draining ? ["warn", "draining"] : ["good", "up"];
  return [`Node ${node.id}`, style, `${state}, leads ${led.length} shards, roles ${node.roles.join(", ")}`];
}

function shardCell(shard, down) {
  const key = `Shard ${shard.shard}`;
  const places = `staging on ${shard.staging.join(", ")}; search on ${shard.search.join(", ")}`;
  if (!shard.leader) {
    return [key, "bad", `no leader answers; ${places}`];
  }
  const backlog = shard.head - shard.cut;
  const degraded = backlog > BUSY_BACKLOG || [...shard.staging, ...shard.search].some((node) => down.has(node));
  return [key, degraded ? "warn" : "good", `${count(shard.items)} items, backlog ${Number.isNaN(backlog) ? "unknown" : count(backlog)}, led by ${shard.leader}; ${places}`];
}
