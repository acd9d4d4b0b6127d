// The records of drafts and queued posts. Local storage is synchronous, so a closing tab loses no write to it, but a
// browser may flush it a minute later, and logs its old values. So the records are encrypted, and a file has a snapshot,
// which replaces older records after a crash. Only that snapshot has keys, and none of an earlier record.

/** @import { StoredKeys } from "./record-keys.js" */
import { runExclusively } from "./locks.js";
import { openDirectory } from "./private-directory.js";
import { canDecrypt, decryptRecord, encryptRecord, exportKeys, getChainIndex, importKeys } from "./record-keys.js";

/** @typedef {StoredKeys & {sequence: number, revision: number, time: number, records: Record<string, string>}} Snapshot */

export const DRAFT_PREFIX = "tangle.draft.";
export const PENDING_PREFIX = "tangle.pending.";
const REVISION_KEY = "tangle.draftRevision";
const CHAIN_INDEX_KEY = "tangle.draftChainIndex";

const directory = openDirectory("tangle.draft-snapshots");
/** @type {Promise<unknown> | undefined} Undefined until this tab has scheduled a snapshot. */
let lastSnapshotWrite;
let isSnapshotScheduled = false;
let hasSnapshotFailed = false;
/** @type {Map<string, {value: string, json: string}>} The last decryption of each record. */
const decryptionCache = new Map();

/** @param {string} prefix */
export const listKeys = (prefix) => Object.keys(localStorage).filter((key) => key.startsWith(prefix));
/** @param {string} key */
const isRecordKey = (key) => key.startsWith(DRAFT_PREFIX) || key.startsWith(PENDING_PREFIX);
const listRecords = () => Object.entries(localStorage).filter(([key]) => isRecordKey(key));
const getRevision = () => Number(localStorage.getItem(REVISION_KEY));
const getNextRevision = () => Math.max(getRevision() + 1, Date.now());
const getLastKeyIndex = () => Math.max(Number(localStorage.getItem(CHAIN_INDEX_KEY)), getChainIndex());
export const canReadAllRecords = () => listRecords().every(([, value]) => canDecrypt(value));

/** @param {string} key Returns null if the record is absent, or this tab cannot decrypt it. */
export function readRecord(key) {
  const [value, cached] = [localStorage.getItem(key), decryptionCache.get(key)];
  const json = value && (cached?.value === value ? cached.json : decryptRecord(value));
  if (!json) return null;
  decryptionCache.set(key, { value, json });
  return JSON.parse(json);
}

/** @type {(key: string, record: object | null) => void} Null removes `key`. It throws if the storage is full. */
export function writeRecord(key, record) {
  const keyIndex = getLastKeyIndex() + 1;
  if (record) localStorage.setItem(key, encryptRecord(JSON.stringify(record), keyIndex));
  else localStorage.removeItem(key);
  decryptionCache.delete(key);
  try {
    localStorage.setItem(CHAIN_INDEX_KEY, String(keyIndex));
    localStorage.setItem(REVISION_KEY, String(getNextRevision()));
  } catch (error) {
    // `record` is stored, so the caller must not report a failure.
    console.warn(error);
  }
  scheduleSnapshot();
}

/** @param {number} sequence Snapshots alternate between two files, so that a torn write leaves the previous one. */
const getFileName = (sequence) => String(sequence % 2);

/** @type {(sequence: number) => Promise<Snapshot | undefined>} */
async function readSnapshotFile(sequence) {
  const content = await (await directory).readFile(getFileName(sequence));
  try {
    return JSON.parse(new TextDecoder().decode(content));
  } catch {
    return undefined;
  }
}

/** Returns the newest complete snapshot, and imports its keys. Without the lock, a concurrent write can hide it. */
async function loadSnapshot() {
  const [even, odd] = await Promise.all([0, 1].map(readSnapshotFile));
  const snapshot = (even?.sequence ?? 0) > (odd?.sequence ?? 0) ? even : odd;
  if (snapshot) importKeys(snapshot);
  return snapshot;
}

