// A feed's description and pinned posts, and the form that changes its name and description.

/** @import { Feed, Post } from "./types.js" */
import { callApi } from "./api.js";
import { openDialog, openForm, renderLiveSection, runAction } from "./dialog.js";
import { html, renderButton, renderField, renderIfChanged } from "./dom.js";
import { messages } from "./i18n.js";
import { renderLinks } from "./links.js";

const QUOTE_LENGTH = 200;

/** @type {(id: string) => Promise<Post>} */
const fetchPost = (id) => callApi("GET", `/posts/${id}`);

/** @param {Post} post */
function quotePost({ author_name, state, text }) {
  const isShown = state === "original" || state === "edited";
  return `${author_name}: ${isShown ? text.slice(0, QUOTE_LENGTH) || messages.attachmentPreview : messages.absentTexts[state]}`;
}

/** @type {(id: string, isPinned: boolean) => Promise<unknown>} */
export const setPinned = (id, isPinned) => callApi(isPinned ? "PUT" : "DELETE", `/posts/${id}/pin`);

/** @type {(bar: HTMLElement, feed: Feed, openAll: () => void, showPost: (id: string) => Promise<void>) => Promise<void>} */
export async function refreshPinBar(bar, { pinned_posts: ids }, openAll, showPost) {
  const quote = ids.length > 0 ? quotePost(await fetchPost(ids[0])) : "";
  bar.hidden = !quote;
  renderIfChanged(bar, [quote, ids], () =>
    quote
      ? [
          html("span", { class: "badge" }, messages.pinned),
          renderButton(quote, () => runAction(() => showPost(ids[0])), "quiet grow truncate pin"),
          ids.length > 1 && renderButton(messages.allPins(ids.length), openAll, "quiet"),
        ]
      : [],
  );
}

/** @type {(feed: Feed, canEdit: boolean, showPost: (id: string) => Promise<void>) => void} */
export function openFeedProfile({ id: feedId, name }, canEdit, showPost) {
  const loadProfile = async () => {
    /** @type {Feed} */
    const { name, description, pinned_posts } = await callApi("GET", `/feeds/${feedId}`);
    const posts = await Promise.all(pinned_posts.map(fetchPost));
    return { name, description, pins: posts.map((post) => ({ id: post.id, quote: quotePost(post) })) };
  };
  /** @param {{id: string, quote: string}} pin */
  const renderPin = ({ id, quote }) =>
    html(
      "div",
      { class: "row entry", "data-key": id },
      renderButton(quote, () => runAction(() => showPost(id).then(() => dialog.close())), "quiet grow truncate pin"),
      canEdit && renderButton(messages.unpin, () => runAction(() => setPinned(id, false))),
    );
  /** @type {(profile: {name: string, description: string}) => void} */
  const openEditForm = (profile) => {
    dialog.close();
    const name = html("input", { required: true, autofocus: true, value: profile.name });
    const description = html("textarea", { rows: 5 }, profile.description);
    const shownDescription = description.value;
    // An unchanged field must not undo what another admin has set meanwhile.
    const saveProfile = () =>
      callApi("PATCH", `/feeds/${feedId}`, {
        name: name.value === profile.name ? undefined : name.value,
        description: description.value === shownDescription ? undefined : description.value,
      });
    openForm(
      messages.editFeed,
      messages.save,
      saveProfile,
      renderField(messages.name, name),
      renderField(messages.description, description),
    );
  };
  const dialog = openDialog(
    name || messages.unnamedFeed,
    renderLiveSection(loadProfile, (profile) => [
      profile.description
        ? html("p", { class: "description", dir: "auto" }, ...renderLinks(profile.description))
        : html("p", { class: "muted" }, messages.noDescription),
      canEdit && renderButton(messages.editFeed, () => openEditForm(profile)),
      profile.pins.length > 0 && html("h3", {}, messages.pinned),
      ...profile.pins.map(renderPin),
    ]),
  );
}
