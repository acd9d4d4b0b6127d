// The device's files, which are opened in advance because only an open file can be used synchronously.

/** The device can create this many files before more must have been opened. */
const SPARE_SLOT_COUNT = 12;
/** A worker that has just ended may hold its files a moment longer than its lock. */
const RETRY_DELAYS_MS = [10, 20, 50, 100, 200, 500, 1000, 2000, 4000];
const ERASURE_SUFFIX = ".erasure";

export class FilePool {
  /** @type {FileSystemSyncAccessHandle[]} */
  #handles = [];
  #directory;
  #growth = Promise.resolve();

  /** @param {FileSystemDirectoryHandle} directory */
  constructor(directory) {
    this.#directory = directory;
  }

  /** @param {string} name Of a directory in the origin-private file system. */
  static async open(name) {
    const directory = await (await navigator.storage.getDirectory()).getDirectoryHandle(name, { create: true });
    let slotCount = SPARE_SLOT_COUNT;
    for await (const fileName of directory.keys()) slotCount = Math.max(slotCount, Number(fileName) + 1);
    const pool = new FilePool(directory);
    await pool.#openSlots(slotCount);
    await pool.#finishErasure(name);
    return pool;
  }

  /** @param {string} name The next `open` empties every file. A marker makes that atomic. */
  static async requestErasure(name) {
    await (await navigator.storage.getDirectory()).getFileHandle(name + ERASURE_SUFFIX, { create: true });
  }

  /** @param {string} name */
  async #finishErasure(name) {
    const root = await navigator.storage.getDirectory();
    if (!(await root.getFileHandle(name + ERASURE_SUFFIX).catch(() => null))) return;
    for (const handle of this.#handles) {
      handle.truncate(0);
      handle.flush();
    }
    await root.removeEntry(name + ERASURE_SUFFIX);
  }

  get slotCount() {
    return this.#handles.length;
  }

  /** @param {number} slot */
  reserveSlot(slot) {
    this.#growth = this.#growth.then(() => this.#openSlots(slot + 1 + SPARE_SLOT_COUNT)).catch(console.error);
  }

  /** @param {number} slot */
  getHandle(slot) {
    return this.#handles[slot];
  }

  /** @type {(slot: number, offset: number, buffer: Uint8Array) => number} */
  readAt(slot, offset, buffer) {
    return this.#handles[slot].read(buffer, { at: offset });
  }

  /** @type {(slot: number, offset: number, data: Uint8Array) => number} */
  writeAt(slot, offset, data) {
    return this.#handles[slot].write(data, { at: offset });
  }

  /** @param {number} slotCount */
  async #openSlots(slotCount) {
    const firstSlot = this.#handles.length;
    const openings = Array.from({ length: slotCount - firstSlot }, (_, index) => this.#openSlot(firstSlot + index));
    try {
      this.#handles.push(...(await Promise.all(openings)));
    } catch (error) {
      await Promise.allSettled(openings.map(async (opening) => (await opening).close()));
      throw error;
    }
  }

  /** @param {number} slot */
  async #openSlot(slot) {
    const file = await this.#directory.getFileHandle(String(slot), { create: true });
    for (const delayMs of RETRY_DELAYS_MS) {
      try {
        return await file.createSyncAccessHandle();
      } catch {
        await new Promise((resolve) => setTimeout(resolve, delayMs));
      }
    }
    return file.createSyncAccessHandle();
  }
}