/** @param {number} [minRevision] */
function writeSnapshot(minRevision = 0) {
  return runExclusively("snapshot", async (signal) => {
    const [{ writeFile }, previous] = [await directory, await loadSnapshot()];
    const [sequence, revision] = [(previous?.sequence ?? 0) + 1, Math.max(getRevision(), minRevision)];
    const records = Object.fromEntries(listRecords());
    // A snapshot with a later revision has records that this tab has yet to see.
    const unseenRecords = previous && revision && previous.revision > revision ? previous.records : {};
    const storedKeys = exportKeys([records, unseenRecords].flatMap(Object.values), getLastKeyIndex());
    const json = JSON.stringify({ ...storedKeys, sequence, revision, time: Date.now(), records });
    signal.throwIfAborted();
    await writeFile(getFileName(sequence), new TextEncoder().encode(json).buffer);
    signal.throwIfAborted();
    importKeys(storedKeys);
    if (previous) await writeFile(getFileName(previous.sequence), new ArrayBuffer(0));
    signal.throwIfAborted();
  });
}

/** @param {unknown} error */
function recordSnapshotFailure(error) {
  console.warn(error);
  hasSnapshotFailed = true;
}

/** Calls during a write are merged into one further write. */
function scheduleSnapshot() {
  if (isSnapshotScheduled) return;
  isSnapshotScheduled = true;
  lastSnapshotWrite = Promise.resolve(lastSnapshotWrite).then(() => {
    isSnapshotScheduled = hasSnapshotFailed = false;
    return writeSnapshot().catch(recordSnapshotFailure);
  });
}

// A tab sees the writes of another with a delay, so its last snapshot may lack them and have replaced that tab's.
window.addEventListener("storage", ({ key }) => {
  decryptionCache.delete(key ?? "");
  if (lastSnapshotWrite && (key === null || key === REVISION_KEY || isRecordKey(key))) scheduleSnapshot();
});

/** Repeats a failed write of the snapshot, and imports the keys that a tab with an outdated chain has used. */
export function refreshSnapshot() {
  if (hasSnapshotFailed) scheduleSnapshot();
  if (!canReadAllRecords()) loadSnapshot().then(() => dispatchEvent(new Event("recordkeys")), console.warn);
}

async function restoreSnapshot() {
  const snapshot = (await loadSnapshot().catch(console.warn)) ?? (await runExclusively("snapshot", loadSnapshot));
  if (!snapshot) return writeSnapshot().catch(recordSnapshotFailure);
  // A tab has closed before its last snapshot, so this one may have the keys of removed records.
  if (snapshot.revision < getRevision()) scheduleSnapshot();
  if (snapshot.revision <= getRevision()) return;
  // No crash has followed a snapshot that is younger than this tab, and its writer may have newer records already.
  if (performance.timeOrigin <= snapshot.time && snapshot.time <= Date.now()) return;
  if (!listRecords().length && !Object.keys(snapshot.records).length) return;
  // Removing first keeps the total size within the quota.
  for (const [key, value] of listRecords()) if (snapshot.records[key] !== value) localStorage.removeItem(key);
  for (const [key, value] of Object.entries(snapshot.records)) localStorage.setItem(key, value);
  localStorage.setItem(REVISION_KEY, String(snapshot.revision));
}

/** Until it resolves, the records may be outdated or unreadable, and a write would overwrite the snapshot. */
export const snapshotRestoration = restoreSnapshot().catch(console.warn);

export async function deleteAllRecords() {
  await snapshotRestoration;
  const revision = getNextRevision();
  for (const [key] of listRecords()) localStorage.removeItem(key);
  decryptionCache.clear();
  await writeSnapshot(revision).catch(recordSnapshotFailure);
  for (const key of [REVISION_KEY, CHAIN_INDEX_KEY]) localStorage.removeItem(key);
}
