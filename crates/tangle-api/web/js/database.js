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
  const opening = indexedDB.open(name);
  opening.onupgradeneeded = () => opening.result.createObjectStore(storeName);
  const database = waitForResult(opening).catch(console.warn);
  return async (mode, createRequest) => {
    try {
      const transaction = (await database)?.transaction(storeName, mode, options);
      if (!transaction) return;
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
    }
  };
}
