// Calls the device's API.

import { backend } from "./backend.js";
import { runExclusively } from "./locks.js";

const RECONNECT_DELAY_MS = 1000;

export class ApiError extends Error {
  /** @param {{status: number, code: string, cause: string, parameters: Record<string, string>, detail: string}} problem */
  constructor(problem) {
    super(problem.detail);
    this.status = problem.status;
    this.code = problem.code;
    this.causeCode = problem.cause;
    this.parameters = problem.parameters;
  }
}

/**
 * @param {string} method
 * @param {string} path The part after `/v1`.
 * @param {object} [body]
 * @param {Record<string, string>} [headers]
 * @param {AbortSignal} [signal]
 */
async function sendRequest(method, path, body, headers, signal) {
  const response = await backend.fetch(`/v1${path}`, {
    method,
    signal,
    body: body instanceof FormData ? body : body && JSON.stringify(body),
    headers: {
      ...(body instanceof FormData ? {} : { "Content-Type": "application/json" }),
      ...headers,
    },
  });
  if (!response.ok) throw new ApiError(await response.json());
  return response;
}

/** @type {(...parameters: Parameters<typeof sendRequest>) => Promise<any>} */
export async function callApi(method, path, body, headers) {
  const sendAndParse = async () => {
    const response = await sendRequest(method, path, body, headers);
    return response.status === 204 ? undefined : response.json();
  };
  const isIdempotent = method === "GET" || method === "PUT" || Boolean(headers?.["Idempotency-Key"]);
  // The open calls fail when another tab takes the device over.
  const canRepeat = backend.isBrowserDevice && isIdempotent;
  return sendAndParse().catch((error) =>
    canRepeat && !(error instanceof ApiError) ? sendAndParse() : Promise.reject(error),
  );
}

/** @type {(path: string, signal?: AbortSignal) => Promise<Blob>} `path` is the part after `/v1`. */
export async function fetchBlob(path, signal) {
  return (await sendRequest("GET", path, undefined, {}, signal)).blob();
}

/** Exchanges a login code in the URL for the token. After a failure an earlier token may still work. */
export async function redeemLoginCode() {
  const code = new URLSearchParams(location.hash.slice(1)).get("login");
  if (!code) return;
  history.replaceState(null, "", "/");
  const response = await callApi("POST", "/web-logins/redemptions", { code }).catch(() => null);
  if (response) backend.storeToken(response.token);
}

/**
 * Calls `onChange` after anything on the device has changed, and when the stream opens or breaks.
 * @param {() => void} onChange
 */
export function watchChanges(onChange) {
  // A browser opens at most six connections to the daemon, so all tabs share one stream.
  if (backend.isBrowserDevice) return readChanges(onChange);
  const channel = new BroadcastChannel("tangle.changes");
  channel.onmessage = onChange;
  const announceChange = () => {
    channel.postMessage(null);
    onChange();
  };
  return runExclusively("changes", (signal) => readChanges(announceChange, signal));
}

/** @type {(onChange: () => void, signal?: AbortSignal) => Promise<never>} */
async function readChanges(onChange, signal) {
  for (;;) {
    try {
      // `EventSource` cannot send a token. The events have no data, so the chunks need no parsing.
      const reader = (await sendRequest("GET", "/events?changes_only=true", undefined, {}, signal)).body?.getReader();
      while (reader && !(await reader.read()).done) onChange();
    } catch {
      // The requests of `onChange` fail in the same way, and report it.
    }
    signal?.throwIfAborted();
    onChange();
    await new Promise((resolve) => setTimeout(resolve, RECONNECT_DELAY_MS));
  }
}
