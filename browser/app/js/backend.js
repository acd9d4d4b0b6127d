// Connects the page to the device in this browser.

import { openDevice } from "../device/index.js";

const CONFIG_KEY = "tangle.config";

async function fetchConfig() {
  const config = await (await fetch("/config.json", { cache: "no-cache" })).json();
  localStorage.setItem(CONFIG_KEY, JSON.stringify(config));
  return config;
}

// The policy admits workers' URLs, which `script-src` limits to this origin. It still admits no markup.
Reflect.get(globalThis, "trustedTypes")?.createPolicy("default", { createScriptURL: String });

// A launch never waits for the network, so a changed configuration applies from the next one.
const [storedConfig, fetchedConfig] = [localStorage.getItem(CONFIG_KEY), fetchConfig()];
fetchedConfig.catch(console.warn);
const config = storedConfig ? JSON.parse(storedConfig) : await fetchedConfig;
const device = await openDevice({ relayUrls: config.relay_urls });
// The first download of the module has the link to itself, and the service worker then finds it in the HTTP cache.
void device.fetch("/v1/status").then(() => navigator.serviceWorker?.register("/service-worker.js").catch(console.warn));

/** @type {typeof import("../../../crates/tangle-api/web/js/backend.js").backend} */
export const backend = {
  isBrowserDevice: true,
  fetch: (path, options) => device.fetch(path, options),
  storeToken: () => {},
  requestPersistence: () => device.requestPersistence(),
  network: config.network,
};
