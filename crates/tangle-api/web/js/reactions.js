// A post's reactions, and the dialog that adds one.

/** @import { Post } from "./types.js" */
import { callApi } from "./api.js";
import { openDialog, renderForm, runAction } from "./dialog.js";
import { html, renderButton, renderField } from "./dom.js";
import { messages } from "./i18n.js";

const COMMON_EMOJI = ["👍", "❤️", "😂", "😮", "😢", "🙏", "🎉", "👌"];

/** @type {(post: Post, emoji: string, isSet: boolean) => Promise<unknown>} */
const setReaction = (post, emoji, isSet) =>
  callApi(isSet ? "PUT" : "DELETE", `/posts/${post.id}/reactions/${encodeURIComponent(emoji)}`);

/** @type {(post: Post, canReact: boolean) => HTMLElement | false} */
export function renderReactions(post, canReact) {
  const buttons = post.reactions.map(({ emoji, count, is_own }) =>
    html(
      "button",
      {
        type: "button",
        disabled: !canReact,
        "aria-pressed": String(is_own),
        onclick: () => runAction(() => setReaction(post, emoji, !is_own)),
      },
      `${emoji} ${count.toLocaleString()}`,
    ),
  );
  return buttons.length > 0 && html("div", { class: "reactions" }, ...buttons);
}

/** @param {Post} post */
export function openReactionPicker(post) {
  /** @param {string} emoji */
  const addReaction = (emoji) => setReaction(post, emoji, true).then(() => dialog.close());
  // The pattern excludes dots, which a URL's path would drop.
  const input = html("input", { required: true, pattern: "[^.]+" });
  const dialog = openDialog(
    messages.react,
    html(
      "div",
      { class: "emoji-picker" },
      ...COMMON_EMOJI.map((emoji) => renderButton(emoji, () => runAction(() => addReaction(emoji)))),
    ),
    renderForm(messages.react, () => addReaction(input.value.trim()), renderField(messages.otherEmoji, input)),
  );
}
