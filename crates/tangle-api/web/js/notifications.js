// Notifications: by Web Push while the page is closed, and from the device while it is open in the background.

/** @import { NotificationEntry } from "./types.js" */
import { callApi } from "./api.js";
import { backend } from "./backend.js";
import { listRequests } from "./contacts.js";
import { openDialog, renderLiveSection, runAction } from "./dialog.js";
import { html, renderButton } from "./dom.js";
import { messages } from "./i18n.js";
import { renderPerson } from "./moderation.js";

const ENABLED_KEY = "tangle.notifications";
const MAX_SHOWN_ROWS = 50;
const QUOTE_LENGTH = 100;
/** A browser whose push service is unreachable may never answer. */
const SUBSCRIPTION_TIMEOUT_MS = 15_000;

const isSupported = "Notification" in globalThis && "serviceWorker" in navigator;
const isEnabled = () =>
  isSupported && Notification.permission === "granted" && localStorage.getItem(ENABLED_KEY) !== null;

/** @type {number | undefined} */
let cursor;
/** @type {Set<string>} The posts and requests that have been listed. */
const knownIds = new Set();
let hasCheckedSubscription = false;

/** @param {ArrayBuffer} buffer */
const encodeBase64Url = (buffer) =>
  btoa(String.fromCharCode(...new Uint8Array(buffer)))
    .replaceAll("+", "-")
    .replaceAll("/", "_");

/** Gives the device a subscription, unless it has the browser's present one. */
async function subscribe() {
  const text = new Response(messages.pushText, { headers: { "Content-Type": "text/plain; charset=utf-8" } });
  await (await caches.open("tangle-push")).put("/notification-text", text);
  const { pushManager } = await backend.getServiceWorker();
  const previous = await pushManager.getSubscription();
  if (previous && previous.endpoint === (await callApi("GET", "/push-subscription")).endpoint) return;
  await previous?.unsubscribe();
  const keyPair = await crypto.subtle.generateKey({ name: "ECDSA", namedCurve: "P-256" }, true, ["sign"]);
  const applicationServerKey = await crypto.subtle.exportKey("raw", keyPair.publicKey);
  const { endpoint, keys } = (await pushManager.subscribe({ userVisibleOnly: true, applicationServerKey })).toJSON();
  const { d: privateKey } = await crypto.subtle.exportKey("jwk", keyPair.privateKey);
  const vapidKeys = { public_key: encodeBase64Url(applicationServerKey), private_key: privateKey };
  await callApi("PUT", "/push-subscription", { endpoint, keys, vapid_keys: vapidKeys });
}

async function enableNotifications() {
  if ((await Notification.requestPermission()) !== "granted")
    return void openDialog(messages.notifications, html("p", {}, messages.notificationsDenied));
  localStorage.setItem(ENABLED_KEY, "");
  hasCheckedSubscription = true;
  await refreshNotifications(await listRequests());
  // Without a push service, the open page still notifies. The dialog says which applies.
  await Promise.race([
    subscribe().catch(console.warn),
    new Promise((resolve) => setTimeout(resolve, SUBSCRIPTION_TIMEOUT_MS)),
  ]);
}

async function disableNotifications() {
  await callApi("DELETE", "/push-subscription");
  localStorage.removeItem(ENABLED_KEY);
  await (await (await backend.getServiceWorker()).pushManager?.getSubscription())?.unsubscribe();
}

/** @param {NotificationEntry} notification */
const getPostUrl = ({ post }) => `/#feed=${post.feed}&post=${post.id}`;

/** @param {{id: string, sender: {name: string}}[]} requests Notifies of what is new, unless the page has the focus. */
export async function refreshNotifications(requests) {
  if (!isEnabled()) return;
  // A browser replaces a subscription at times.
  if (!hasCheckedSubscription) void subscribe().catch(console.warn);
  hasCheckedSubscription = true;
  const isFirstPass = cursor === undefined;
  /** @type {{notifications: NotificationEntry[], cursor: number}} */
  const list = await callApi("GET", `/notifications?after=${cursor ?? 0}`).catch(() => ({ notifications: [] }));
  cursor = list.cursor;
  const events = [
    ...list.notifications.map((entry) => ({
      id: entry.post.id,
      body: messages.notificationKinds[entry.kind](entry.post.author_name),
      data: getPostUrl(entry),
    })),
    ...requests.map(({ id, sender }) => ({ id, body: messages.requestNotification(sender.name), data: "/" })),
  ];
  const newest = events.find(({ id }) => !knownIds.has(id));
  for (const { id } of events) knownIds.add(id);
  // It has no text, which the system would keep after an erasure. The tag replaces the notification of the push message.
  if (newest && !isFirstPass && !document.hasFocus())
    void backend
      .getServiceWorker()
      .then((worker) =>
        worker.showNotification("tangle", { body: newest.body, data: newest.data, tag: "tangle", icon: "/icon.svg" }),
      )
      .catch(console.warn);
}

export function openNotifications() {
  const loadState = async () => {
    /** @type {[{notifications: NotificationEntry[]}, {endpoint: string | null}]} */
    const [{ notifications }, { endpoint }] = await Promise.all([
      callApi("GET", "/notifications"),
      callApi("GET", "/push-subscription"),
    ]);
    return { notifications: notifications.slice(0, MAX_SHOWN_ROWS), hasPush: Boolean(endpoint), isOn: isEnabled() };
  };
  /** @param {NotificationEntry} entry */
  const renderEntry = (entry) => {
    const { id, identity, author_name, text } = entry.post;
    const showPost = () => {
      dialog.close();
      location.assign(getPostUrl(entry));
    };
    return html(
      "div",
      { class: "row entry", "data-key": id },
      renderPerson(identity, messages.notificationKinds[entry.kind](author_name), text.slice(0, QUOTE_LENGTH)),
      renderButton(messages.show, showPost),
    );
  };
  const dialog = openDialog(
    messages.notifications,
    renderLiveSection(loadState, ({ notifications, hasPush, isOn }) => [
      html(
        "p",
        { class: "muted" },
        messages.notificationStates[!isSupported ? "unsupported" : !isOn ? "off" : hasPush ? "push" : "open"],
      ),
      isSupported &&
        renderButton(
          isOn ? messages.turnOff : messages.turnOn,
          () => runAction(isOn ? disableNotifications : enableNotifications),
          isOn ? "" : "primary",
        ),
      ...notifications.map(renderEntry),
    ]),
  );
}

if (isSupported)
  navigator.serviceWorker.onmessage = ({ data }) => {
    if (data?.notificationUrl?.startsWith("/#")) location.assign(data.notificationUrl);
  };
