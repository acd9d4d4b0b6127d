// Shows the notification for a push message. It is the service worker of a daemon's page, and a part of the browser app's.

const pushScope = /** @type {ServiceWorkerGlobalScope} */ (/** @type {unknown} */ (self));

/** A message has no text, and the worker has no keys. The page stores the one sentence in the user's language. */
async function showPushNotification() {
  const windows = await pushScope.clients.matchAll({ type: "window", includeUncontrolled: true });
  if (windows.some((window) => window.focused)) return;
  const body = await (await caches.match("/notification-text", { cacheName: "tangle-push" }))?.text();
  await pushScope.registration.showNotification("tangle", { body, tag: "tangle", icon: "/icon.svg" });
}

/** @param {string} url */
async function showPage(url) {
  const [window] = await pushScope.clients.matchAll({ type: "window", includeUncontrolled: true });
  if (!window) return void (await pushScope.clients.openWindow(url));
  window.postMessage({ notificationUrl: url });
  await window.focus();
}

pushScope.addEventListener("push", (event) => event.waitUntil(showPushNotification()));
pushScope.addEventListener("notificationclick", (event) => {
  event.notification.close();
  event.waitUntil(showPage(event.notification.data ?? "/"));
});
