// Builds elements. Text only ever becomes a text node, so users' values cannot become markup.

const SVG_TAGS = new Set(["svg", "line", "polyline", "rect", "title"]);
const LISTENERS = ["onclick", "onsubmit"];

/** The attributes `click` and `submit` are event listeners. Null children are left out. */
export function h(tag, attributes, ...children) {
  const element = SVG_TAGS.has(tag)
    ? document.createElementNS("http://www.w3.org/2000/svg", tag)
    : document.createElement(tag);
  for (const [name, value] of Object.entries(attributes)) {
    if (LISTENERS.includes(`on${name}`)) {
      element[`on${name}`] = value;
    } else {
      element.setAttribute(name, value);
    }
  }
  element.append(...children.flat().filter((child) => child != null));
  return element;
}

const identity = (node) => `${node.nodeName} ${node.dataset?.key ?? ""}`;

/**
 * Makes the children of `parent` like `wanted`. A node with the same tag and `data-key` stays, and
 * so keeps its focus, its scrolling and a click that has begun. Listeners must therefore look up
 * the elements that they change.
 */
export function patch(parent, wanted) {
  const spare = Map.groupBy([...parent.childNodes].reverse(), identity);
  const nodes = wanted.map((fresh) => update(spare.get(identity(fresh))?.pop() ?? fresh, fresh));
  [...spare.values()].flat().forEach((node) => node.remove());
  let place = parent.firstChild;
  for (const node of nodes) {
    if (node === place) {
      place = node.nextSibling;
    } else {
      parent.insertBefore(node, place);
    }
  }
}

function update(node, fresh) {
  if (node.nodeValue !== fresh.nodeValue) {
    node.nodeValue = fresh.nodeValue;
  } else if (node !== fresh && node instanceof Element) {
    node.getAttributeNames().filter((name) => !fresh.hasAttribute(name)).forEach((name) => node.removeAttribute(name));
    [...fresh.attributes].filter(({ name, value }) => node.getAttribute(name) !== value).forEach(({ name, value }) => node.setAttribute(name, value));
    LISTENERS.forEach((name) => (node[name] = fresh[name]));
    patch(node, [...fresh.childNodes]);
  }
  return node;
}

/** A card is known by its title and a row by its first cell, so a button never passes to another. */
const keyed = (name) => (typeof name === "string" ? { "data-key": name } : {});

export const styled = (style, text) => h("span", { class: style }, text);

export const card = (title, note, ...content) =>
  h("section", keyed(title), h("h2", {}, title, styled("quiet", note)), ...content);

/** The column titled `wraps` takes the spare width. */
export function table(titles, rows, wraps = titles.at(-1)) {
  const cell = (value, column) => h("td", { class: titles[column] === wraps ? "wraps" : "" }, value);
  return h("table", {},
    h("thead", {}, h("tr", {}, titles.map((title) => h("th", {}, title)))),
    h("tbody", {}, rows.map((row) => h("tr", keyed(row[0]), row.map(cell)))));
}

/** A form of one field, which leads to the same page with what was typed. */
export function prompt(page, label, value, action) {
  const input = h("input", { "aria-label": label, placeholder: label, value });
  const submit = (event) => {
    event.preventDefault();
    go(link(page, input.value));
  };
  return h("form", { submit }, input, h("button", {}, action));
}

/** Unlike setting the fragment, this shows the page again also when the fragment is unchanged. */
export function go(fragment) {
  history.pushState(null, "", fragment);
  dispatchEvent(new HashChangeEvent("hashchange"));
}

/** Empty options are left out. */
export function link(page, argument, options = {}) {
  const query = new URLSearchParams(Object.entries(options).filter(([, value]) => value));
  return `#${page}/${encodeURIComponent(argument)}${query.size ? `/${query}` : ""}`;
}

export const count = (number) => Math.round(number).toLocaleString("en");

export const plural = (number, noun) => `${count(number)} ${noun}${number === 1 ? "" : "s"}`;

export const percent = (share) => `${Math.round(100 * share)}%`;

export const duration = (ms) => (ms > 0 && ms < 1 ? "<1 ms" : ms < 999.5 ? `${Math.round(ms)} ms` : ms < 100_000 ? `${(ms / 1000).toFixed(1)} s` : `${Math.round(ms / 60_000)} min`);

export const clock = (ms) => new Date(ms).toLocaleTimeString("en", { hourCycle: "h23" });

/** Red past its limit, and amber past half of it. */
export const judged = (value, limit, text) => styled(value > limit ? "bad" : value > limit / 2 ? "warn" : "", text);

/** It cuts between the characters that a reader sees. */
export function shortText(text, most) {
  const cut = text.length > most ? new Intl.Segmenter().segment(text).containing(most).index : text.length;
  return cut < text.length ? `${text.slice(0, cut)}…` : text;
}
