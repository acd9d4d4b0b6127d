// Sends the queued posts of all tabs, in order within each feed.

/** @import { PendingPost } from "./drafts.js" */
import { ApiError, callApi } from "./api.js";
import { describeError } from "./dialog.js";
import {
  announceChange,
  discardEdit,
  draftEvents,
  getDraft,
  listDraftFeedIds,
  listPendingPosts,
  migrateDraft,
  removePendingPost,
  setRefusal,
  updateDraft,
} from "./drafts.js";
import { deleteFiles, deleteOrphanedFiles, loadFile } from "./file-store.js";
import { messages } from "./i18n.js";
import { runExclusively } from "./locks.js";
import { UnreadablePhotoError, removeMetadata } from "./metadata.js";

/** The 4xx statuses after which the same request can succeed. */
const TRANSIENT_STATUSES = [401, 408, 429];

class MissingFileError extends Error {}

/** @type {Set<string>} */
const sendingFeedIds = new Set();
/** @type {Map<string, string>} The device's last error for each post that is still being sent, by its key. */
export const transientErrors = new Map();

/** @param {PendingPost} post */
export function discardPendingPost(post) {
  removePendingPost(post);
  deleteFiles(post.files);
}

/** @param {string} identity Starts sending that person's posts. Each refresh calls it again. */
export function sendPendingPosts(identity) {
  const listSendablePosts = () => listPendingPosts().filter((post) => post.identity === identity && !post.refusal);
  for (const { feedId } of listSendablePosts()) {
    if (sendingFeedIds.has(feedId)) continue;
    sendingFeedIds.add(feedId);
    const sendInOrder = async () => {
      for (let post; (post = listSendablePosts().find((post) => post.feedId === feedId));)
        if (!(await trySendPost(post))) break;
    };
    void runExclusively(`outbox.${feedId}`, sendInOrder).finally(() => sendingFeedIds.delete(feedId));
  }
}

/** @param {PendingPost} post Returns whether it was published or refused, so that the next one may follow. */
async function trySendPost(post) {
  try {
    await sendPost(post);
  } catch (error) {
    if (error instanceof UnreadablePhotoError || error instanceof MissingFileError) {
      setRefusal(post, error.message);
      return true;
    }
    if (!(error instanceof ApiError)) return false;
    if (error.status >= 500 || TRANSIENT_STATUSES.includes(error.status)) {
      transientErrors.set(post.key, describeError(error));
      announceChange();
      return false;
    }
    // A reused key means that an earlier attempt was published, with a photo that was encoded differently.
    if (error.causeCode !== "idempotency_key_reused") {
      setRefusal(post, describeError(error));
      return true;
    }
  }
  discardPendingPost(post);
  draftEvents.dispatchEvent(new CustomEvent("published", { detail: post }));
  return true;
}

/** @param {PendingPost} post */
async function sendPost({ feedId, key, text, editedId, replyTo, files, keepsOriginals }) {
  const [path, headers] = [`/feeds/${feedId}/posts`, { "Idempotency-Key": key }];
  if (editedId) return callApi("PATCH", `/posts/${editedId}`, { text }, headers);
  if (!files.length) return callApi("POST", path, { text, reply_to: replyTo }, headers);
  const form = new FormData();
  // A string field would get its line breaks rewritten.
  form.append("text", new Blob([text]));
  if (replyTo) form.append("reply_to", replyTo);
  for (const storedFile of files) {
    const original = await loadFile(storedFile);
    // A file that is not stored is read from its path, which may be gone.
    const isReadable = await original
      ?.slice(0, 1)
      .arrayBuffer()
      .then(Boolean, () => false);
    if (!original || !isReadable) throw new MissingFileError(messages.missingFile(storedFile.name));
    const file = keepsOriginals ? original : await removeMetadata(original);
    // A form would percent-encode these characters.
    form.append("file", file, file.name.replace(/["\r\n]/g, "_"));
  }
  return callApi("POST", `${path}/upload`, form, headers);
}

/** @type {(identity: string, feedIds: string[]) => Promise<void>} Sends what is queued, and drops the edits of erased posts. */
export async function refreshOutbox(identity, feedIds) {
  const draftFeedIds = listDraftFeedIds().filter((feedId) => feedIds.includes(feedId));
  for (const feedId of draftFeedIds) migrateDraft(feedId, identity);
  sendPendingPosts(identity);
  /** @param {string} postId */
  const isErased = async (postId) =>
    ["deleted", "removed"].includes((await callApi("GET", `/posts/${postId}`).catch(() => null))?.state);
  for (const feedId of draftFeedIds) {
    const { mode, changedEdits } = getDraft(feedId);
    for (const postId of new Set([mode.editedId, ...Object.keys(changedEdits)]))
      if (postId && (await isErased(postId))) updateDraft(feedId, (draft) => discardEdit(draft, postId));
  }
  for (const post of listPendingPosts()) if (post.editedId && (await isErased(post.editedId))) discardPendingPost(post);
}

void deleteOrphanedFiles(() =>
  [...listDraftFeedIds().map(getDraft), ...listPendingPosts()].flatMap(({ files }) => files),
);
