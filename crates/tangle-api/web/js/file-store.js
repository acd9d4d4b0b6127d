// The files of drafts and queued posts.

import { BlobStore } from "./blob-store.js";
import { runExclusively } from "./locks.js";

/** @typedef {{id: string, name: string, size?: number, type?: string}} StoredFile */

/** The device's limit for the files of one post together. */
export const MAX_ATTACHMENT_BYTES = 100 << 20;
/** A newer file may belong to a draft that another tab has just written. */
const MIN_ORPHAN_AGE_MS = 60_000;

/** @type {Map<string, File>} This tab's files, which it can send also if the browser refuses to store them. */
const attachedFiles = new Map();
const blobs = new BlobStore("tangle.attachments");

/** Returns a unique ID that starts with the time. */
export function generateId() {
  return [Date.now(), ...crypto.getRandomValues(new Uint32Array(4))].join("-");
}

/** @type {(file: File) => StoredFile} A file over the limit is not stored. This tab can send it if it is a photo that shrinks. */
export function storeFile(file) {
  const id = generateId();
  attachedFiles.set(id, file);
  // A `File` would be stored as a reference to its path, whose content can change.
  const storeContent = async (/** @type {ArrayBuffer} */ content) => {
    if (attachedFiles.has(id)) await blobs.putBlob(id, content);
    if (!attachedFiles.has(id)) await blobs.deleteBlob(id);
  };
  if (file.size <= MAX_ATTACHMENT_BYTES)
    void runExclusively(`file.${id}`, () => file.arrayBuffer().then(storeContent, console.warn));
  return { id, name: file.name, size: file.size, type: file.type };
}

/** @type {(file: StoredFile) => Promise<File | undefined>} Returns undefined if its tab closed before it was stored. */
export function loadFile({ id, name, size, type }) {
  return runExclusively(`file.${id}`, async () => {
    const blob = await blobs.getBlob(id);
    if (!blob || (size !== undefined && blob.content.byteLength !== size)) return attachedFiles.get(id);
    return new File([blob.content], name, { type: type ?? blob.type });
  });
}

/** @param {{id: string}[]} files */
export function deleteFiles(files) {
  for (const { id } of files) {
    attachedFiles.delete(id);
    void blobs.deleteBlob(id);
  }
}

/** @param {() => StoredFile[]} listUsedFiles */
export async function deleteOrphanedFiles(listUsedFiles) {
  const ids = await blobs.listNames();
  const usedIds = new Set(listUsedFiles().map(({ id }) => id));
  const isOrphaned = (/** @type {string} */ id) => !usedIds.has(id) && parseInt(id) < Date.now() - MIN_ORPHAN_AGE_MS;
  deleteFiles(ids.filter(isOrphaned).map((id) => ({ id })));
}

export async function deleteAllFiles() {
  attachedFiles.clear();
  await Promise.all((await blobs.listNames()).map((name) => blobs.deleteBlob(name)));
}
