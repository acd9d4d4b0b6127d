// The records of drafts and queued posts. Local storage is synchronous, so a closing tab loses no write to it, but a
// browser may flush it a minute later. So IndexedDB has a snapshot, which replaces older records after a crash.

import { openDatabase } from "./database.js";

/** @typedef {{revision: number, time: number, records: Record<string, string>}} Snapshot */

export const DRAFT_PREFIX = "tangle.draft.";
export const PENDING_PREFIX = "tangle.pending.";
const REVISION_KEY = "tangle.draftRevision";
const SNAPSHOT_KEY = "latest";

const runTransaction = openDatabase("tangle.drafts", "snapshots", { durability: "strict" });
/** @type {Promise<unknown> | undefined} Undefined until this tab has changed a record. */
let lastSnapshotWrite;
let isSnapshotScheduled = false;

/** @param {string} key */
export const readRecord = (key) => JSON.parse(localStorage.getItem(key) ?? "null");
/** @param {string} prefix */
export const listKeys = (prefix) => Object.keys(localStorage).filter((key) => key.startsWith(prefix));
/** @param {string} key */
const isRecordKey = (key) => key.startsWith(DRAFT_PREFIX) || key.startsWith(PENDING_PREFIX);
const listRecords = () => Object.entries(localStorage).filter(([key]) => isRecordKey(key));
const getRevision = () => Number(localStorage.getItem(REVISION_KEY));

/** @type {(key: string, record: object | null) => void} Null removes `key`. It throws if the storage is full. */
export function writeRecord(key, record) {
  if (record) localStorage.setItem(key, JSON.stringify(record));
  else localStorage.removeItem(key);
  try {
    localStorage.setItem(REVISION_KEY, String(Math.max(getRevision() + 1, Date.now())));
  } catch (error) {
    // `record` is stored, so the caller must not report a failure.
    console.warn(error);
  }
  scheduleSnapshot();
}

/** @returns {Snapshot} */
function createSnapshot() {
  const [records, time] = [listRecords(), Date.now()];
  // An erasure leaves no revision. Its snapshot must still replace the records that a crash brings back.
  const revision = getRevision() || (records.length ? 0 : time);
  return { revision, time, records: Object.fromEntries(records) };
}

/** Calls during a write are merged into one further write. */
function scheduleSnapshot() {
  if (isSnapshotScheduled) return;
  isSnapshotScheduled = true;
  lastSnapshotWrite = Promise.resolve(lastSnapshotWrite).then(() => {
    isSnapshotScheduled = false;
    return runTransaction("readwrite", (store) => store.put(createSnapshot(), SNAPSHOT_KEY));
  });
}

// A tab sees the writes of another with a delay, so its last snapshot may lack them and have replaced that tab's.
window.addEventListener("storage", ({ key }) => {
  if (lastSnapshotWrite && (key === null || key === REVISION_KEY || isRecordKey(key))) scheduleSnapshot();
});

async function restoreSnapshot() {
  /** @type {Snapshot | void} */
  const snapshot = await runTransaction("readonly", (store) => store.get(SNAPSHOT_KEY));
  if (!snapshot || snapshot.revision <= getRevision()) return;
  // No crash has followed a snapshot that is younger than this tab, and its writer may have newer records already.
  if (performance.timeOrigin <= snapshot.time && snapshot.time <= Date.now()) return;
  if (!listRecords().length && !Object.keys(snapshot.records).length) return;
  // Removing first keeps the total size within the quota.
  for (const [key, json] of listRecords()) if (snapshot.records[key] !== json) localStorage.removeItem(key);
  for (const [key, json] of Object.entries(snapshot.records)) localStorage.setItem(key, json);
  localStorage.setItem(REVISION_KEY, String(snapshot.revision));
}

/** Until it resolves, the records may be outdated, and a write would overwrite the snapshot. */
export const snapshotRestoration = restoreSnapshot().catch(console.warn);

export async function deleteAllRecords() {
  for (const [key] of listRecords()) localStorage.removeItem(key);
  localStorage.removeItem(REVISION_KEY);
  scheduleSnapshot();
  await lastSnapshotWrite;
}
