// One post of the timeline.

/** @import { Child } from "./dom.js" */
/** @import { Post } from "./types.js" */
import { callApi } from "./api.js";
import { renderAttachments } from "./attachments.js";
import { confirmAction, runAction } from "./dialog.js";
import { html, renderAvatar, renderButton } from "./dom.js";
import { setPinned } from "./feed-profile.js";
import { formatTime, messages } from "./i18n.js";
import { openInspector } from "./inspector.js";
import { renderLinks } from "./links.js";
import { openReportForm } from "./moderation.js";
import { openReactionPicker, renderReactions } from "./reactions.js";

const QUOTE_LENGTH = 200;

/** @typedef {{identity: string, pinnedIds: string[], canReact: boolean, canReport: boolean, canWrite: boolean, canHide: boolean}} Rights */
/** @typedef {{startReply(post: Post): void, startEdit(post: Post): void, showPost(id: string): Promise<void>}} PostActions */

/** @param {Post} post */
function getPlaceholder(post) {
  return post.state === "original" || post.state === "edited" ? null : messages.absentTexts[post.state];
}

/**
 * @param {Post} post
 * @param {Post | undefined} repliedPost The post that `post` replies to, if it is in the timeline's window.
 * @param {Rights} rights
 * @param {PostActions} actions
 * @returns {Child[]}
 */
export function renderPost(post, repliedPost, rights, actions) {
  const placeholder = getPlaceholder(post);
  const header = html(
    "header",
    { class: "row" },
    html("bdi", { class: "author" }, post.author_name),
    post.app_name && html("bdi", { class: "badge truncate" }, messages.viaApp(post.app_name)),
    html("time", { class: "muted" }, formatTime(post.timestamp)),
    post.state === "edited" && html("span", { class: "muted" }, messages.edited),
    rights.pinnedIds.includes(post.id) && html("span", { class: "badge" }, messages.pinned),
    post.pending_edit && html("span", { class: "badge warning" }, messages.pendingEdit),
    renderDeliveryState(post),
    post.concurrent_with_revocation &&
      html("span", { class: "badge warning", title: messages.lateDescription }, messages.late),
  );
  const text = html(
    "p",
    { class: placeholder ? "text absent" : "text", dir: "auto" },
    ...(placeholder ? [placeholder] : renderLinks(post.text)),
  );
  const quote = post.reply_to && renderQuote(post.reply_to, repliedPost, actions);
  return [
    renderAvatar(post.identity, post.author_name),
    html(
      "div",
      { class: "grow" },
      header,
      quote,
      text,
      renderAttachments(post),
      renderReactions(post, rights.canReact),
    ),
    html("div", { class: "actions" }, ...renderActions(post, rights, actions)),
  ];
}

/** @param {Post} post */
function renderDeliveryState(post) {
  // The receipts of a post without its text say nothing about that text.
  if (post.is_saved === undefined || post.state === "missing") return null;
  if (post.is_saved) return html("span", { class: "delivery saved" }, messages.saved);
  const deviceLabel = post.has_peer_copy ? messages.onAnotherDevice : messages.onDevice;
  return html("span", { class: "delivery" }, post.receipt_count ? messages.onOneRelay : deviceLabel);
}

/** @type {(id: string, post: Post | undefined, actions: PostActions) => HTMLElement} */
function renderQuote(id, post, actions) {
  const label = post
    ? `${post.author_name}: ${getPlaceholder(post) ?? post.text.slice(0, QUOTE_LENGTH)}`
    : messages.earlierPost;
  return renderButton(label, () => runAction(() => actions.showPost(id)), "quiet quote truncate");
}

/** @type {(post: Post, rights: Rights, actions: PostActions) => Child[]} */
function renderActions(post, rights, actions) {
  const path = `/posts/${post.id}`;
  const isOwn = post.identity === rights.identity;
  const [isHidden, isRemoved, isDeleted] = ["hidden", "removed", "deleted"].map((state) => post.state === state);
  const isPinned = rights.pinnedIds.includes(post.id);
  const toggleVisibility = () => callApi("PUT", `${path}/visibility`, { is_hidden: !isHidden && !isRemoved });
  const restorePost = isDeleted ? () => callApi("POST", `${path}/restorations`) : toggleVisibility;
  const confirmRemoval = () =>
    confirmAction(messages.removePost, messages.removePostWarning, () => callApi("POST", `${path}/removals`));
  const deletionWarning =
    post.is_saved === false && !post.receipt_count ? messages.deleteUnsavedWarning : messages.deleteWarning;
  const confirmDeletion = () => confirmAction(messages.delete, deletionWarning, () => callApi("DELETE", path));
  return [
    rights.canWrite && renderButton(messages.reply, () => actions.startReply(post), "quiet"),
    rights.canReact && !getPlaceholder(post) && renderButton(messages.react, () => openReactionPicker(post), "quiet"),
    rights.canWrite &&
      isOwn &&
      !getPlaceholder(post) &&
      renderButton(messages.edit, () => actions.startEdit(post), "quiet"),
    isOwn && !isDeleted && renderButton(messages.delete, confirmDeletion, "quiet"),
    rights.canHide &&
      !isDeleted &&
      !isRemoved &&
      (!isOwn || isHidden) &&
      renderButton(isHidden ? messages.unhide : messages.hide, () => runAction(toggleVisibility), "quiet"),
    rights.canHide && !isOwn && !isDeleted && !isRemoved && renderButton(messages.removePost, confirmRemoval, "quiet"),
    (isDeleted ? isOwn : isRemoved && rights.canHide) &&
      renderButton(messages.restorePost, () => runAction(restorePost), "quiet"),
    rights.canHide &&
      !getPlaceholder(post) &&
      renderButton(
        isPinned ? messages.unpin : messages.pin,
        () => runAction(() => setPinned(post.id, !isPinned)),
        "quiet",
      ),
    rights.canReport &&
      !rights.canHide &&
      !isOwn &&
      !getPlaceholder(post) &&
      renderButton(messages.report, () => openReportForm(post), "quiet"),
    renderButton(messages.inspect, () => runAction(() => openInspector(post.id)), "quiet"),
  ];
}
