// The form that queues a post, a reply or an edit.

/** @import { Draft, Mode, PendingPost } from "./drafts.js" */
/** @import { StoredFile } from "./file-store.js" */
/** @import { Feed, Post } from "./types.js" */
import { html, renderButton, renderIfChanged } from "./dom.js";
import { isStorageFailing } from "./draft-storage.js";
import {
  addPendingPost,
  discardEdit,
  draftEvents,
  getDraft,
  getDraftFeedId,
  listPendingPosts,
  removePendingPost,
  updateDraft,
  updatePendingPost,
} from "./drafts.js";
import { deleteFiles, storeFile } from "./file-store.js";
import { messages } from "./i18n.js";
import { discardPendingPost, isStorageLoaded, sendPendingPosts, transientErrors } from "./outbox.js";
import { renderCopyButton } from "./ticket.js";

/** @param {PendingPost} post */
const summarizePost = ({ text, files }) => [text, ...files.map(({ name }) => name)].filter(Boolean).join(" · ");

/** @param {PendingPost} post Its feed is not followed, so no composer shows it. */
export function renderUnsentPostBanner(post) {
  return html(
    "div",
    { class: "banner row wrap", "data-key": post.key },
    html("span", { class: "grow" }, messages.feedNotFollowed),
    html("bdi", { class: "grow truncate" }, summarizePost(post)),
    renderCopyButton(post.text),
    renderButton(messages.discard, () => discardPendingPost(post)),
  );
}

export class Composer {
  #feedId;
  /** The feed IDs of the queued posts that it shows. */
  #queueFeedIds;
  #identity;
  /** The stored text that `#input` last showed. */
  #storedText = "";
  /** @type {string | undefined} The ID of the draft that `#input` shows. Another tab may have sent that draft. */
  #shownDraftId;

