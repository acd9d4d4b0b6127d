// Sends the queued posts of all tabs, in order within each feed.

/** @import { PendingPost } from "./drafts.js" */
/** @import { StoredFile } from "./file-store.js" */
/** @import { Feed } from "./types.js" */
import { ApiError, callApi } from "./api.js";
import { describeError } from "./dialog.js";
import { recordsLoaded, waitForOtherTabs } from "./draft-storage.js";
import {
  announceChange,
  deduplicateDraft,
  deduplicatePendingPosts,
  draftEvents,
  getDraft,
  getDraftFeedId,
  listDraftFeedIds,
  listPendingPosts,
  migrateDraft,
  moveDraft,
  reloadPendingPost,
  removePendingPost,
  updatePendingPost,
} from "./drafts.js";
import { MAX_ATTACHMENT_BYTES, deleteFiles, deleteOrphanedFiles, loadFile } from "./file-store.js";
import { messages } from "./i18n.js";
import { runExclusively } from "./locks.js";
import { UnreadablePhotoError, removeMetadata } from "./metadata.js";
import { refreshUnsentEdits } from "./unsent-edits.js";

/** The 4xx statuses after which the same request can succeed. */
const TRANSIENT_STATUSES = [401, 408, 429];
/** After this time the page is shown without its drafts, and the composer stays disabled until they are loaded. */
const STORAGE_TIMEOUT_MS = 10_000;

class UnusableFileError extends Error {}

/** @type {Set<string>} */
const sendingFeedIds = new Set();
/** @type {Map<string, string>} The device's last error for each post that is still being sent, by its key. */
export const transientErrors = new Map();
export let isStorageLoaded = false;
const storageWait = new Promise((resolve) => {
  setTimeout(resolve, STORAGE_TIMEOUT_MS);
  void recordsLoaded.then(() => {
    isStorageLoaded = true;
    announceChange();
    resolve(undefined);
  });
});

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
    /** @param {AbortSignal} signal */
    const sendInOrder = async (signal) => {
      for (;;) {
        await waitForOtherTabs();
        signal.throwIfAborted();
        deduplicatePendingPosts(feedId);
        const post = listSendablePosts().find((post) => post.feedId === feedId);
        if (!post || !(await trySendPost(post, signal))) break;
      }
    };
    void runExclusively(`outbox.${feedId}`, sendInOrder).finally(() => sendingFeedIds.delete(feedId));
  }
}

/**
 * Returns whether `post` has left the queue or was refused, so that the next one may follow.
 * @type {(post: PendingPost, signal: AbortSignal) => Promise<boolean>} `signal` aborts when the tab loses the feed's lock.
 */
async function trySendPost(post, signal) {
  try {
    const form = post.files.length ? await createUploadForm(post) : undefined;
    // Another tab may have refused or discarded the post while this one read the files.
    signal.throwIfAborted();
    const record = reloadPendingPost(post);
    if (!record || record.refusal) return true;
    updatePendingPost(post, { mayBePublished: true });
    await sendPost(post, form);
  } catch (error) {
    signal.throwIfAborted();
    if (error instanceof UnreadablePhotoError || error instanceof UnusableFileError) {
      updatePendingPost(post, { refusal: error.message });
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
      updatePendingPost(post, { refusal: describeError(error), mayBePublished: false });
      return true;
    }
  }
  discardPendingPost(post);
  draftEvents.dispatchEvent(new CustomEvent("published", { detail: post }));
  return true;
}

/** @type {(post: PendingPost, form: FormData | undefined) => Promise<unknown>} */
function sendPost({ feedId, key, text, editedId, replyTo }, form) {
  const [path, headers] = [`/feeds/${feedId}/posts`, { "Idempotency-Key": key }];
  if (editedId) return callApi("PATCH", `/posts/${editedId}`, { text }, headers);
  if (form) return callApi("POST", `${path}/upload`, form, headers);
  return callApi("POST", path, { text, reply_to: replyTo }, headers);
}

/** @param {PendingPost} post */
async function createUploadForm({ text, replyTo, files, keepsOriginals }) {
  const form = new FormData();
  // A string field would get its line breaks rewritten.
  form.append("text", new Blob([text]));
  if (replyTo) form.append("reply_to", replyTo);
  let byteCount = 0;
  for (const storedFile of files) {
    const file = await prepareFile(storedFile, keepsOriginals);
    // A browser's device gets the form as one buffer, whose allocation can fail before the device checks its size.
    byteCount += file.size;
    if (byteCount > MAX_ATTACHMENT_BYTES) throw new UnusableFileError(messages.filesTooLarge);
    // A form would percent-encode these characters.
    form.append("file", file, file.name.replace(/["\r\n]/g, "_"));
  }
  return form;
}

/** @type {(storedFile: StoredFile, keepsOriginal: boolean) => Promise<File>} */
async function prepareFile(storedFile, keepsOriginal) {
  try {
    const original = await loadFile(storedFile);
    // A file that is not stored is read from its path, which may be gone.
    await original?.slice(0, 1).arrayBuffer();
    if (original) return keepsOriginal ? original : await removeMetadata(original);
  } catch (error) {
    if (error instanceof UnreadablePhotoError) throw error;
    console.warn(error);
  }
  const isTooLarge = (storedFile.size ?? 0) > MAX_ATTACHMENT_BYTES;
  throw new UnusableFileError(isTooLarge ? messages.filesTooLarge : messages.missingFile(storedFile.name));
}

/** @type {(identity: string, feeds: Feed[]) => Promise<void>} Sends what is queued, and withholds the edits of deleted posts. */
export async function refreshOutbox(identity, feeds) {
  await storageWait;
  if (!isStorageLoaded) return;
  // A newcomer can write in a converted feed before its predecessor has arrived.
  for (const { id, predecessor } of feeds)
    if (predecessor && listDraftFeedIds().includes(id)) moveDraft(id, predecessor);
  const feedIds = feeds.map(getDraftFeedId);
  const draftFeedIds = listDraftFeedIds().filter((feedId) => feedIds.includes(feedId));
  for (const feedId of draftFeedIds) migrateDraft(feedId, identity);
  sendPendingPosts(identity);
  await Promise.all(draftFeedIds.map(deduplicateDraft));
  await refreshUnsentEdits(draftFeedIds);
}

const listUsedFiles = () => [...listDraftFeedIds().map(getDraft), ...listPendingPosts()].flatMap(({ files }) => files);
void recordsLoaded.then(() => deleteOrphanedFiles(listUsedFiles));
