// Calls the HTTP API with the tab's key.

const KEY = "freshet-key";

export const hasKey = () => sessionStorage.getItem(KEY) !== null;
export const useKey = (key) => sessionStorage.setItem(KEY, key);
export const forgetKey = () => sessionStorage.removeItem(KEY);

/** Versions and longs can pass 2^53, where a JavaScript number would round them. */
const exactly = (_, value, context) =>
  Number.isInteger(value) && !Number.isSafeInteger(value) && context ? JSON.rawJSON(context.source) : value;

/** Throws an error with the API's `code` and message. */
export async function call(method, path, body) {
  const headers = hasKey() ? { Authorization: `Bearer ${sessionStorage.getItem(KEY)}` } : {};
  const reply = await fetch(path, { method, headers, body: JSON.stringify(body), signal: AbortSignal.timeout(30_000) });
  const json = JSON.parse(await reply.text(), exactly);
  if (!reply.ok) {
    throw Object.assign(new Error(json.error.message), { code: json.error.code });
  }
  return json;
}
