// A shared rota in one of a person's feeds. The app has its own key, and gets only the feeds that the person picks.

/** @import { AccessRequest } from "tangle-device" */
/** @import { Post, Shift } from "./shifts.js" */
import { openDevice } from "tangle-device";
import { callApi, readEvents, repeatTask, watchPosts } from "./feed.js";
import { language, messages } from "./messages.js";
import { listShifts } from "./shifts.js";

const QUIET_ZONE_MODULES = 4;
const FEED_KEY = "rota.feed";

/** @type {<K extends keyof HTMLElementTagNameMap>(tag: K, properties?: object, ...children: (Node | string)[]) => HTMLElementTagNameMap[K]} */
function html(tag, properties = {}, ...children) {
  const element = Object.assign(document.createElement(tag), properties);
  element.append(...children);
  return element;
}

/** @param {unknown} error */
function showError(error) {
  document.getElementById("error")?.replaceChildren(error instanceof Error ? error.message : "");
}

/** @param {string[]} rows */
function renderQrCode(rows) {
  const size = rows.length + 2 * QUIET_ZONE_MODULES;
  const canvas = html("canvas", { width: size, height: size, role: "img", ariaLabel: messages.qrCode });
  const context = /** @type {CanvasRenderingContext2D} */ (canvas.getContext("2d"));
  context.fillStyle = "white";
  context.fillRect(0, 0, size, size);
  context.fillStyle = "black";
  context.translate(QUIET_ZONE_MODULES, QUIET_ZONE_MODULES);
  rows.forEach((row, y) => [...row].forEach((bit, x) => bit === "1" && context.fillRect(x, y, 1, 1)));
  return canvas;
}

/** @param {AccessRequest} request */
function showRequest({ ticket, link, code, qrRows }) {
  main.replaceChildren(
    html("h1", {}, messages.title),
    html("p", {}, link ? html("a", { href: link, target: "_blank" }, messages.signInLink) : ""),
    html("p", {}, messages.signInInstructions),
    html("p", { className: "code" }, code),
    renderQrCode(qrRows),
    html("p", { className: "muted" }, messages.pasteInstructions),
    html("code", { className: "ticket muted" }, ticket),
  );
}

/** @type {(type: string, data: object, text: string, replyTo?: string) => Promise<boolean>} Returns whether it is stored. */
async function publishPost(type, data, text, replyTo) {
  const post = callApi(device, `/feeds/${feedSelect.value}/posts`, { type, data, text, reply_to: replyTo });
  const error = await post.then(
    () => undefined,
    (error) => error,
  );
  showError(error);
  return !error;
}

/** @type {(shift: Shift) => HTMLElement} */
function renderShift({ id, date, task, signups }) {
  const ownIds = signups.filter((post) => post.identity === identity).map((post) => post.id);
  const names = [...new Set(signups.map((post) => post.author_name))];
  const onclick = () =>
    ownIds.length > 0
      ? publishPost("rota.withdrawal", { signups: ownIds }, messages.withdrawalText(date, task), id)
      : publishPost("rota.signup", { shift: id }, messages.signupText(date, task), id);
  const description = html(
    "p",
    {},
    task,
    html("br"),
    html("span", { className: "muted" }, names.join(", ") || messages.nobody),
  );
  const button = html("button", { onclick }, ownIds.length > 0 ? messages.withdraw : messages.signUp);
  return html("div", { className: "row shift" }, description, button);
}

/** @param {Post[]} posts */
function showShifts(posts) {
  const shifts = listShifts(posts).filter(({ date }) => date >= getToday());
  const dayFormat = new Intl.DateTimeFormat(language, { dateStyle: "full", timeZone: "UTC" });
  const elements = shifts.flatMap((shift, index) => [
    shift.date === shifts[index - 1]?.date ? "" : html("h2", {}, dayFormat.format(new Date(shift.date))),
    renderShift(shift),
  ]);
  shiftList.replaceChildren(...(shifts.length > 0 ? elements : [html("p", { className: "muted" }, messages.noShifts)]));
}

/** Returns the local date, as in `2027-03-01`. */
function getToday() {
  return new Date(Date.now() - new Date().getTimezoneOffset() * 60_000).toISOString().slice(0, 10);
}

function renderShiftForm() {
  const date = html("input", { type: "date", required: true, value: getToday(), min: getToday() });
  const task = html("input", { required: true, maxLength: 200 });
  /** @param {SubmitEvent} event */
  const onsubmit = async (event) => {
    event.preventDefault();
    const data = { date: date.value, task: task.value };
    if (await publishPost("rota.shift", data, messages.shiftText(data.date, data.task))) task.value = "";
  };
  const fields = [html("label", {}, messages.date, date), html("label", {}, messages.task, task)];
  return html("form", { onsubmit }, ...fields, html("button", {}, messages.addShift));
}

function watchSelectedFeed() {
  localStorage.setItem(FEED_KEY, feedSelect.value);
  feedWatch.abort();
  feedWatch = new AbortController();
  shiftList.replaceChildren();
  void watchPosts(device, feedSelect.value, showShifts, feedWatch.signal);
}

/** The person's name and the feeds' names arrive after the key. */
async function refreshStatus() {
  const [status, { feeds }] = await Promise.all([callApi(device, "/status"), callApi(device, "/feeds")]);
  accountText.textContent = messages.signedIn(status.name);
  statusText.textContent = status.is_revoked ? messages.revoked : status.is_connected ? "" : messages.offline;
  for (const { id, name } of feeds) {
    const option = [...feedSelect.options].find(({ value }) => value === id);
    if (!option) feedSelect.add(new Option(name, id, false, id === localStorage.getItem(FEED_KEY)));
    else if (option.text !== name) option.text = name;
  }
}

async function signOut() {
  if (!confirm(messages.signOutWarning)) return;
  await device.erase();
  location.reload();
}

document.documentElement.lang = language;
document.title = messages.title;
addEventListener("unhandledrejection", ({ reason }) => showError(reason));
addEventListener("error", ({ error }) => showError(error));
void navigator.serviceWorker?.register("service-worker.js").catch(console.warn);
const main = document.getElementsByTagName("main")[0];
const config = await (await fetch("config.json")).json();
if (!config.network) throw new Error(messages.notConfigured);

const device = await openDevice({ name: "rota", relayUrls: config.relay_urls });
await device.requestAccess({
  name: messages.title,
  network: config.network,
  communityUrl: config.community_url,
  onRequest: showRequest,
});
void device.requestPersistence();

const { identity } = await callApi(device, "/status");
const [accountText, statusText, shiftList] = [html("span"), html("p", { role: "status" }), html("div")];
const feedSelect = html("select", { ariaLabel: messages.feed, onchange: watchSelectedFeed });
let feedWatch = new AbortController();
await refreshStatus();
watchSelectedFeed();
main.replaceChildren(
  html("h1", {}, messages.title),
  statusText,
  feedSelect,
  shiftList,
  renderShiftForm(),
  html("p", { className: "row muted" }, accountText, html("button", { onclick: signOut }, messages.signOut)),
);
void repeatTask(async () => {
  for await (const { name } of readEvents(device, "changes_only=true&after=now")) if (name) await refreshStatus();
});
