// Directories in the origin's private file system. Unlike local storage and IndexedDB, it keeps no log of old content.

import { openDatabase } from "./database.js";

/**
 * @typedef {object} Directory
 * @property {(name: string) => Promise<ArrayBuffer | undefined>} readFile Returns undefined if `name` does not exist.
 * @property {(name: string, content: ArrayBuffer) => Promise<unknown>} writeFile Durable, but not atomic. It consumes `content`.
 * @property {(name: string) => Promise<unknown>} deleteFile
 * @property {() => Promise<string[]>} listNames
 */

/** @param {DOMException} error */
function ignoreMissingFile(error) {
  if (error.name !== "NotFoundError") throw error;
  return undefined;
}

/** Runs as the page loads, since the daemon may later be stopped, or another program may have its port. */
function startWriter() {
  const url = "/js/file-writer.js";
  const policy = Reflect.get(globalThis, "trustedTypes")?.createPolicy("file-writer", { createScriptURL: () => url });
  const worker = new Worker(policy?.createScriptURL(url) ?? url);
  /** @type {Set<(error: string | null) => void>} */
  const callbacks = new Set();
  let startError = "";
  worker.onerror = () => {
    startError = `cannot start the worker ${url}`;
    for (const callback of callbacks) callback(startError);
  };
  /** @type {(directoryName: string, name: string, content: ArrayBuffer) => Promise<void>} */
  return (directoryName, name, content) =>
    new Promise((resolve, reject) => {
      if (startError) throw new Error(startError);
      const { port1, port2 } = new MessageChannel();
      /** @param {string | null} error */
      const finishWrite = (error) => {
        callbacks.delete(finishWrite);
        port1.close();
        if (error) reject(new Error(error));
        else resolve();
      };
      callbacks.add(finishWrite);
      port1.onmessage = ({ data }) => finishWrite(data);
      worker.postMessage({ directoryName, name, content }, [port2, content]);
    });
}

const writeInWorker = startWriter();

/** @type {(directoryName: string) => Directory} */
function openFileSystemDirectory(directoryName) {
  const openHandle = async () =>
    (await navigator.storage.getDirectory()).getDirectoryHandle(directoryName, { create: true });
  return {
    readFile: async (name) => {
      const handle = await (await openHandle()).getFileHandle(name).catch(ignoreMissingFile);
      return (await handle?.getFile())?.arrayBuffer();
    },
    writeFile: (name, content) => writeInWorker(directoryName, name, content),
    deleteFile: async (name) => (await openHandle()).removeEntry(name).catch(ignoreMissingFile),
    listNames: async () => {
      const names = [];
      for await (const name of (await openHandle()).keys()) names.push(name);
      return names;
    },
  };
}

/** @type {(directoryName: string) => Directory} */
function openDatabaseDirectory(directoryName) {
  const runTransaction = openDatabase(directoryName, "files", { durability: "strict" });
  return {
    readFile: (name) => runTransaction("readonly", (store) => store.get(name)),
    writeFile: (name, content) => runTransaction("readwrite", (store) => store.put(content, name)),
    deleteFile: (name) => runTransaction("readwrite", (store) => store.delete(name)),
    listNames: async () => (await runTransaction("readonly", (store) => store.getAllKeys())).map(String),
  };
}

/** @param {string} name Uses IndexedDB where there is no file system: in an insecure context, and some private windows. */
export async function openDirectory(name) {
  const root = await navigator.storage?.getDirectory?.().catch(console.warn);
  return root ? openFileSystemDirectory(name) : openDatabaseDirectory(name);
}
