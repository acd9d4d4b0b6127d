// Connects the page to the device in this browser.

import { openDevice } from "../device/index.js";
import { deleteAllDrafts } from "./drafts.js";

/** A launch never waits for the network, so a changed configuration applies from the next one. */
async function loadConfig() {
  const [cache, request] = [await caches.open("tangle-config"), new Request("/config.json", { cache: "no-cache" })];
  const storedResponse = await cache.match(request);
  const update = cache.add(request).catch(console.warn);
  return (storedResponse ?? (await update.then(() => cache.match(request))))?.json() ?? {};
}

// The policy admits workers' URLs, which `script-src` limits to this origin. It still admits no markup.
Reflect.get(globalThis, "trustedTypes")?.createPolicy("default", { createScriptURL: String });

const config = await loadConfig();
const device = await openDevice({ relayUrls: config.relay_urls });
// The first download of the module has the link to itself, and the service worker then finds it in the HTTP cache.
void device
  .fetch("/v1/status")
  .catch(console.warn)
  .then(() => navigator.serviceWorker?.register("/service-worker.js").catch(console.warn));

/** @type {typeof import("../../../crates/tangle-api/web/js/backend.js").backend} */
export const backend = {
  isBrowserDevice: true,
  fetch: (path, options) => device.fetch(path, options),
  storeToken: () => {},
  eraseDevice: () => deleteAllDrafts().then(() => device.erase()),
  requestPersistence: () => device.requestPersistence(),
  network: config.network,
  getServiceWorker: () => navigator.serviceWorker.ready,
};
