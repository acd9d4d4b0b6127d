// Connects the page to a daemon. The browser app replaces this file with browser/app/js/backend.js.

const TOKEN_KEY = "tangle.token";

export const backend = {
  isBrowserDevice: false,

  /** @type {(path: string, options: RequestInit) => Promise<Response>} */
  fetch: (path, options) =>
    fetch(path, {
      ...options,
      headers: { Authorization: `Bearer ${localStorage.getItem(TOKEN_KEY)}`, ...options.headers },
    }),

  /** @type {(token: string) => void} */
  storeToken: (token) => localStorage.setItem(TOKEN_KEY, token),

  /** @type {() => Promise<boolean>} Returns whether only the user can delete the device's storage. */
  requestPersistence: async () => true,

  /** @type {string | undefined} The ticket of the network that a new identity joins without an invite. */
  network: undefined,
};
