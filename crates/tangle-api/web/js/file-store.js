// The files of drafts and queued posts.

import { runExclusively } from "./locks.js";
import { openDirectory } from "./private-directory.js";

/** @typedef {{id: string, name: string, size?: number, type?: string}} StoredFile */

/** The device's limit for the files of one post together. */
export const MAX_ATTACHMENT_BYTES = 100 << 20;
/** A newer file may belong to a draft that another tab has just written. */
const MIN_ORPHAN_AGE_MS = 60_000;

/** @type {Map<string, File>} This tab's files, which it can send also if the browser refuses to store them. */
const attachedFiles = new Map();
const directory = openDirectory("tangle.draft-files");

/** Returns a unique ID that starts with the time. */
export function generateId() {
  return [Date.now(), ...crypto.getRandomValues(new Uint32Array(4))].join("-");
}

/** @type {(file: File) => StoredFile} A file over the limit is not stored. This tab can send it if it is a photo that shrinks. */
export function storeFile(file) {
  const id = generateId();
  attachedFiles.set(id, file);
  const storeContent = async () => {
    const { writeFile, deleteFile } = await directory;
    try {
      const content = await file.arrayBuffer();
      if (attachedFiles.has(id)) await writeFile(id, content);
    } catch (error) {
      console.warn(error);
      await deleteFile(id);
    }
  };
  if (file.size <= MAX_ATTACHMENT_BYTES) runExclusively(`file.${id}`, storeContent).catch(console.warn);
  return { id, name: file.name, size: file.size, type: file.type };
}

/** @type {(file: StoredFile) => Promise<File | undefined>} Returns undefined if its tab closed before it was stored. */
export function loadFile({ id, name, size, type }) {
  return runExclusively(`file.${id}`, async () => {
    const content = await (await directory).readFile(id).catch(console.warn);
    return content && content.byteLength === size ? new File([content], name, { type }) : attachedFiles.get(id);
  });
}

/** @param {string} id */
async function deleteStoredFile(id) {
  attachedFiles.delete(id);
  await runExclusively(`file.${id}`, async () => (await directory).deleteFile(id)).catch(console.warn);
}

const listStoredIds = async () => (await (await directory).listNames().catch(console.warn)) ?? [];

/** @param {{id: string}[]} files */
export function deleteFiles(files) {
  for (const { id } of files) void deleteStoredFile(id);
}

/** @param {() => StoredFile[]} listUsedFiles */
export async function deleteOrphanedFiles(listUsedFiles) {
  const ids = await listStoredIds();
  const usedIds = new Set(listUsedFiles().map(({ id }) => id));
  const isOrphaned = (/** @type {string} */ id) => !usedIds.has(id) && parseInt(id) < Date.now() - MIN_ORPHAN_AGE_MS;
  await Promise.all(ids.filter(isOrphaned).map(deleteStoredFile));
}

export async function deleteAllFiles() {
  const attachedIds = [...attachedFiles.keys()];
  attachedFiles.clear();
  await Promise.all([...new Set([...attachedIds, ...(await listStoredIds())])].map(deleteStoredFile));
}
