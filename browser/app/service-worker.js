// Serves the app from a cache, so that it starts offline. A new version is installed whole or not at all, and takes
// over only after every tab has closed, so no two versions ever share the device.

// The page's policy for trusted types may apply to this script too.
Reflect.get(globalThis, "trustedTypes")?.createPolicy("default", { createScriptURL: String });
/* global importScripts */
importScripts("/push-worker.js");

const scope = /** @type {ServiceWorkerGlobalScope} */ (/** @type {unknown} */ (self));
const CACHE_PREFIX = "tangle-app/";
/** @type {Map<string, string>} The SHA-256 of each file, by its path. The build appends the entries. */
const CHECKSUMS = new Map();

const getCacheName = () => CACHE_PREFIX + [...CHECKSUMS.values()].map((checksum) => checksum.slice(0, 8)).join("");
/** @param {string} path */
const getUrlPath = (path) => path.replace(/index\.html$/, "");

async function installFiles() {
  const requests = [...CHECKSUMS].map(([path, checksum]) => {
    const digest = checksum.replace(/../g, (byte) => String.fromCharCode(parseInt(byte, 16)));
    return new Request(getUrlPath(path), { cache: "no-cache", integrity: `sha256-${btoa(digest)}` });
  });
  await (await caches.open(getCacheName())).addAll(requests);
}

async function deleteOtherVersions() {
  const names = (await caches.keys()).filter((name) => name.startsWith(CACHE_PREFIX));
  // The keys are in order of creation, and a later version may be installing.
  await Promise.all(names.slice(0, Math.max(0, names.indexOf(getCacheName()))).map((name) => caches.delete(name)));
}

/** @param {Request} request */
async function findResponse(request) {
  return (await caches.match(request, { cacheName: getCacheName(), ignoreSearch: true })) ?? fetch(request);
}

scope.addEventListener("install", (event) => event.waitUntil(installFiles()));
// The tab of the first visit must count as a user of this version, or an update would take over beside it.
scope.addEventListener("activate", (event) => event.waitUntil(scope.clients.claim().then(deleteOtherVersions)));
scope.addEventListener("fetch", (event) => event.respondWith(findResponse(event.request)));
