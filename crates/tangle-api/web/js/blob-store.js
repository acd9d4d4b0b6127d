// Named blobs in the origin's private file system, where deleting one leaves no copy. IndexedDB, whose log keeps deleted
// values, takes those that the file system refuses, and all of them in an insecure context.

import { openDatabase } from "./database.js";

export class BlobStore {
  #name;
  #runTransaction;

  /** @param {string} name Names the directory and the database. */
  constructor(name) {
    this.#name = name;
    this.#runTransaction = openDatabase(name, "files", { durability: "strict" });
  }

  /** The browser can delete the directory at any time, so its handle is not kept. */
  async #openDirectory() {
    return (await navigator.storage.getDirectory()).getDirectoryHandle(this.#name, { create: true });
  }

  /** @type {(name: string, content: ArrayBuffer) => Promise<boolean>} Returns whether it is stored. A name is written once. */
  async putBlob(name, content) {
    try {
      const file = await (await this.#openDirectory()).getFileHandle(name, { create: true });
      await new Blob([content]).stream().pipeTo(await file.createWritable());
      return true;
    } catch {
      return Boolean(await this.#runTransaction("readwrite", (store) => store.put({ content }, name)));
    }
  }

  /** @type {(name: string) => Promise<{content: ArrayBuffer, type?: string} | void>} A file is empty until it is complete. */
  async getBlob(name) {
    const readFile = async () =>
      (await (await (await this.#openDirectory()).getFileHandle(name)).getFile()).arrayBuffer();
    const content = await readFile().catch(() => undefined);
    if (content?.byteLength) return { content };
    return (await this.#runTransaction("readonly", (store) => store.get(name))) ?? (content && { content });
  }

  async listNames() {
    const names = new Set(((await this.#runTransaction("readonly", (store) => store.getAllKeys())) ?? []).map(String));
    const addFileNames = async () => {
      for await (const name of (await this.#openDirectory()).keys()) names.add(name);
    };
    await addFileNames().catch(() => {});
    return [...names];
  }

  /** @param {string} name A file stays while another tab writes it. */
  async deleteBlob(name) {
    const removal = this.#openDirectory().then((directory) => directory.removeEntry(name));
    await Promise.allSettled([removal, this.#runTransaction("readwrite", (store) => store.delete(name))]);
  }
}
