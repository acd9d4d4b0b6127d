// The records of drafts and queued posts. Each tab has all of them in memory, and broadcasts its writes. The highest
// version of a record wins, in every tab and in storage, so copies can arrive in any order.
//
// Each version is a blob, which is deleted once a later one is stored. Local storage keeps deleted values in its log, so it
// gets a copy only where nothing else would do: from a closing tab, which cannot wait, and if a blob is refused.

import { BlobStore } from "./blob-store.js";
import { deleteEarlierRecords, readEarlierRecords } from "./earlier-drafts.js";

/**
 * @typedef {object} Entry
 * @property {string} key
 * @property {number} version
 * @property {number} time When it was written, or when an older version was last seen.
 * @property {string | null} json Null marks a removal.
 */

export const DRAFT_PREFIX = "tangle.draft.";
export const PENDING_PREFIX = "tangle.pending.";
const COPY_PREFIX = "tangle.record.";
const STORE_NAME = "tangle.records";
/** A removal is kept for longer than a browser takes to flush local storage, which a crash would revert. */
const REMOVAL_RETENTION_MS = 300_000;

const blobs = new BlobStore(STORE_NAME);
const channel = new BroadcastChannel(STORE_NAME);
/** @type {Map<string, Entry>} */
const entries = new Map();
/** @type {Set<Entry>} In the order of their writes. */
const unstoredEntries = new Set();
/** @type {Entry[]} The writes of this task, which other tabs apply together. */
const unsentEntries = [];
/** Dispatches `record` with each record of another tab, and then `change`. */
export const storageEvents = new EventTarget();
/** Whether a record is only in memory. */
export let isStorageFailing = false;

/** @param {string} key */
export const readRecord = (key) => JSON.parse(entries.get(key)?.json ?? "null");
/** @param {string} prefix */
export const listKeys = (prefix) =>
  [...entries.keys()].filter((key) => key.startsWith(prefix) && entries.get(key)?.json);
/** @param {Entry} entry */
const getBlobName = ({ version, key }) => `${version} ${encodeURIComponent(key)}`;
/** @param {Entry} entry */
const isQueuedPost = ({ key, json }) => json !== null && key.startsWith(PENDING_PREFIX);
/** @param {Entry} entry */
const isDraftRemoval = ({ key, json }) => json === null && key.startsWith(DRAFT_PREFIX);
const listCopyKeys = () => Object.keys(localStorage).filter((key) => key.startsWith(COPY_PREFIX));
/** @type {(key: string) => Entry | null} */
const readCopy = (key) => JSON.parse(localStorage.getItem(key) ?? "null");

/** @param {Entry} entry Returns whether it is the highest version so far. */
function mergeEntry(entry) {
  const known = entries.get(entry.key);
  if (known?.version === entry.version) return false;
  const winner = known && known.version > entry.version ? known : entry;
  if (known) winner.time = Date.now();
  entries.set(entry.key, winner);
  return winner === entry;
}

/** @type {(key: string, record: object | null, version?: number) => void} Null removes `key`. */
export function writeRecord(key, record, version = getNextVersion(key, record)) {
  const entry = { key, version, time: Date.now(), json: record && JSON.stringify(record) };
  if (entry.json === (entries.get(key)?.json ?? null) || !mergeEntry(entry)) return;
  if (unsentEntries.push(entry) === 1) queueMicrotask(() => channel.postMessage({ entries: unsentEntries.splice(0) }));
  unstoredEntries.add(entry);
  void storeEntries();
}

/** @type {(key: string, record: object | null) => number} */
function getNextVersion(key, record) {
  const version = entries.get(key)?.version ?? 0;
  // The fraction orders the writes that two tabs make in one millisecond.
  if (record) return Math.max(Date.now(), Math.floor(version) + 1) + Math.random() / 4;
  // A post never returns to the queue. A draft's removal covers only what this tab has seen, so later input outranks it.
  return key.startsWith(PENDING_PREFIX) ? Number.MAX_SAFE_INTEGER : version + 0.5;
}

/** @param {() => Promise<void>} task Returns a function whose calls during a run are merged into one further run. */
function coalesceRuns(task) {
  let [lastRun, isScheduled] = [Promise.resolve(), false];
  const run = () => {
    isScheduled = false;
    return task().catch(console.warn);
  };
  return () => {
    if (!isScheduled) [lastRun, isScheduled] = [lastRun.then(run), true];
    return lastRun;
  };
}

/** @param {Entry} entry Returns whether local storage has it, or a later version. */
function writeCopy(entry) {
  try {
    const key = COPY_PREFIX + entry.key;
    if ((readCopy(key)?.version ?? 0) < entry.version) localStorage.setItem(key, JSON.stringify(entry));
    return true;
  } catch (error) {
    console.warn(error);
    return false;
  }
}

