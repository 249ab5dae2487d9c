// Shows the page that the URL's fragment names, and keeps it up to date.
//
// The fragment is #page/argument/options. A page is an async function of its argument, of `act`,
// which runs a button's request, and of its options. It gives its `content`, and `refreshMs` if that
// should be drawn again and again. A page may have a `form`, which stays in place whatever becomes
// of its requests.

import { call, collection, forgetKey, hasKey, useKey } from "./api.js";
import { patch } from "./dom.js";
import { overview } from "./overview.js";
import { item } from "./records.js";
import { search } from "./search.js";
import { jobs, letters } from "./work.js";

const PAGES = new Map(Object.entries({ overview, search, item, jobs, letters }));
const RETRY_MS = 2000;

/** A status comes within about two seconds, however much is down. */
const PATIENCE_MS = 4000;

const main = document.querySelector("main");
const errorLine = document.getElementById("error");
const signIn = document.getElementById("sign-in");
const forget = document.getElementById("forget");
const chooser = document.getElementById("collection");

let timer;
let latest = 0;
let opened;

/** Why the last button's request failed. It is shown until the next, or until the page is left. */
let failedAction = null;

/** Unlike decodeURIComponent, it leaves a % that begins no escape as it is. */
const decoded = (text) => new URLSearchParams(`=${text.replace(/[+&]/g, encodeURIComponent)}`).get("");

function wantedPage() {
  const [wanted, argument = "", options] = location.hash.slice(1).split("/");
  return [PAGES.has(wanted) ? wanted : "overview", decoded(argument), Object.fromEntries(new URLSearchParams(options))];
}

function open() {
  const [name, argument, options] = wantedPage();
  document.querySelectorAll("nav a").forEach((tab) => (tab.ariaCurrent = tab.hash === `#${name}` ? "page" : null));
  failedAction = null;
  if (name !== opened || !PAGES.get(name).staysInPlace) {
    main.replaceChildren();
  }
  opened = name;
  show();
  const form = PAGES.get(name).form;
  if (form) {
    main.prepend(form(argument, options));
    main.querySelector("input").select();
  }
}

async function show() {
  clearTimeout(timer);
  const turn = ++latest;
  const [name, argument, options] = wantedPage();
  forget.hidden = !hasKey();
  const overdue = setTimeout(() => turn === latest && fail(new Error("still waiting")), PATIENCE_MS);
  try {
    const page = await PAGES.get(name)(argument, act, options);
    if (turn === latest) {
      errorLine.hidden = signIn.hidden = true;
      draw(page.content);
      if (failedAction) {
        report(failedAction);
      }
      showAgain(page.refreshMs);
    }
  } catch (error) {
    if (turn === latest && error.code === "forbidden" && !location.hash) {
      // No page was asked for, and this key may not see the overview.
      location.replace("#search");
    } else if (turn === latest) {
      fail(error);
      showAgain(signIn.hidden && error.code !== "invalid" ? RETRY_MS : undefined);
    }
  } finally {
    clearTimeout(overdue);
  }
}

function draw(content) {
  patch(main, [main.querySelector(":scope > form"), ...content].filter((part) => part != null));
}

/** What was shown before must not pass for the present. */
function fail(error) {
  draw([]);
  report(error);
}

function showAgain(delayMs) {
  if (delayMs) {
    timer = setTimeout(() => (document.hidden ? showAgain(delayMs) : show()), delayMs);
  }
}

function report(error) {
  signIn.hidden = error.code !== "unauthenticated" && error.code !== "forbidden";
  errorLine.hidden = error.code === "unauthenticated" && !hasKey();
  // The browser's own errors have a number for a code.
  errorLine.textContent = typeof error.code === "string" ? error.message : `This node does not answer (${error.message}).`;
}

/** It stays hidden while there is nothing to choose, or the list cannot be read. */
async function listCollections() {
  const { collections } = await call("GET", "v1/collections").catch(() => ({ collections: [] }));
  const names = new Set([collection, ...collections.map(({ name }) => name)]);
  chooser.replaceChildren(...[...names].sort().map((name) => new Option(name, name, false, name === collection)));
  chooser.hidden = names.size < 2;
}

function act(request) {
  return () => {
    failedAction = null;
    request().catch((error) => (failedAction = error)).then(show);
  };
}

signIn.addEventListener("submit", (event) => {
  event.preventDefault();
  useKey(signIn.elements.key.value.trim());
  signIn.reset();
  failedAction = null;
  show();
  listCollections();
});
chooser.addEventListener("change", () => (location.search = new URLSearchParams({ collection: chooser.value })));
forget.addEventListener("click", () => {
  forgetKey();
  location.reload();
});
addEventListener("hashchange", open);
open();
listCollections();
