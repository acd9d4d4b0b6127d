// Transactions on an IndexedDB database with one object store.

/**
 * Resolves after the commit. A failure is logged, and gives undefined.
 * @typedef {<T>(mode: IDBTransactionMode, createRequest: (store: IDBObjectStore) => IDBRequest<T>) => Promise<T | void>} TransactionRunner
 */

/** @type {<T>(request: IDBRequest<T>) => Promise<T>} */
function waitForResult(request) {
  return new Promise((resolve, reject) => {
    request.onsuccess = () => resolve(request.result);
    request.onerror = () => reject(request.error);
  });
}

/** @type {(name: string, storeName: string, options?: IDBTransactionOptions) => TransactionRunner} */
export function openDatabase(name, storeName, options) {
  /** @type {Promise<IDBDatabase> | undefined} The browser can close it at any time, as when it evicts the origin. */
  let connection;
  const connect = async () => {
    const opening = indexedDB.open(name);
    opening.onupgradeneeded = () => opening.result.createObjectStore(storeName);
    const database = await waitForResult(opening);
    database.onclose = () => (connection = undefined);
    return database;
  };
  return async (mode, createRequest) => {
    try {
      const transaction = (await (connection ??= connect())).transaction(storeName, mode, options);
      const request = createRequest(transaction.objectStore(storeName));
      transaction.commit();
      // For a large value, Chromium completes the transaction before the request has its result.
      await Promise.all([
        new Promise((resolve, reject) => {
          transaction.oncomplete = resolve;
          transaction.onabort = () => reject(transaction.error);
        }),
        waitForResult(request),
      ]);
      return request.result;
    } catch (error) {
      console.warn(error);
      connection = undefined;
    }
  };
}
