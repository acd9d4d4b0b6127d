// Reads the drafts and queued posts of release 90e0eba8 and earlier: records in local storage, and a snapshot of them in
// IndexedDB, which is newer after a crash.

import { openDatabase } from "./database.js";

const REVISION_KEY = "tangle.draftRevision";
const runTransaction = openDatabase("tangle.drafts", "snapshots");

/** @param {string[]} prefixes */
const listRecords = (prefixes) =>
  Object.entries(localStorage).filter(([key]) => prefixes.some((prefix) => key.startsWith(prefix)));

/** @type {(prefixes: string[]) => Promise<{revision: number, records: [string, string][]}>} A revision is a time. */
export async function readEarlierRecords(prefixes) {
  const snapshot = await runTransaction("readonly", (store) => store.get("latest"));
  const revision = Number(localStorage.getItem(REVISION_KEY));
  if (snapshot?.revision > revision) return { revision: snapshot.revision, records: Object.entries(snapshot.records) };
  return { revision: revision || 1, records: listRecords(prefixes) };
}

/** @param {string[]} prefixes */
export async function deleteEarlierRecords(prefixes) {
  for (const key of [...listRecords(prefixes).map(([key]) => key), REVISION_KEY]) localStorage.removeItem(key);
  await runTransaction("readwrite", (store) => store.clear());
}
