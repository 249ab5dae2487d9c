// Calls the HTTP API with the tab's key.

const KEY = "freshet-key";

export const hasKey = () => sessionStorage.getItem(KEY) !== null;
export const useKey = (key) => sessionStorage.setItem(KEY, key);
export const forgetKey = () => sessionStorage.removeItem(KEY);

/** The collection that the page's address names, as in /?collection=channels#search. */
export const collection = new URLSearchParams(location.search).get("collection") ?? "default";

const inCollection = (path) =>
  collection === "default" || path === "v1/collections" ? path : path.replace("v1/", () => `v1/collections/${encodeURIComponent(collection)}/`);

/** Versions and longs can pass 2^53, where a JavaScript number would round them. */
const exactly = (_, value, context) =>
  Number.isInteger(value) && !Number.isSafeInteger(value) && context ? JSON.rawJSON(context.source) : value;

export const parse = (text) => JSON.parse(text, exactly);

/** A string is JSON already. */
const textOf = (body) => (typeof body === "string" ? body : JSON.stringify(body));

const shellWord = (text) => `'${text.replaceAll("'", "'\\''")}'`;

/** A POST for a POSIX shell. It names the key's variable, and never holds the key. */
export const asCurl = (path, body) => [
  `curl -sS ${shellWord(new URL(inCollection(path), location.origin + location.pathname).href)}`,
  location.protocol === "https:" && "--cacert ca.pem",
  hasKey() && '-H "Authorization: Bearer $FRESHET_API_KEY"',
  "-H 'content-type: application/json'",
  `-d ${shellWord(textOf(body))}`,
].filter(Boolean).join(" \\\n  ");

/** Throws an error with the API's `code` and message. */
export async function call(method, path, body) {
  if (/[^ -~]/.test(sessionStorage.getItem(KEY) ?? "")) {
    throw Object.assign(new Error("This key has a character that no key has, such as a curly quote."), { code: "unauthenticated" });
  }
  const headers = hasKey() ? { Authorization: `Bearer ${sessionStorage.getItem(KEY)}` } : {};
  const reply = await fetch(inCollection(path), { method, headers, body: textOf(body), signal: AbortSignal.timeout(30_000) });
  const json = parse(await reply.text());
  if (!reply.ok) {
    throw Object.assign(new Error(json.error.message), { code: json.error.code });
  }
  return json;
}
