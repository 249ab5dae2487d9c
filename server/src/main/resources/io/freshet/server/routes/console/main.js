// Shows the page that the URL's fragment names, and keeps it up to date.
//
// A page is an async function of its argument and of `act`, which runs a button's request. It gives
// its `content`, and `refreshMs` if that should be drawn again and again.

import { forgetKey, hasKey, useKey } from "./api.js";
import { overview } from "./overview.js";
import { item, search } from "./records.js";
import { jobs, letters } from "./work.js";

const PAGES = new Map(Object.entries({ overview, search, item, jobs, letters }));
const RETRY_MS = 2000;

const main = document.querySelector("main");
const errorLine = document.getElementById("error");
const signIn = document.getElementById("sign-in");
const forget = document.getElementById("forget");

let timer;
let latest = 0;

async function show() {
  clearTimeout(timer);
  const turn = ++latest;
  const [wanted, argument = ""] = location.hash.slice(1).split("/");
  const name = PAGES.has(wanted) ? wanted : "overview";
  document.querySelectorAll("nav a").forEach((tab) => (tab.ariaCurrent = tab.hash === `#${name}` ? "page" : null));
  forget.hidden = !hasKey();
  try {
    const page = await PAGES.get(name)(decodeURIComponent(argument), act);
    if (turn === latest) {
      errorLine.hidden = signIn.hidden = true;
      main.replaceChildren(...page.content.filter((part) => part != null));
      main.querySelector("input")?.select();
      showAgain(page.refreshMs);
    }
  } catch (error) {
    if (turn === latest) {
      // What was shown before must not pass for the present.
      main.replaceChildren(...main.querySelectorAll("form"));
      report(error);
      showAgain(signIn.hidden && error.code !== "invalid" ? RETRY_MS : undefined);
    }
  }
}

function showAgain(delayMs) {
  if (delayMs) {
    timer = setTimeout(() => (document.hidden ? showAgain(delayMs) : show()), delayMs);
  }
}

function report(error) {
  signIn.hidden = error.code !== "unauthenticated" && error.code !== "forbidden";
  errorLine.hidden = error.code === "unauthenticated" && !hasKey();
  errorLine.textContent = error.code ? error.message : `This node does not answer (${error.message}).`;
}

function act(request) {
  return () => {
    clearTimeout(timer);
    request().then(show, report);
  };
}

signIn.addEventListener("submit", (event) => {
  event.preventDefault();
  useKey(signIn.elements.key.value.trim());
  signIn.reset();
  show();
});
forget.addEventListener("click", () => {
  forgetKey();
  location.reload();
});
addEventListener("hashchange", show);
show();
