// The list of feeds, and the person's name, connection and devices.

/** @import { Feed, Status } from "./types.js" */
import { callApi } from "./api.js";
import { openApps } from "./apps.js";
import { openBlockedPeople, openRequests } from "./contacts.js";
import { openDevices } from "./devices.js";
import { openForm, runAction } from "./dialog.js";
import { html, renderAvatar, renderButton, renderField, renderIfChanged } from "./dom.js";
import { formatShortTime, messages, toggleLanguage } from "./i18n.js";
import { openNotifications } from "./notifications.js";
import { openSearch } from "./search.js";
import { renderTicketInput } from "./ticket.js";
import { isRecoveryUnconfirmed } from "./warnings.js";

/** How long the join form stays open for the inviter's answer. The request outlives it. */
const JOIN_TIMEOUT_S = 3;

const feedList = html("ul", { class: "feeds" });
const footer = html("footer");
const requestsButton = html("button", { type: "button", class: "primary", hidden: true, onclick: openRequests });
const connectionText = html("p", { class: "muted connection" });

export const sidebar = html(
  "nav",
  { "aria-label": messages.feeds },
  html(
    "div",
    { class: "row" },
    html("img", { src: "/icon.svg", alt: "tangle", width: 28, height: 28 }),
    html("h1", { class: "grow" }, "tangle"),
    renderButton(messages.search, openSearch, "quiet"),
    renderButton(messages.otherLanguage, toggleLanguage, "quiet"),
  ),
  html(
    "div",
    { class: "row" },
    renderButton(messages.newFeed, openFeedForm, "grow"),
    renderButton(messages.join, () => openJoinForm(""), "grow"),
  ),
  requestsButton,
  feedList,
  footer,
);

/** @type {(status: Status, feeds: Feed[], selectedId: string | undefined) => void} */
export function renderSidebar(status, feeds, selectedId) {
  const names = getDistinctNames(feeds);
  /** @param {Feed} feed */
  const getPriority = (feed) => (feed.is_muted ? 0 : 1 + Math.sign(feed.unread_count));
  const entries = feeds
    .toSorted((left, right) => getPriority(right) - getPriority(left) || right.last_arrival - left.last_arrival)
    .map(({ id, peer, unread_count, is_muted, last_post }) => ({
      id,
      peer,
      name: names.get(id) ?? "",
      unread_count,
      is_muted,
      preview: last_post ? describePost(last_post) : "",
      time: last_post ? formatShortTime(last_post.timestamp) : "",
    }));
  renderIfChanged(feedList, [entries, selectedId], () =>
    entries.map((feed) => renderFeedLink(feed, feed.id === selectedId)),
  );
  showConnection(describeConnection(status));
  const toggleOnline = () => callApi("PUT", "/network", { is_online: !status.is_online });
  renderIfChanged(
    footer,
    [status.key, status.name, status.level, status.is_online, status.is_revoked, status.network],
    () => [
      html(
        "div",
        { class: "row" },
        renderAvatar(status.identity, status.name),
        html(
          "div",
          { class: "grow" },
          html("p", { class: "truncate" }, html("strong", {}, status.name)),
          connectionText,
        ),
      ),
      html(
        "div",
        { class: "row wrap" },
        renderButton(messages.devices, () => openDevices(status), "quiet"),
        renderButton(messages.apps, openApps, "quiet"),
        renderButton(messages.notifications, openNotifications, "quiet"),
        renderButton(messages.blockedPeople, openBlockedPeople, "quiet"),
        renderButton(messages.rename, () => openNameForm(status.name), "quiet"),
        renderButton(status.is_online ? messages.goOffline : messages.goOnline, () => runAction(toggleOnline), "quiet"),
      ),
    ],
  );
}

/** @param {number} count */
export function showRequestCount(count) {
  requestsButton.hidden = count === 0;
  requestsButton.textContent = messages.requestCount(count);
}

export function clearSidebar() {
  for (const container of [feedList, footer]) renderIfChanged(container, null, () => []);
}

/** @param {string} text */
export function showConnection(text) {
  connectionText.textContent = text;
  connectionText.classList.toggle("current", text === messages.connections.current);
}