/** A draft's removal is stored only after the post that has its content. */
const storeEntries = coalesceRuns(async () => {
  const wasFailing = isStorageFailing;
  let hasUnstoredPost = false;
  for (const written of unstoredEntries) {
    const entry = entries.get(written.key) ?? written;
    // A queued post's later version takes the position of `written`, so that it too precedes its draft's removal.
    if (entry === written || isQueuedPost(entry)) {
      if (hasUnstoredPost && isDraftRemoval(entry)) continue;
      const content = await new Blob([JSON.stringify(entry)]).arrayBuffer();
      if (!(await blobs.putBlob(getBlobName(entry), content)) && !writeCopy(entry)) {
        hasUnstoredPost ||= isQueuedPost(entry);
        continue;
      }
      unstoredEntries.delete(entry);
    }
    unstoredEntries.delete(written);
  }
  isStorageFailing = unstoredEntries.size > 0;
  if (isStorageFailing !== wasFailing) storageEvents.dispatchEvent(new Event("change"));
  void deleteOutdatedVersions();
});

/** Deletes each version that a stored one or a removal replaces, and the expired removals. */
const deleteOutdatedVersions = coalesceRuns(async () => {
  const names = await blobs.listNames();
  /** @type {(key: string, version: number) => Promise<boolean>} */
  const isOutdated = async (key, version) => {
    const entry = entries.get(key);
    if (!entry || version > entry.version || unstoredEntries.has(entry)) return false;
    if (version === entry.version) return !entry.json && entry.time < Date.now() - REMOVAL_RETENTION_MS;
    // The tab that has written `entry` may not have stored it yet.
    return !entry.json || (await readStoredEntry(getBlobName(entry))) !== undefined;
  };
  for (const copyKey of listCopyKeys()) {
    const copy = readCopy(copyKey);
    if (copy && (await isOutdated(copy.key, copy.version)) && readCopy(copyKey)?.version === copy.version)
      localStorage.removeItem(copyKey);
  }
  for (const name of names) {
    // Chromium writes through a file with this suffix, which a crash leaves behind.
    const [version, key] = name.replace(/\.crswap$/, "").split(" ");
    if (await isOutdated(decodeURIComponent(key), Number(version))) await blobs.deleteBlob(name);
  }
});

/** @type {(name: string) => Promise<Entry | undefined>} Returns undefined if it is absent or incomplete. */
async function readStoredEntry(name) {
  const blob = await blobs.getBlob(name);
  return blob ? new Response(blob.content).json().catch(() => undefined) : undefined;
}

channel.addEventListener("message", ({ data }) => {
  // A new tab may have read the storage before this one's last writes.
  if (data.isNewTab) channel.postMessage({ entries: [...entries.values()] });
  if (!data.entries) return;
  for (const entry of /** @type {Entry[]} */ (data.entries)) {
    mergeEntry(entry);
    const detail = { key: entry.key, record: JSON.parse(entry.json ?? "null") };
    storageEvents.dispatchEvent(new CustomEvent("record", { detail }));
  }
  storageEvents.dispatchEvent(new Event("change"));
});

/** Resolves after this tab has applied the writes that others have broadcast, by a message that follows those. */
export async function waitForOtherTabs() {
  const [sender, marker, controller] = [new BroadcastChannel(STORE_NAME), Math.random(), new AbortController()];
  await new Promise((resolve) => {
    channel.addEventListener("message", ({ data }) => data.marker === marker && resolve(undefined), controller);
    sender.postMessage({ marker });
  });
  controller.abort();
  sender.close();
}

/** The browser can also evict the blobs while no tab is open, so this copies the stored records too. */
function copyUnsentRecords() {
  const refusedEntries = [...entries.values()].filter((entry) => entry.json && !writeCopy(entry));
  const hasUnstoredPost = refusedEntries.some((entry) => isQueuedPost(entry) && unstoredEntries.has(entry));
  for (const entry of unstoredEntries) if (!entry.json && !(hasUnstoredPost && isDraftRemoval(entry))) writeCopy(entry);
}
// Firefox often aborts a closing tab's `pagehide` listener, and a mobile browser may omit `beforeunload`.
window.addEventListener("beforeunload", copyUnsentRecords);
window.addEventListener("pagehide", copyUnsentRecords);
document.addEventListener("freeze", copyUnsentRecords);

async function loadEntries() {
  channel.postMessage({ isNewTab: true });
  const [names, earlier] = await Promise.all([blobs.listNames(), readEarlierRecords([DRAFT_PREFIX, PENDING_PREFIX])]);
  for (const entry of await Promise.all(names.map(readStoredEntry))) if (entry) mergeEntry(entry);
  const earlierEntries = earlier.records.map(([key, json]) => ({ key, json, version: earlier.revision, time: 0 }));
  for (const entry of [...listCopyKeys().map(readCopy), ...earlierEntries])
    if (entry && mergeEntry(entry)) unstoredEntries.add(entry);
  void storeEntries().then(() => (isStorageFailing ? undefined : deleteEarlierRecords([DRAFT_PREFIX, PENDING_PREFIX])));
}

/** Until it resolves, records may be absent or outdated. */
export const recordsLoaded = loadEntries().catch(console.warn);

// A page in the back-forward cache gets no broadcasts.
window.addEventListener("pageshow", async ({ persisted }) => {
  if (persisted) await loadEntries().then(() => storageEvents.dispatchEvent(new Event("change")));
});

export async function deleteAllRecords() {
  await recordsLoaded;
  for (const key of listKeys("")) writeRecord(key, null, Math.max(Date.now() + 1, getNextVersion(key, null)));
  await storeEntries();
  await deleteOutdatedVersions();
  for (const key of listCopyKeys()) localStorage.removeItem(key);
}
