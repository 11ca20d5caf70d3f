// Calls of the native API. The token is the only value that the console stores,
// and sessionStorage ends with the tab.
import { createElement as h, createNotice, replaceContent } from "./dom.js";

const tokenStorageKey = "tombline.token";
const requestTimeoutMilliseconds = 60_000;
// A poll that takes longer marks its view as out of date.
const staleAfterMilliseconds = 3000;

export const hasToken = () => sessionStorage.getItem(tokenStorageKey) !== null;
export const setToken = (token) => sessionStorage.setItem(tokenStorageKey, token);
export const clearToken = () => sessionStorage.removeItem(tokenStorageKey);

// status is 0 if no answer arrived.
class APIError extends Error {
  constructor(status, message) {
    super(message);
    this.status = status;
  }
}

// A double would round a 64-bit ID to that of another person. A string would equal the same ID sent as a string.
export class LongInteger {
  #digits;

  constructor(digits) {
    this.#digits = digits;
  }

  toString() {
    return this.#digits;
  }

  toJSON() {
    return JSON.rawJSON(this.#digits);
  }
}

function preserveLongInteger(key, value, context) {
  return typeof value === "number" && !Number.isSafeInteger(value) && /^-?\d+$/.test(context?.source) ? new LongInteger(context.source) : value;
}

// Page holds the lifetime of one view. When it closes, its requests and polls end.
export class Page {
  #controller = new AbortController();
  #onUnauthenticated;
  errors = h("div", { role: "alert" });

  constructor(onUnauthenticated) {
    this.#onUnauthenticated = onUnauthenticated;
  }

  close() {
    this.#controller.abort();
  }

  // Returns the body of a successful answer as a Blob. path starts with "/api/".
  async requestBlob(method, path, body, headers = {}) {
    if (hasToken()) headers = { ...headers, Authorization: `Bearer ${sessionStorage.getItem(tokenStorageKey)}` };
    if (body) headers = { ...headers, "Content-Type": "application/json" };
    // A download or a summary may take any time.
    const timeouts = /\/parts\/|\/receipts\?|\/summary\?/.test(path) ? [] : [AbortSignal.timeout(requestTimeoutMilliseconds)];
    let response, blob;
    try {
      response = await fetch(`..${path}`, { method, headers, body: body && JSON.stringify(body), signal: AbortSignal.any([this.#controller.signal, ...timeouts]) });
      blob = await response.blob();
    } catch {
      throw new APIError(0, "The connection to the node failed or timed out.");
    }
    if (response.ok) return blob;
    const message = await blob.text().then((text) => JSON.parse(text).error.message).catch(() => `HTTP status ${response.status}`);
    if (response.status === 401 && !this.#controller.signal.aborted) this.#onUnauthenticated(message);
    throw new APIError(response.status, message);
  }

  // Returns the decoded answer. path is relative to /api/v1.
  async requestJSON(method, path, body, headers) {
    const blob = await this.requestBlob(method, `/api/v1${path}`, body, headers);
    return JSON.parse(await blob.text(), preserveLongInteger);
  }

  // Runs an action of the user, and shows its error, if any, in container and scrolls to it. Returns the error.
  async runAction(action, container = this.errors) {
    const error = await this.#showOutcome(action, container);
    if (error) container.scrollIntoView({ block: "nearest" });
    return error;
  }

  // runAction that disables button meanwhile, so that a double click acts once.
  async runExclusively(button, action, container) {
    button.disabled = true;
    const error = await this.runAction(action, container);
    button.disabled = false;
    return error;
  }

  async #showOutcome(action, container) {
    try {
      await action();
      replaceContent(container);
    } catch (error) {
      const titles = { 0: "No answer", 400: "The request is invalid", 403: "Your token does not allow this", 404: "Not found", 503: "The cluster is unavailable" };
      replaceContent(container, createNotice("bad", titles[error.status] ?? "The request failed", h("p", error.message)));
      return error;
    }
  }

  // Calls refresh now and then repeatedly, until it returns true or the token is refused.
  // Calls onStale when a refresh fails or is overdue.
  async pollUntilDone(intervalMilliseconds, refresh, container = this.errors, onStale = () => {}) {
    for (let isDone = false; !isDone && !this.#controller.signal.aborted; ) {
      const staleTimer = setTimeout(() => {
        if (!container.hasChildNodes()) replaceContent(container, createNotice("warning", "This page is out of date", h("p", "The node has not answered for several seconds.")));
        onStale();
      }, staleAfterMilliseconds);
      const error = await this.#showOutcome(async () => { isDone = await refresh(); }, container);
      clearTimeout(staleTimer);
      if (error) onStale();
      if (error?.status === 401 || error?.status === 403) return;
      do await new Promise((resolve) => setTimeout(resolve, intervalMilliseconds));
      while (document.hidden && !this.#controller.signal.aborted);
    }
  }
}
