// The form that publishes a post, a reply or an edit.

/** @import { Post } from "./types.js" */
import { callApi } from "./api.js";
import { describeError } from "./dialog.js";
import { html, renderButton, setChildren } from "./dom.js";
import { messages } from "./i18n.js";

/** @type {Map<string, string>} The unsent text of each feed. */
const drafts = new Map();

export class Composer {
  /** @type {{replyTo?: string, editedId?: string}} */
  #mode = {};
  /** Stays the same until the text changes, so that sending again after a lost response makes no second post. */
  #idempotencyKey = generateKey();
  #isSending = false;
  #feedId;
  #onPublished;

  #modeLine = html("div", { class: "row muted", hidden: true });
  #errorText = html("p", { class: "error", role: "alert" });
  #input = html("textarea", {
    class: "grow",
    rows: 1,
    dir: "auto",
    "aria-label": messages.writePost,
    oninput: () => this.#recordInput(),
    onkeydown: (event) => this.#handleKey(event),
  });
  #button = renderButton(messages.send, () => this.#send(), "primary");
  element = html(
    "div",
    { class: "composer" },
    this.#modeLine,
    this.#errorText,
    html("div", { class: "row input" }, this.#input, this.#button),
  );

  /**
   * @param {string} feedId
   * @param {() => void} onPublished
   */
  constructor(feedId, onPublished) {
    this.#feedId = feedId;
    this.#onPublished = onPublished;
    this.#input.value = drafts.get(feedId) ?? "";
  }

  /** @param {boolean} canWrite */
  setEnabled(canWrite) {
    this.#input.disabled = this.#button.disabled = !canWrite;
    this.#input.placeholder = canWrite ? messages.writePost : messages.cannotWrite;
  }

  /** @param {Post} post */
  startReply(post) {
    this.#setMode({ replyTo: post.id }, messages.replyingTo(post.author_name));
  }

  /** @param {Post} post */
  startEdit(post) {
    this.#setMode({ editedId: post.id }, messages.editing);
    this.#input.value = post.text;
  }

  /** @type {(mode: {replyTo?: string, editedId?: string}, label?: string) => void} */
  #setMode(mode, label) {
    this.#mode = mode;
    this.#idempotencyKey = generateKey();
    this.#input.value = drafts.get(this.#feedId) ?? "";
    this.#modeLine.hidden = !label;
    setChildren(this.#modeLine, [
      html("span", { class: "grow truncate" }, label),
      renderButton(messages.cancel, () => this.#setMode({}), "quiet"),
    ]);
    this.#input.focus();
  }

  #recordInput() {
    this.#idempotencyKey = generateKey();
    if (!this.#mode.editedId) drafts.set(this.#feedId, this.#input.value);
  }

  /** @param {KeyboardEvent} event */
  #handleKey(event) {
    // An input method uses Enter and Escape while it composes characters. Safari marks that only by the key code.
    if (event.isComposing || event.keyCode === 229) return;
    if (event.key === "Escape") this.#setMode({});
    if (event.key === "Enter" && !event.shiftKey) {
      event.preventDefault();
      void this.#send();
    }
  }

  async #send() {
    const text = this.#input.value;
    const { editedId, replyTo } = this.#mode;
    if (this.#isSending || !text.trim()) return;
    this.#isSending = true;
    try {
      if (editedId) {
        await callApi("PATCH", `/posts/${editedId}`, { text });
      } else {
        await callApi(
          "POST",
          `/feeds/${this.#feedId}/posts`,
          { text, reply_to: replyTo },
          { "Idempotency-Key": this.#idempotencyKey },
        );
        // Text that was typed during the request stays.
        const currentText = this.#input.value;
        drafts.set(this.#feedId, currentText.startsWith(text) ? currentText.slice(text.length) : currentText);
        this.#onPublished();
      }
      this.#errorText.textContent = "";
      this.#setMode({});
    } catch (error) {
      this.#errorText.textContent = describeError(error);
    }
    this.#isSending = false;
  }
}

function generateKey() {
  return crypto.getRandomValues(new Uint32Array(4)).join("-");
}
