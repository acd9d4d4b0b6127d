// Unsent text, which outlasts a reload.

/** @typedef {{replyTo?: string, repliedName?: string, editedId?: string}} Mode */
/** @typedef {Mode & {text: string, key: string}} PendingPost `key` makes a repeated request harmless. */
/** @typedef {{text: string, editedText: string, mode: Mode, pendingPosts: PendingPost[]}} Draft */

/** @type {Map<string, Draft>} */
const drafts = new Map();
const createDraft = () => ({ text: "", editedText: "", mode: {}, pendingPosts: [] });
/** @param {string} feedId */
const getStorageKey = (feedId) => `tangle.draft.${feedId}`;

/** @type {(feedId: string) => Draft} */
export function getDraft(feedId) {
  const draft =
    drafts.get(feedId) ?? JSON.parse(localStorage.getItem(getStorageKey(feedId)) ?? "null") ?? createDraft();
  drafts.set(feedId, draft);
  return draft;
}

/** @param {string} feedId */
export function saveDraft(feedId) {
  const json = JSON.stringify(getDraft(feedId));
  if (json === JSON.stringify(createDraft())) localStorage.removeItem(getStorageKey(feedId));
  else localStorage.setItem(getStorageKey(feedId), json);
}