/** @param {Feed[]} feeds Returns their names by ID. Feeds with one name are numbered in the order of their IDs. */
export function getDistinctNames(feeds) {
  /** @type {Map<string, string[]>} */
  const idsByName = new Map();
  for (const { id, name, peer } of feeds) {
    // A badge tells a conversation from that person's own feed.
    const key = `${peer ? "1" : "0"}${name}`;
    if (!idsByName.has(key)) idsByName.set(key, []);
    idsByName.get(key)?.push(id);
  }
  return new Map(
    [...idsByName].flatMap(([key, ids]) => {
      const name = key.slice(1);
      return ids.sort().map((id, index) => [id, name && ids.length > 1 ? `${name} (${index + 1})` : name]);
    }),
  );
}

/** @param {Status} status */
function describeConnection(status) {
  if (status.is_revoked) return messages.connections.revoked;
  if (!status.network) return messages.connections.local;
  if (!status.is_online) return messages.connections.offline;
  if (status.relay_refusal) return messages.connections.refused;
  if (isRecoveryUnconfirmed(status)) return messages.connections.recovering;
  if (!status.is_connected) return messages.connections.connecting;
  return status.is_current
    ? messages.connections.current
    : messages.catchingUp(status.current_feed_count, status.feed_count);
}

/** @param {NonNullable<Feed["last_post"]>} post */
function describePost({ author_name, text, state, attachment_count }) {
  if (state !== "original" && state !== "edited") return `${author_name}: ${messages.absentTexts[state]}`;
  return `${author_name}: ${attachment_count > 0 ? `${messages.attachmentPreview} ` : ""}${text}`;
}

/**
 * @param {Pick<Feed, "id" | "name" | "peer" | "unread_count" | "is_muted"> & {preview: string, time: string}} feed
 * @param {boolean} isSelected
 */
function renderFeedLink(feed, isSelected) {
  const [count, name] = [feed.unread_count, feed.name || messages.unnamedFeed];
  const countLabel = count > 0 ? messages.unreadCount(count) : "";
  const previewId = `preview-${feed.id}`;
  const link = html(
    "a",
    {
      href: `#feed=${feed.id}`,
      "aria-current": isSelected && "page",
      // The post describes the link, and is no part of its name.
      "aria-describedby": previewId,
    },
    html(
      "div",
      { class: "row" },
      html("bdi", { class: "grow truncate name" }, name),
      feed.peer && html("span", { class: "badge" }, messages.conversation),
      feed.is_muted && html("span", { class: "badge" }, messages.muted),
      html("time", { class: "muted", "aria-hidden": "true" }, feed.time),
    ),
    html(
      "div",
      { class: "row" },
      html("bdi", { id: previewId, class: "grow truncate muted", "aria-hidden": "true" }, feed.preview),
      count > 0 &&
        html(
          "span",
          { class: feed.is_muted ? "badge" : "badge count", role: "img", "aria-label": countLabel },
          count.toLocaleString(),
        ),
    ),
  );
  return html("li", { "data-key": feed.id }, link);
}

function openFeedForm() {
  const name = html("input", { required: true, autofocus: true });
  const isPublic = html("input", { type: "checkbox" });
  const createFeed = async () => {
    location.hash = `feed=${(await callApi("POST", "/feeds", { name: name.value, is_public: isPublic.checked })).id}`;
  };
  openForm(
    messages.newFeed,
    messages.create,
    createFeed,
    renderField(messages.name, name),
    html("label", { class: "row" }, isPublic, messages.isPublic),
  );
}

/** @type {(ticket: string, timeoutS: number) => Promise<void>} */
export async function joinFeed(ticket, timeoutS) {
  location.hash = `feed=${(await callApi("POST", "/joins", { ticket, timeout_s: timeoutS })).feed}`;
}

/** @param {string} linkedTicket */
export function openJoinForm(linkedTicket) {
  const ticket = renderTicketInput(linkedTicket);
  openForm(
    messages.joinFeed,
    messages.join,
    () => joinFeed(ticket.value, JOIN_TIMEOUT_S),
    renderField(messages.inviteCode, ticket),
  );
}

/** @param {string} currentName */
function openNameForm(currentName) {
  const name = html("input", { required: true, autofocus: true, value: currentName });
  openForm(
    messages.rename,
    messages.save,
    () => callApi("PUT", "/profile", { name: name.value }),
    renderField(messages.displayName, name),
  );
}
