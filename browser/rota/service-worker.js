// Lets the app start offline. Online, every file comes from the server, so an update needs no step.

const CACHE_NAME = "rota";
const PACKAGE_FILES = ["index.js", "access.js", "worker.js", "file-pool.js", "wasm/tangle.js", "wasm/tangle_bg.wasm"];
const FILES = [
  ...["./", "config.json", "rota.css", "main.js", "feed.js", "messages.js", "shifts.js"],
  ...PACKAGE_FILES.map((name) => `node_modules/tangle-device/src/${name}`),
];

/** @param {Request} request */
async function fetchFile(request) {
  const cache = await caches.open(CACHE_NAME);
  try {
    const response = await fetch(request);
    if (response.ok) await cache.put(request, response.clone());
    return response;
  } catch {
    return (await cache.match(request)) ?? Response.error();
  }
}

const scope = /** @type {ServiceWorkerGlobalScope} */ (/** @type {unknown} */ (self));
scope.addEventListener("install", (event) =>
  event.waitUntil(caches.open(CACHE_NAME).then((cache) => cache.addAll(FILES))),
);
scope.addEventListener("fetch", (event) => event.respondWith(fetchFile(event.request)));
