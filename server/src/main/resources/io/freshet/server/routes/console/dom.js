// Builds elements. Text only ever becomes a text node, so users' values cannot become markup.

const SVG_TAGS = new Set(["svg", "line", "polyline"]);

/** An attribute whose value is a function is an event listener. Null children are left out. */
export function h(tag, attributes, ...children) {
  const element = SVG_TAGS.has(tag)
    ? document.createElementNS("http://www.w3.org/2000/svg", tag)
    : document.createElement(tag);
  for (const [name, value] of Object.entries(attributes)) {
    if (typeof value === "function") {
      element.addEventListener(name, value);
    } else {
      element.setAttribute(name, value);
    }
  }
  element.append(...children.flat().filter((child) => child != null));
  return element;
}

export const styled = (style, text) => h("span", { class: style }, text);

export const card = (title, note, ...content) =>
  h("section", {}, h("h2", {}, title, styled("quiet", note)), ...content);

/** The column titled `wraps` takes the spare width. */
export function table(titles, rows, wraps = titles.at(-1)) {
  const cell = (value, column) => h("td", { class: titles[column] === wraps ? "wraps" : "" }, value);
  return h("table", {},
    h("thead", {}, h("tr", {}, titles.map((title) => h("th", {}, title)))),
    h("tbody", {}, rows.map((row) => h("tr", {}, row.map(cell)))));
}

/** A form of one field, which leads to the same page with what was typed. */
export function prompt(page, label, value, action) {
  const input = h("input", { "aria-label": label, placeholder: label, value });
  const submit = (event) => {
    event.preventDefault();
    // Unlike setting the fragment, this shows the page again also when the text is unchanged.
    history.pushState(null, "", link(page, input.value));
    dispatchEvent(new HashChangeEvent("hashchange"));
  };
  return h("form", { submit }, input, h("button", {}, action));
}

export const link = (page, argument) => `#${page}/${encodeURIComponent(argument)}`;

export const count = (number) => Math.round(number).toLocaleString("en");

export const duration = (ms) => (ms < 1000 ? `${Math.round(ms)} ms` : `${(ms / 1000).toFixed(1)} s`);
