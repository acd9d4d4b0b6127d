// Runs in the page. Its value is a promise of all values that the page has stored, in any of the browser's storages.
/* global indexedDB */

(async () => {
  /** @type {(request: IDBRequest) => Promise<any>} */
  const waitForResult = (request) => new Promise((resolve) => (request.onsuccess = () => resolve(request.result)));
  const texts = Object.values(localStorage);
  for (const { name = "" } of await indexedDB.databases()) {
    const database = await waitForResult(indexedDB.open(name));
    for (const storeName of database.objectStoreNames)
      for (const value of await waitForResult(database.transaction(storeName).objectStore(storeName).getAll()))
        texts.push(value.content ? new TextDecoder().decode(value.content) : JSON.stringify(value));
    database.close();
  }
  for (const name of ["tangle.records", "tangle.attachments"]) {
    const directory = await (await navigator.storage.getDirectory()).getDirectoryHandle(name, { create: true });
    for await (const handle of /** @type {AsyncIterable<FileSystemFileHandle>} */ (directory.values()))
      texts.push(
        await handle
          .getFile()
          .then((file) => file.text())
          .catch(() => ""),
      );
  }
  return texts.join("\n");
})();
