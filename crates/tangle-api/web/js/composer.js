// The form that publishes a post, a reply or an edit.

/** @import { Mode, PendingPost } from "./drafts.js" */
/** @import { Post } from "./types.js" */
import { callApi } from "./api.js";
import { FilePicker, UnreadablePhotoError } from "./attachments.js";
import { describeError } from "./dialog.js";
import { html, renderButton, setChildren } from "./dom.js";
import { getDraft, saveDraft } from "./drafts.js";
import { messages } from "./i18n.js";

export class Composer {
  #draft;
  #isSending = false;
  #feedId;
  #onPublished;

  #modeLine = html("div", { class: "row muted", hidden: true });
  #pendingList = html("div", { class: "stack" });
  #errorText = html("p", { class: "error", role: "alert" });
  #input = html("textarea", {
    class: "grow",
    rows: 1,
    dir: "auto",
    "aria-label": messages.writePost,
    oninput: () => this.#recordInput(),
    onkeydown: (event) => this.#handleKey(event),
  });
  /** The key stays until the post changes, so that sending again after a lost response makes no second post. */
  #upload = { text: "", key: "" };
  #picker = new FilePicker(() => (this.#upload.key = generateKey()));
  #button = renderButton(messages.send, () => this.#queuePost(), "primary");
  element = html(
    "div",
    { class: "composer" },
    this.#pendingList,
    this.#picker.element,
    this.#errorText,
    this.#modeLine,
    html("div", { class: "row input" }, this.#input, this.#picker.button, this.#button),
  );

  /**
   * @param {string} feedId
   * @param {() => void} onPublished
   */
  constructor(feedId, onPublished) {
    this.#feedId = feedId;
    this.#onPublished = onPublished;
    this.#draft = getDraft(feedId);
    void this.#sendPendingPosts();
  }

  /** @param {boolean} canWrite */
  setEnabled(canWrite) {
    this.#input.disabled = this.#picker.button.disabled = this.#button.disabled = !canWrite;
    this.#input.placeholder = canWrite ? messages.writePost : messages.cannotWrite;
  }

  /** @param {Post} post */
  startReply(post) {
    this.#setMode({ replyTo: post.id, repliedName: post.author_name });
  }

  /** @param {Post} post */
  startEdit(post) {
    this.#setMode({ editedId: post.id }, post.text);
  }

  /** @param {Mode} mode */
  #setMode(mode, editedText = "") {
    Object.assign(this.#draft, { mode, editedText });
    this.#showDraft();
    this.#input.focus();
  }

  #showDraft() {
    const { mode, text, editedText, pendingPosts } = this.#draft;
    saveDraft(this.#feedId);
    const value = mode.editedId ? editedText : text;
    // An assignment would end an input method's composition.
    if (this.#input.value !== value) this.#input.value = value;
    const label = mode.editedId ? messages.editing : mode.replyTo && messages.replyingTo(mode.repliedName ?? "");
    this.#modeLine.hidden = !label;
    this.#picker.button.hidden = Boolean(mode.editedId);
    setChildren(this.#modeLine, [
      html("span", { class: "grow truncate" }, label),
      renderButton(messages.cancel, () => this.#setMode({}), "quiet"),
    ]);
    setChildren(
      this.#pendingList,
      pendingPosts.map((post) => this.#renderPendingPost(post)),
    );
  }

  /** @param {PendingPost} post */
  #renderPendingPost(post) {
    const returnToInput = () => {
      const { replyTo, repliedName, editedId, text } = post;
      this.#removePendingPost(post);
      if (!editedId) this.#draft.text = [text, this.#draft.text].filter(Boolean).join("\n");
      this.#setMode({ replyTo, repliedName, editedId }, editedId && text);
    };
    return html(
      "div",
      { class: "row muted pending" },
      html("bdi", { class: "grow truncate" }, post.text),
      this.#isSending ? messages.sending : renderButton(messages.sendAgain, () => this.#sendPendingPosts(), "quiet"),
      !this.#isSending && renderButton(messages.edit, returnToInput, "quiet"),
    );
  }

  #recordInput() {
    this.#draft[this.#draft.mode.editedId ? "editedText" : "text"] = this.#input.value;
    saveDraft(this.#feedId);
  }

  /** @param {KeyboardEvent} event */
  #handleKey(event) {
    // An input method uses Enter and Escape while it composes characters. Safari marks that only by the key code.
    if (event.isComposing || event.keyCode === 229) return;
    if (event.key === "Escape") this.#setMode({});
    if (event.key === "Enter" && !event.shiftKey) {
      event.preventDefault();
      this.#queuePost();
    }
  }

  #queuePost() {
    const [text, { mode }] = [this.#input.value, this.#draft];
    if (!mode.editedId && this.#picker.files.length) return void this.#sendFiles();
    if (!text.trim()) return;
    this.#draft.pendingPosts.push({ ...mode, text, key: generateKey() });
    if (!mode.editedId) this.#draft.text = "";
    this.#setMode({});
    void this.#sendPendingPosts();
  }

  /** Files cannot wait in a stored draft, so this post stays in the form until the device has it. */
  async #sendFiles() {
    const { text, mode } = this.#draft;
    if (text !== this.#upload.text) this.#upload = { text, key: generateKey() };
    [this.element.inert, this.#button.textContent] = [true, messages.sending];
    try {
      const form = await this.#picker.buildForm(text, mode.replyTo);
      await callApi("POST", `/feeds/${this.#feedId}/posts/upload`, form, { "Idempotency-Key": this.#upload.key });
      this.#picker.setFiles([]);
      Object.assign(this.#draft, { text: "", mode: {} });
      this.#errorText.textContent = "";
      this.#onPublished();
    } catch (error) {
      this.#errorText.textContent = error instanceof UnreadablePhotoError ? error.message : describeError(error);
    }
    [this.element.inert, this.#button.textContent] = [false, messages.send];
    this.#setMode(this.#draft.mode);
  }

  /** Sends them in order, up to the first failure. */
  async #sendPendingPosts() {
    if (this.#isSending) return;
    this.#isSending = true;
    try {
      for (let post; (post = this.#draft.pendingPosts[0]);) {
        const { text, editedId, replyTo, key } = post;
        this.#showDraft();
        if (editedId) await callApi("PATCH", `/posts/${editedId}`, { text });
        else
          await callApi(
            "POST",
            `/feeds/${this.#feedId}/posts`,
            { text, reply_to: replyTo },
            { "Idempotency-Key": key },
          );
        this.#removePendingPost(post);
        if (!editedId) this.#onPublished();
      }
    } catch (error) {
      this.#errorText.textContent = describeError(error);
    }
    this.#isSending = false;
    this.#showDraft();
  }

  /** @param {PendingPost} post */
  #removePendingPost(post) {
    this.#draft.pendingPosts = this.#draft.pendingPosts.filter((other) => other !== post);
    this.#errorText.textContent = "";
  }
}

function generateKey() {
  return crypto.getRandomValues(new Uint32Array(4)).join("-");
}
