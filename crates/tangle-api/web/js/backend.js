// Connects the page to a daemon. The browser app replaces this file with browser/app/js/backend.js.

const TOKEN_KEY = "tangle.token";

const NONCE_BYTES = 12;
const WORKER_URL = "/push-worker.js";

/** @type {{createScriptURL(url: string): string} | undefined} */
let workerPolicy;

/** @type {CryptoKey | undefined} It is never stored, since a program that takes the port can read the origin's storage. */
let renewalKey;
/** @type {Promise<string | null> | undefined} Concurrent requests share it. */
let tokenRequest;

/** @type {(path: string, options: RequestInit, token: string | null) => Promise<Response>} */
const fetchWithToken = (path, options, token) =>
  fetch(path, { ...options, headers: { Authorization: `Bearer ${token}`, ...options.headers } });

/** Returns the present token. Once the page has the renewal key, it fails unless the server has that key too. */
async function fetchToken() {
  if (!renewalKey) {
    const token = localStorage.getItem(TOKEN_KEY);
    const response = token && isSecureContext && (await fetchWithToken("/v1/web-logins/renewal-key", {}, token));
    if (response && response.ok) {
      const keyBytes = new Uint8Array((await response.json()).key);
      renewalKey = await crypto.subtle.importKey("raw", keyBytes, "AES-GCM", false, ["decrypt"]);
    }
    return token;
  }
  const challenge = crypto.randomUUID();
  const bytes = await (await fetch(`/encrypted-token/${challenge}`)).arrayBuffer();
  const iv = bytes.slice(0, NONCE_BYTES);
  const algorithm = { name: "AES-GCM", iv, additionalData: new TextEncoder().encode(challenge) };
  const token = new TextDecoder().decode(await crypto.subtle.decrypt(algorithm, renewalKey, bytes.slice(NONCE_BYTES)));
  // Cleared storage is a logout, which must last.
  if ((localStorage.getItem(TOKEN_KEY) ?? token) !== token) localStorage.setItem(TOKEN_KEY, token);
  return token;
}

export const backend = {
  isBrowserDevice: false,

  /** @type {(path: string, options: RequestInit) => Promise<Response>} */
  fetch: async (path, options) => {
    if (path === "/v1/web-logins/redemptions") return fetch(path, options);
    tokenRequest ??= fetchToken().finally(() => (tokenRequest = undefined));
    return fetchWithToken(path, options, await tokenRequest);
  },

  /** @type {(token: string) => void} */
  storeToken: (token) => {
    renewalKey = undefined;
    localStorage.setItem(TOKEN_KEY, token);
  },

  /** @type {(() => Promise<void>) | undefined} Deletes a browser's device with its key and posts. */
  eraseDevice: undefined,

  /** @type {() => Promise<boolean>} Returns whether only the user can delete the device's storage. */
  requestPersistence: async () => true,

  /** @type {string | undefined} The ticket of the network that a new identity joins without an invite. */
  network: undefined,

  /** @type {() => Promise<ServiceWorkerRegistration>} Returns the worker that shows notifications, once it is active. */
  getServiceWorker: async () => {
    // The policy admits only that worker's URL.
    workerPolicy ??= Reflect.get(globalThis, "trustedTypes")?.createPolicy("worker", {
      createScriptURL: () => WORKER_URL,
    });
    await navigator.serviceWorker.register(workerPolicy?.createScriptURL("") ?? WORKER_URL);
    return navigator.serviceWorker.ready;
  },
};
