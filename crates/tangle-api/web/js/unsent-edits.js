// Applies deletions, removals and restores of posts to the edits that are typed or queued for them.

/** @import { Draft } from "./drafts.js" */
import { callApi } from "./api.js";
import { discardEdit, getDraft, listDraftFeedIds, listPendingPosts, removePendingPost, updateDraft } from "./drafts.js";

/** @type {(postId: string) => Promise<string | undefined>} */
const fetchState = async (postId) => (await callApi("GET", `/posts/${postId}`).catch(() => null))?.state;

/** @type {(draft: Draft, postId: string, text: string | undefined) => void} */
function retainEdit(draft, postId, text) {
  if (text !== undefined) draft.retainedEdits[postId] = { text, deletionTime: Date.now() };
}

/** @type {(postId: string, deletionTime: number) => Promise<boolean>} Another device's deletion may be a thief's. */
async function isRetentionOver(postId, deletionTime) {
  if (Date.now() - deletionTime >= (await callApi("GET", "/storage")).retention_s * 1000) return true;
  // This call fails once the device has deleted the post's feed.
  return (await callApi("GET", `/posts/${postId}/explanation`)).is_deleted_by_this_device;
}

/** @param {string} feedId Offers the edits of restored posts again, and drops the expired ones. */
async function refreshRetainedEdits(feedId) {
  for (const [postId, { text, deletionTime }] of Object.entries(getDraft(feedId).retainedEdits)) {
    const isRestored = ((await fetchState(postId)) ?? "deleted") !== "deleted";
    if (!isRestored && !(await isRetentionOver(postId, deletionTime).catch(console.warn))) continue;
    updateDraft(feedId, (draft) => {
      if (isRestored && postId in draft.retainedEdits) draft.changedEdits[postId] ??= text;
      delete draft.retainedEdits[postId];
    });
  }
}

/** @param {string[]} draftFeedIds The followed feeds that have a draft. */
export async function refreshUnsentEdits(draftFeedIds) {
  // Queued edits come first, so that the newest text of each post is retained.
  for (const post of listPendingPosts()) {
    const { feedId, editedId, text } = post;
    if (!editedId || (await fetchState(editedId)) !== "deleted") continue;
    updateDraft(feedId, (draft) => retainEdit(draft, editedId, text));
    removePendingPost(post);
  }
  for (const feedId of draftFeedIds) {
    const { mode, changedEdits } = getDraft(feedId);
    for (const postId of new Set([mode.editedId ?? [], Object.keys(changedEdits)].flat())) {
      const state = await fetchState(postId);
      // An admin's removal does not take what the author has typed.
      if (state === "deleted" || (state === "removed" && !(postId in getDraft(feedId).changedEdits)))
        updateDraft(feedId, (draft) => {
          retainEdit(draft, postId, draft.changedEdits[postId]);
          discardEdit(draft, postId);
        });
    }
  }
  for (const feedId of listDraftFeedIds()) await refreshRetainedEdits(feedId);
}
