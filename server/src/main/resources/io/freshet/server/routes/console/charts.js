// Draws a history. Time that was not wholly measured is shaded, and no line joins across a gap.

import { clock, count, duration, h, styled } from "./dom.js";

export const PROMISED_MS = 5000;

const WIDTH = 100;
const HEIGHT = 100;
const FEWEST_SLOTS = 30;

/** From 1 ms to 100 s. */
export const TIMES = {
  share: (ms) => Math.min(1, Math.log10(Math.max(1, ms)) / 5),
  labels: ["100 s", "10 s", "1 s", "100 ms", "10 ms", "1 ms"],
  text: duration,
};

export function rates(highest) {
  const unit = 10 ** Math.floor(Math.log10(Math.max(10, highest)));
  const top = unit * [1, 2, 3, 4, 5, 6, 8, 10].find((times) => times * unit >= highest);
  return { share: (rate) => rate / top, labels: [top, top / 2, 0].map(count), text: (rate) => `${count(rate)}/s` };
}

/** One place for each step of a history, with its `point` if anything was recorded. A young one is drawn wider. */
export function slotsOf({ from_ms: asked, until_ms: until, step_ms: step, points }) {
  const from = Math.max(asked, Math.min(points[0]?.at_ms ?? asked, step * (Math.floor(until / step) - FEWEST_SLOTS)));
  const byTime = new Map(points.map((point) => [point.at_ms, point]));
  return Array.from({ length: Math.ceil((until - from) / step) }, (_, n) => ({ at: from + n * step, step, point: byTime.get(from + n * step) }));
}

/** The stretches of neighbouring places that pass a test, as their indexes. */
function stretches(slots, test) {
  const all = [];
  slots.forEach((slot, index) => {
    if (test(slot)) {
      all.at(-1)?.at(-1) === index - 1 ? all.at(-1).push(index) : all.push([index]);
    }
  });
  return all;
}

/** Each of the `lines` has a `style`, and `read`, which gives a point's value or undefined. */
function plot(style, slots, { scale, lines, isWhole, limit }, ...overlay) {
  const width = WIDTH / slots.length;
  const y = (value) => (HEIGHT - 1 - (HEIGHT - 2) * scale.share(value)).toFixed(1);
  const level = (at, attributes = {}) => h("line", { x1: 0, x2: WIDTH, y1: at, y2: at, ...attributes });
  const holes = stretches(slots, ({ point }) => !point || !isWhole(point)).map((indexes) =>
    h("rect", { class: "hole", x: indexes[0] * width, width: indexes.length * width, y: 0, height: HEIGHT }));
  const strokes = lines.flatMap(({ style: colour, read }) =>
    stretches(slots, ({ point }) => point && read(point) !== undefined).map((indexes) => {
      const corners = [[indexes[0], 0], ...indexes.map((index) => [index, 0.5]), [indexes.at(-1), 1]];
      return h("polyline", { class: colour, points: corners.map(([index, part]) => `${((index + part) * width).toFixed(2)},${y(read(slots[index].point))}`).join(" ") });
    }));
  const grid = style === "plot" ? scale.labels.map((_, n) => level((HEIGHT * n) / (scale.labels.length - 1), { class: "grid" })) : [];
  return h("svg", { class: style, viewBox: `0 0 ${WIDTH} ${HEIGHT}`, preserveAspectRatio: "none", "aria-hidden": true },
    holes, grid, limit ? level(y(limit), { class: "limit" }) : null, strokes, ...overlay);
}

/** A delay that is only a lower bound says something only if it breaks the promise. */
export function delays(read) {
  const isWhole = (point) => !point.partial && read(point) !== undefined;
  const known = (point) => (isWhole(point) || read(point) > PROMISED_MS ? read(point) : undefined);
  return { scale: TIMES, limit: PROMISED_MS, isWhole, lines: [{ name: "behind", style: "first", read: known }] };
}

export const spark = (slots, drawing) => plot("spark", slots, drawing);

/** A chart with axes. A click on it calls `choose` with that moment. */
export function chart(slots, drawing, chosenAt, choose) {
  const width = WIDTH / slots.length;
  const describe = ({ at, point }) =>
    [clock(at), ...(point ? drawing.lines : []).filter(({ read }) => read(point) !== undefined).map(({ name, read }) => `${name}: ${drawing.scale.text(read(point))}`),
      ...(point && drawing.isWhole(point) ? [] : [point ? "measured only in part" : "not measured"])].join("\n");
  const columns = slots.map((slot, index) =>
    h("rect", { class: slot.at === chosenAt ? "moment chosen" : "moment", x: index * width, width, y: 0, height: HEIGHT, click: () => choose(slot.at) }, h("title", {}, describe(slot))));
  const times = [slots[0], slots[slots.length >> 1], slots.at(-1)].map(({ at }) => h("span", {}, clock(at)));
  return h("div", { class: "chart" },
    h("div", { class: "y" }, drawing.scale.labels.map((label) => h("span", {}, label))),
    plot("plot", slots, drawing, columns),
    h("div", { class: "x" }, times),
    h("div", { class: "legend" }, drawing.lines.map(({ name, style }) => styled(style, name)), styled("hole", "not measured")));
}
