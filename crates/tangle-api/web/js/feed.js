// The pane of the selected feed.

/** @import { Feed, Status } from "./types.js" */
import { callApi } from "./api.js";
import { Composer } from "./composer.js";
import { renderBlockButton, renderEndNotice } from "./contacts.js";
import { runAction } from "./dialog.js";
import { html, renderButton, renderIfChanged } from "./dom.js";
import { openFeedProfile, refreshPinBar } from "./feed-profile.js";
import { messages } from "./i18n.js";
import { openInvites } from "./invites.js";
import { isAdmin, openMembers } from "./members.js";
import { refreshModerationBar } from "./moderation.js";
import { ReadMarker } from "./read-marker.js";
import { requestRefresh } from "./refresh.js";
import { Timeline } from "./timeline.js";

export class FeedPane {
  #header = html("header", { class: "row" });
  #moderationBar = html("div", { class: "row bar", hidden: true });
  #pinBar = html("div", { class: "row bar", hidden: true });
  #endBar = html("div", { class: "row bar", role: "status", hidden: true });
  #composer;
  #timeline;
  #readMarker;
  #lifetime = new AbortController();

  /**
   * @param {Feed} feed
   * @param {string} identity
   */
  constructor(feed, identity) {
    const feedId = feed.id;
    this.feedId = feedId;
    this.predecessorId = feed.predecessor;
    this.#composer = new Composer(feed, identity, () => this.#timeline.showNewest(), this.#lifetime.signal);
    this.#timeline = new Timeline(feedId, {
      startReply: (post) => this.#composer.startReply(post),
      startEdit: (post) => this.#composer.startEdit(post),
    });
    this.#readMarker = new ReadMarker(feedId, (id) => this.#timeline.showPost(id));
    this.#timeline.element.addEventListener("scroll", () => this.#recordVisiblePosts() && requestRefresh());
    this.elements = [
      this.#header,
      this.#moderationBar,
      this.#pinBar,
      this.#readMarker.element,
      this.#timeline.element,
      html("div", { class: "newest-anchor" }, this.#timeline.newestButton),
      this.#endBar,
      this.#composer.element,
    ];
  }

  close() {
    this.#lifetime.abort();
  }

  /** @param {string} id */
  showPost(id) {
    return this.#timeline.showPost(id);
  }

  #recordVisiblePosts() {
    return this.#readMarker.recordVisiblePosts(this.#timeline.listVisibleIds());
  }

  /** @type {(feed: Feed, status: Status) => Promise<number>} Returns the number of posts that stay unread. */
  async refresh(feed, status) {
    const role = status.is_revoked ? null : feed.role;
    const [canReport, canWrite] = [role !== null && !feed.peer, role !== null && role !== "reader"];
    const rights = {
      identity: status.identity,
      pinnedIds: feed.pinned_posts,
      canReact: role !== null,
      canReport,
      canWrite,
      canHide: isAdmin(role) && !feed.peer,
    };
    const subtitle = [
      feed.description.split("\n", 1)[0],
      messages.postCount(feed.post_count),
      feed.backlog_count > 0 && messages.backlogCount(feed.backlog_count),
      feed.peer ? messages.conversation : role && messages.levels[role],
    ]
      .filter(Boolean)
      .join(" · ");
    /** @param {string} id */
    const showPost = (id) => this.showPost(id);
    const openProfile = () => openFeedProfile(feed, rights.canHide, showPost);
    const toggleMuting = () => callApi("PATCH", `/feeds/${feed.id}`, { is_muted: !feed.is_muted });
    renderIfChanged(this.#header, [feed.name, subtitle, feed.is_muted], () => [
      html("a", { class: "back", href: "#", "aria-label": messages.feeds }, "‹"),
      html(
        "div",
        { class: "grow" },
        html(
          "h2",
          { class: "truncate" },
          feed.peer ? feed.name : renderButton(feed.name || messages.unnamedFeed, openProfile, "title truncate"),
        ),
        html("p", { class: "muted truncate" }, subtitle),
      ),
      renderButton(feed.is_muted ? messages.unmute : messages.mute, () => runAction(toggleMuting), "quiet"),
      feed.peer
        ? renderBlockButton({ identity: feed.peer, name: feed.name }, "quiet")
        : renderButton(messages.members, () => openMembers({ ...feed, role }, status.identity)),
      rights.canHide && renderButton(messages.invite, () => openInvites(feed)),
    ]);
    this.#composer.setEnabled(rights.canWrite);
    this.#endBar.hidden = !feed.has_ended;
    renderIfChanged(this.#endBar, [feed.has_ended, feed.name], () => (feed.has_ended ? renderEndNotice(feed) : []));
    await refreshPinBar(this.#pinBar, feed, openProfile, showPost);
    await refreshModerationBar(this.#moderationBar, feed.id, rights.canHide && status.level !== "app", status.identity);
    this.#timeline.predecessorId = feed.predecessor;
    await this.#timeline.refresh(rights);

    this.#recordVisiblePosts();
    if (feed.unread_count === 0) await this.#readMarker.reportErasures(this.#timeline.listErasedIds(status.identity));
    return this.#readMarker.refresh(feed.unread_count);
  }
}