  #modeLine = html("div", { class: "row muted", hidden: true });
  #pendingList = html("div", { class: "stack" });
  #fileList = html("div", { class: "attachments", hidden: true });
  #errorText = html("p", { class: "error", role: "alert" });
  #input = html("textarea", {
    class: "grow",
    rows: 1,
    dir: "auto",
    // Otherwise the browser writes the text to its files for session restore.
    autocomplete: "off",
    "aria-label": messages.writePost,
    oninput: () => this.#recordInput(),
    onkeydown: (event) => this.#handleKey(event),
  });
  #fileInput = html("input", { type: "file", multiple: true, hidden: true, onchange: () => this.#addFiles() });
  #attachButton = renderButton(messages.attach, () => this.#fileInput.click());
  #button = renderButton(messages.send, () => this.#queuePost(), "primary");
  element = html(
    "div",
    { class: "composer" },
    this.#pendingList,
    this.#fileInput,
    this.#fileList,
    this.#errorText,
    this.#modeLine,
    html("div", { class: "row input" }, this.#input, this.#attachButton, this.#button),
  );

  /**
   * @param {Feed} feed
   * @param {string} identity
   * @param {() => void} onPublished
   * @param {AbortSignal} signal Ends the updates.
   */
  constructor(feed, identity, onPublished, signal) {
    this.#feedId = getDraftFeedId(feed);
    this.#queueFeedIds = [feed.id, this.#feedId];
    this.#identity = identity;
    /** @param {any} event */
    const handlePublished = ({ detail: post }) =>
      this.#queueFeedIds.includes(post.feedId) && !post.editedId && onPublished();
    draftEvents.addEventListener("published", handlePublished, { signal });
    draftEvents.addEventListener("change", () => this.#showDraft(), { signal });
    this.#showDraft();
  }

  /** @param {boolean} canWrite */
  setEnabled(canWrite) {
    this.#input.disabled = this.#attachButton.disabled = this.#button.disabled = !canWrite || !isStorageLoaded;
    const placeholder = isStorageLoaded ? messages.writePost : messages.draftsNotLoaded;
    this.#input.placeholder = canWrite ? placeholder : messages.cannotWrite;
  }

  /** @param {Post} post */
  startReply(post) {
    this.#setMode({ replyTo: post.id, repliedName: post.author_name });
  }

  /** @param {Post} post */
  startEdit(post) {
    this.#setMode({ editedId: post.id }, post.text);
  }

  /** @param {Mode} mode An unsent rewrite takes precedence over `postText`. */
  #setMode(mode, postText = "") {
    this.#update((draft) =>
      Object.assign(draft, { mode, editedText: draft.changedEdits[mode.editedId ?? ""] ?? postText }),
    );
    this.#input.focus();
  }

  #cancelMode() {
    this.#update((draft) => (draft.mode.editedId ? discardEdit(draft, draft.mode.editedId) : (draft.mode = {})));
    this.#input.focus();
  }

  /** @param {(draft: Draft) => unknown} change Returns whether it was applied. */
  #update(change) {
    if (!isStorageLoaded) return false;
    updateDraft(this.#feedId, change);
    return true;
  }

  #showDraft() {
    const { draftId, mode, text, editedText, changedEdits, files, keepsOriginals } = getDraft(this.#feedId);
    const value = mode.editedId ? editedText : text;
    // An assignment would end an input method's composition.
    if (this.#storedText !== value && this.#input.value !== value) this.#input.value = value;
    this.#storedText = value;
    this.#shownDraftId = draftId;
    this.#errorText.textContent = isStorageFailing ? messages.draftNotStored : "";
    const label = mode.editedId ? messages.editing : mode.replyTo && messages.replyingTo(mode.repliedName ?? "");
    this.#modeLine.hidden = !label;
    this.#attachButton.hidden = Boolean(mode.editedId);
    renderIfChanged(this.#modeLine, label, () => [
      html("span", { class: "grow truncate" }, label),
      renderButton(messages.cancel, () => this.#cancelMode(), "quiet"),
    ]);
    this.#fileList.hidden = !files.length || Boolean(mode.editedId);
    renderIfChanged(this.#fileList, files, () => this.#renderFiles(files));
    this.#fileList.querySelectorAll("input").forEach((checkbox) => (checkbox.checked = keepsOriginals));
    const posts = listPendingPosts().filter(
      (post) => this.#queueFeedIds.includes(post.feedId) && post.identity === this.#identity,
    );
    const otherEdits = Object.entries(changedEdits).filter(([postId]) => postId !== mode.editedId);
    renderIfChanged(this.#pendingList, [posts, otherEdits, [...transientErrors]], () => [
      ...posts.flatMap((post) => this.#renderPendingPost(post)),
      ...otherEdits.map(([postId, text]) => this.#renderUnsentEdit(postId, text)),
    ]);
  }

  /** @param {StoredFile[]} files */
  #renderFiles(files) {
    const buttons = files.map((file) => {
      const onclick = () => {
        this.#update((draft) => {
          draft.files = draft.files.filter(({ id }) => id !== file.id);
          draft.keepsOriginals &&= draft.files.length > 0;
        });
        deleteFiles([file]);
      };
      return html("button", { type: "button", "aria-label": messages.detach(file.name), onclick }, `${file.name} ✕`);
    });
    /** @type {HTMLInputElement} */
    const checkbox = html("input", {
      type: "checkbox",
      onchange: () => this.#update((draft) => (draft.keepsOriginals = checkbox.checked)),
    });
    return [...buttons, html("label", { class: "row muted" }, checkbox, messages.keepOriginals)];
  }

  /** @param {PendingPost} post Only a refused post returns to the input, since any other may have been published. */
  #renderPendingPost(post) {
    const { replyTo, repliedName, editedId, text, files, refusal } = post;
    const returnToInput = () => {
      const isStored = this.#update((draft) => {
        if (editedId) draft.changedEdits[editedId] = text;
        else draft.text = [text, draft.text].filter(Boolean).join("\n");
        draft.files.unshift(...files);
      });
      if (!isStored) return;
      removePendingPost(post);
      this.#setMode({ replyTo, repliedName, editedId });
    };
    const sendAgain = () => {
      updatePendingPost(post, { refusal: undefined });
      sendPendingPosts(this.#identity);
    };
    const error = refusal ?? transientErrors.get(post.key);
    // The device cannot take back a post that it has signed, even one that it has only in memory.
    const isUncertain = !refusal || post.mayBePublished;
    const row = html(
      "div",
      { class: "row muted pending", "data-key": post.key },
      html("bdi", { class: "grow truncate" }, summarizePost(post)),
      refusal ? renderButton(messages.sendAgain, sendAgain, "quiet") : messages.sending,
      refusal && renderButton(messages.edit, returnToInput, "quiet"),
      error &&
        renderButton(isUncertain ? messages.stopSending : messages.discard, () => discardPendingPost(post), "quiet"),
    );
    return [
      row,
      error && html("p", { class: "error", role: "alert" }, error),
      error && isUncertain && html("p", { class: "muted" }, messages.mayBePublished),
    ];
  }

  /** @type {(postId: string, text: string) => HTMLElement} */
  #renderUnsentEdit(postId, text) {
    return html(
      "div",
      { class: "row muted", "data-key": postId },
      html("span", { class: "grow truncate" }, messages.unsentEdit(text)),
      renderButton(messages.edit, () => this.#setMode({ editedId: postId }), "quiet"),
      renderButton(messages.discard, () => this.#update((draft) => discardEdit(draft, postId)), "quiet"),
    );
  }

  #recordInput() {
    const text = this.#input.value;
    this.#update((draft) => {
      if (draft.mode.editedId) draft.editedText = draft.changedEdits[draft.mode.editedId] = text;
      else Object.assign(draft, { text, draftId: this.#shownDraftId });
    });
  }

  #addFiles() {
    const files = [...(this.#fileInput.files ?? [])].map(storeFile);
    this.#update((draft) => draft.files.push(...files));
    this.#fileInput.value = "";
  }

  /** @param {KeyboardEvent} event */
  #handleKey(event) {
    // An input method uses Enter and Escape while it composes characters. Safari marks that only by the key code.
    if (event.isComposing || event.keyCode === 229) return;
    if (event.key === "Escape") this.#cancelMode();
    if (event.key === "Enter" && !event.shiftKey) {
      event.preventDefault();
      this.#queuePost();
    }
  }

  #queuePost() {
    const [text, feedId, identity] = [this.#input.value, this.#feedId, this.#identity];
    this.#update((draft) => {
      const { mode, keepsOriginals } = draft;
      const files = mode.editedId ? [] : draft.files;
      if (!text.trim() && !files.length) return;
      const draftId = mode.editedId ? undefined : this.#shownDraftId;
      addPendingPost({ ...mode, draftId, text, files, keepsOriginals, feedId, identity });
      this.#storedText = text;
      if (mode.editedId) discardEdit(draft, mode.editedId);
      else Object.assign(draft, { text: "", mode: {}, files: [], keepsOriginals: false });
    });
    this.#input.focus();
    sendPendingPosts(identity);
  }
}
