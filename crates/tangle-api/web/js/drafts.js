// Each feed's draft and the queued posts. All tabs share them. Each queued post has a key of its own, and so has the
// content of each draft ID, so a tab that sends an outdated draft cannot remove a newer one.

/** @import { StoredFile } from "./file-store.js" */
import {
  DRAFT_PREFIX,
  PENDING_PREFIX,
  deleteAllRecords,
  listKeys,
  readRecord,
  storageEvents,
  waitForOtherTabs,
  writeRecord,
} from "./draft-storage.js";
import { deleteAllFiles, generateId } from "./file-store.js";
import { recordSentDraft, removeSentContent } from "./sent-drafts.js";

/** @typedef {{replyTo?: string, repliedName?: string, editedId?: string}} Mode */
/**
 * @typedef {object} Draft
 * @property {string} [draftId] Identifies `text` and `files` from the first input until they are sent or cleared.
 * @property {string} text
 * @property {string} editedText The text of the edit in `mode`.
 * @property {Record<string, string>} changedEdits The unsent rewrites by post ID, also outside `mode`.
 * @property {Record<string, {text: string, deletionTime: number}>} retainedEdits Those of deleted posts, which are not shown.
 * @property {Mode} mode
 * @property {StoredFile[]} files
 * @property {boolean} keepsOriginals
 */
/**
 * @typedef {object} QueueFields
 * @property {string} key The idempotency key.
 * @property {string} feedId
 * @property {string} identity The author. Another person's daemon may later have this origin.
 * @property {number} order
 * @property {string} [refusal] Why it was refused. It is sent again only on request.
 * @property {boolean} [mayBePublished] Whether a request has ended without a verdict, or has not ended.
 */
/** @typedef {Pick<Draft, "draftId" | "text" | "files" | "keepsOriginals">} Content */
/** @typedef {Mode & Content & QueueFields} PendingPost */

/** Dispatches `change` after any tab has changed a draft or a queued post. */
export const draftEvents = new EventTarget();
export const announceChange = () => draftEvents.dispatchEvent(new Event("change"));
storageEvents.addEventListener("change", announceChange);

/** @type {() => Draft} */
const createDraft = () => ({
  text: "",
  editedText: "",
  changedEdits: {},
  retainedEdits: {},
  mode: {},
  files: [],
  keepsOriginals: false,
});

export const listDraftFeedIds = () => [
  ...new Set(listKeys(DRAFT_PREFIX).map((key) => key.slice(DRAFT_PREFIX.length).split("/")[0])),
];

/** @param {string} feedId */
const listContentKeys = (feedId) => listKeys(`${DRAFT_PREFIX}${feedId}/`);

/** @type {(feedId: string) => Content[]} Oldest first. An earlier release kept the content in the feed's record. */
function readContents(feedId) {
  const records = [DRAFT_PREFIX + feedId, ...listContentKeys(feedId).sort()].map(readRecord);
  return records.map((record) => ({ ...createDraft(), ...record }));
}

/** @type {(feedId: string) => Draft} What two tabs have typed at once, under different IDs, is joined. */
export function getDraft(feedId) {
  /** @type {Map<string | undefined, Content>} */
  const contentsById = new Map();
  for (const content of readContents(feedId)) {
    removeSentContent(content);
    const isLonger = content.text.length >= (contentsById.get(content.draftId)?.text.length ?? 0);
    if (isLonger && (content.text || content.files.length)) contentsById.set(content.draftId, content);
  }
  const contents = [...contentsById.values()];
  return {
    ...createDraft(),
    ...readRecord(DRAFT_PREFIX + feedId),
    draftId: contents[0]?.draftId,
    text: contents.flatMap(({ text }) => text || []).join("\n"),
    files: contents.flatMap(({ files }) => files),
    keepsOriginals: contents.length > 0 && contents.every(({ keepsOriginals }) => keepsOriginals),
  };
}

/** @param {string} feedId Removes from the stored draft what another tab has sent, which `getDraft` only omits. */
export async function deduplicateDraft(feedId) {
  await waitForOtherTabs();
  if (readContents(feedId).some(removeSentContent)) updateDraft(feedId, () => {});
}

