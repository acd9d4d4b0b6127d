// Moves a feed's read marker past the posts that have been on the screen.

import { callApi } from "./api.js";
import { runAction } from "./dialog.js";
import { html, renderButton } from "./dom.js";
import { messages } from "./i18n.js";

const isPageCovered = () => document.hidden || document.querySelector("dialog[open]") !== null;

export class ReadMarker {
  /** @type {Set<string>} */
  #seenIds = new Set();
  /** @type {string[]} The first unread posts, in arrival order. */
  #unreadIds = [];
  /** @type {string[]} The own deleted or removed posts that the device knows to have been shown. */
  #reportedIds = [];
  #path;
  #countText = html("span", { class: "grow truncate" });

  /**
   * @param {string} feedId
   * @param {(id: string) => Promise<void>} showPost
   */
  constructor(feedId, showPost) {
    this.#path = `/feeds/${feedId}/read-marker`;
    this.element = html(
      "div",
      { class: "row muted unread", hidden: true },
      this.#countText,
      renderButton(messages.showUnread, () => runAction(() => showPost(this.#unreadIds[0])), "quiet"),
      renderButton(messages.markRead, () => runAction(() => callApi("PUT", this.#path)), "quiet"),
    );
  }

  /** @param {string[]} visibleIds Returns whether the marker can move. */
  recordVisiblePosts(visibleIds) {
    if (isPageCovered()) return false;
    for (const id of visibleIds) this.#seenIds.add(id);
    return this.#seenIds.has(this.#unreadIds[0]);
  }

  /**
   * Marks a feed without unread posts as read again, which starts the retention periods of `erasedIds` on this device.
   * @param {string[]} erasedIds The own deleted or removed posts in the timeline.
   */
  async reportErasures(erasedIds) {
    const newId = erasedIds.find((id) => !this.#reportedIds.includes(id));
    if (newId && isPageCovered()) return;
    if (newId) await callApi("PUT", `${this.#path}?through=${newId}`);
    this.#reportedIds = erasedIds;
  }

  /** @param {number} unreadCount Returns the number that remains. The marker stops at the first post not seen. */
  async refresh(unreadCount) {
    /** @type {string[]} */
    const ids = unreadCount > 0 ? (await callApi("GET", this.#path)).ids : [];
    const unseenIndex = ids.findIndex((id) => !this.#seenIds.has(id));
    const readCount = unseenIndex < 0 ? ids.length : unseenIndex;
    if (readCount > 0) await callApi("PUT", `${this.#path}?through=${ids[readCount - 1]}`);
    this.#unreadIds = ids.slice(readCount);
    // A post that arrived after `unreadCount` was read is left to the next refresh.
    const remainingCount = Math.max(0, unreadCount - readCount);
    this.element.hidden = remainingCount === 0 || this.#unreadIds.length === 0;
    this.#countText.textContent = messages.unreadCount(remainingCount);
    return remainingCount;
  }
}
