// The pane of the selected feed.

/** @import { Feed, Status } from "./types.js" */
import { callApi } from "./api.js";
import { Composer } from "./composer.js";
import { html, renderButton, renderIfChanged } from "./dom.js";
import { messages } from "./i18n.js";
import { openInvites } from "./invites.js";
import { isAdmin, openMembers } from "./members.js";
import { Timeline } from "./timeline.js";

export class FeedPane {
  #header = html("header", { class: "row" });
  #composer;
  #timeline;

  /** @param {string} feedId */
  constructor(feedId) {
    this.feedId = feedId;
    this.#composer = new Composer(feedId, () => this.#timeline.showNewest());
    this.#timeline = new Timeline(feedId, {
      startReply: (post) => this.#composer.startReply(post),
      startEdit: (post) => this.#composer.startEdit(post),
    });
    this.elements = [
      this.#header,
      this.#timeline.element,
      html("div", { class: "newest-anchor" }, this.#timeline.newestButton),
      this.#composer.element,
    ];
  }

  /** @type {(feed: Feed, status: Status) => Promise<boolean>} Returns whether the feed's posts were marked as read. */
  async refresh(feed, status) {
    const role = status.is_revoked ? null : feed.role;
    const rights = { identity: status.identity, canWrite: role !== null && role !== "reader", canHide: isAdmin(role) };
    const subtitle = [
      messages.postCount(feed.post_count),
      feed.backlog_count > 0 && messages.backlogCount(feed.backlog_count),
      role && messages.levels[role],
    ]
      .filter(Boolean)
      .join(" · ");
    renderIfChanged(this.#header, [feed.name, subtitle], () => [
      html("a", { class: "back", href: "#", "aria-label": messages.feeds }, "‹"),
      html(
        "div",
        { class: "grow" },
        html("h2", { class: "truncate" }, feed.name || messages.unnamedFeed),
        html("p", { class: "muted truncate" }, subtitle),
      ),
      renderButton(messages.members, () => openMembers({ ...feed, role }, status.identity)),
      isAdmin(role) && renderButton(messages.invite, () => openInvites(feed)),
    ]);
    this.#composer.setEnabled(rights.canWrite);
    await this.#timeline.refresh(rights);

    const isRead = feed.unread_count > 0 && !document.hidden && this.#timeline.isAtNewest();
    if (isRead) await callApi("PUT", `/feeds/${feed.id}/read-marker`);
    return isRead;
  }
}