/** @type {(feedId: string, change: (draft: Draft) => unknown) => void} */
export function updateDraft(feedId, change) {
  const draft = getDraft(feedId);
  change(draft);
  const { draftId = generateId(), text, files, keepsOriginals, ...state } = draft;
  const contentKey = text || files.length ? `${DRAFT_PREFIX}${feedId}/${draftId}` : undefined;
  if (contentKey) writeRecord(contentKey, { draftId, text, files, keepsOriginals });
  for (const key of listContentKeys(feedId)) if (key !== contentKey) writeRecord(key, null);
  const isEmpty = JSON.stringify({ ...createDraft(), ...state }) === JSON.stringify(createDraft());
  writeRecord(DRAFT_PREFIX + feedId, isEmpty ? null : state);
  announceChange();
}

/** @type {(draft: Draft, postId: string) => void} */
export function discardEdit(draft, postId) {
  delete draft.changedEdits[postId];
  if (draft.mode.editedId === postId) Object.assign(draft, { mode: {}, editedText: "" });
}

/** @returns {PendingPost[]} Oldest first. */
export function listPendingPosts() {
  return listKeys(PENDING_PREFIX)
    .flatMap((key) => readRecord(key) ?? [])
    .sort((left, right) => left.order - right.order);
}

/** @param {Omit<PendingPost, "key" | "order"> & {key?: string}} post */
export function addPendingPost({ key = generateId(), ...post }) {
  const order = (listPendingPosts().at(-1)?.order ?? 0) + 1;
  writeRecord(PENDING_PREFIX + key, { mayBePublished: false, ...post, key, order });
  recordSentDraft({ ...post, key, order });
}

/** @param {string} feedId Removes from its queued posts what earlier ones have. The caller holds the feed's outbox lock. */
export function deduplicatePendingPosts(feedId) {
  const posts = listPendingPosts().filter((post) => post.feedId === feedId);
  posts.forEach((post) => recordSentDraft({ ...post }));
  for (const post of posts) {
    if (post.mayBePublished || !removeSentContent(post)) continue;
    const remainder = post.text.trim() || post.files.length ? post : null;
    writeRecord(PENDING_PREFIX + post.key, remainder);
    recordSentDraft(remainder);
    announceChange();
  }
}

/** @type {(post: PendingPost) => PendingPost | null} Returns the present record, which another tab may have changed. */
export function reloadPendingPost({ key }) {
  return readRecord(PENDING_PREFIX + key);
}

/** @type {(post: PendingPost, fields: Pick<PendingPost, "refusal" | "mayBePublished">) => void} */
export function updatePendingPost(post, fields) {
  const record = reloadPendingPost(post);
  if (record) writeRecord(PENDING_PREFIX + post.key, { ...record, ...fields });
  announceChange();
}

/** @param {PendingPost} post Its files stay. */
export function removePendingPost(post) {
  writeRecord(PENDING_PREFIX + post.key, null);
  announceChange();
}

/** @type {(feedId: string, identity: string) => void} Release 7edd28b kept the queued posts inside the draft. */
export function migrateDraft(feedId, identity) {
  const { pendingPosts, mode, editedText } = readRecord(DRAFT_PREFIX + feedId) ?? {};
  if (!pendingPosts) return;
  for (const post of pendingPosts) addPendingPost({ ...post, feedId, identity, files: [], keepsOriginals: false });
  updateDraft(feedId, (draft) => {
    Reflect.deleteProperty(draft, "pendingPosts");
    if (mode.editedId) draft.changedEdits[mode.editedId] = editedText;
  });
}

/**
 * Returns the ID under which the draft and the queued posts of `feed` are kept. A conversion does not change it.
 * @param {{id: string, predecessor: string | null}} feed
 */
export const getDraftFeedId = ({ id, predecessor }) => predecessor ?? id;

/** @type {(sourceId: string, targetId: string) => void} Joins two drafts of one feed. Several tabs may do so at once. */
export function moveDraft(sourceId, targetId) {
  const [source, target] = [sourceId, targetId].map(getDraft);
  const { draftId = generateId(), text, files, keepsOriginals } = source;
  if (text || files.length)
    writeRecord(`${DRAFT_PREFIX}${targetId}/${draftId}`, { draftId, text, files, keepsOriginals });
  updateDraft(targetId, (draft) => {
    Object.assign(draft.changedEdits, source.changedEdits);
    Object.assign(draft.retainedEdits, source.retainedEdits);
    if (!target.mode.replyTo && !target.mode.editedId)
      Object.assign(draft, { mode: source.mode, editedText: source.editedText });
  });
  updateDraft(sourceId, (draft) => Object.assign(draft, createDraft()));
}

/** Deletes all drafts and queued posts, with their files. */
export async function deleteAllDrafts() {
  await Promise.all([deleteAllRecords(), deleteAllFiles()]);
  announceChange();
}
