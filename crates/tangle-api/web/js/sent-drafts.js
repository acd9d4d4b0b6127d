// A busy tab handles input before it learns that another has sent the shared draft, so its draft or post repeats the
// sent content. Both have the draft's ID, by which the repeated content is found.

/** @import { PendingPost } from "./drafts.js" */
import { PENDING_PREFIX, storageEvents } from "./draft-storage.js";

/** @type {Map<string, PendingPost>} The first post of each draft, by the draft's ID. It may have left the queue. */
const firstPosts = new Map();

/** @param {PendingPost | null} post Its `key` starts with the time at which it was queued. */
export function recordSentDraft(post) {
  if (!post?.draftId) return;
  const firstPost = firstPosts.get(post.draftId);
  if (!firstPost || post.key < firstPost.key) firstPosts.set(post.draftId, post);
}

storageEvents.addEventListener("record", (/** @type {any} */ { detail: { key, record } }) => {
  if (key.startsWith(PENDING_PREFIX)) recordSentDraft(record);
});

/**
 * Removes from a draft or post what an earlier post of the same draft has. Returns whether there is such a post.
 * @param {Pick<PendingPost, "draftId" | "text" | "files"> & {key?: string}} content
 */
export function removeSentContent(content) {
  const firstPost = firstPosts.get(content.draftId ?? "");
  if (!firstPost || firstPost.key === content.key) return false;
  if (content.text.startsWith(firstPost.text)) content.text = content.text.slice(firstPost.text.length);
  else if (content.text.endsWith(firstPost.text)) content.text = content.text.slice(0, -firstPost.text.length);
  content.files = content.files.filter(({ id }) => !firstPost.files.some((file) => file.id === id));
  // The remainder is a new draft, to which all tabs give the same ID.
  content.draftId += "+";
  removeSentContent(content);
  return true;
}
