// A tangle device in a browser. All tabs of an origin that open the same name share it.

/** @import { Device, DeviceOptions } from "./index.js" */
/** @import { Announcement, TabMessage, WorkerMessage } from "./messages.js" */
/** @typedef {Extract<WorkerMessage, {type: "answer"}>} Answer */
import { requestAccess } from "./access.js";
import { FilePool } from "./file-pool.js";

const RESTART_DELAY_MS = 1000;

/** @type {(options?: DeviceOptions) => Promise<Device>} */
export async function openDevice({ name = "tangle", relayUrls = {} } = {}) {
  if (!isSecureContext) throw new Error("a tangle device needs a page on HTTPS or on localhost");
  const tab = crypto.randomUUID();
  await Promise.all([holdLock(tab, "exclusive"), registerTab(name)]);
  return new WorkerClient(tab, { name, relayUrls });
}

/** @type {(name: string, mode: LockMode) => Promise<void>} The tab holds the lock until it closes, also while it is frozen. */
function holdLock(name, mode) {
  return new Promise((resolve) => navigator.locks.request(name, { mode }, () => new Promise(() => resolve())));
}

/** @param {string} name */
const getOfflineKey = (name) => `tangle/${name}/offline`;

/** @param {string} name Ends the offline setting of that device if all of its tabs have closed. A reload closes none. */
async function registerTab(name) {
  const key = `tangle/${name}/tabs`;
  const hasOtherTab = (await navigator.locks.query()).held?.some((lock) => lock.name === key);
  if (!hasOtherTab && !sessionStorage.getItem(key)) localStorage.removeItem(getOfflineKey(name));
  sessionStorage.setItem(key, "true");
  await holdLock(key, "shared");
}

/**
 * An abort of `signal` errors the stream and calls `cancelResponse`, also while a chunk is unread.
 * @param {() => Promise<Uint8Array | undefined>} readChunk Gives undefined at the end of the body.
 * @param {() => void} cancelResponse
 * @param {AbortSignal | null} [signal]
 */
function createBodyStream(readChunk, cancelResponse, signal) {
  const listenerRemoval = new AbortController();
  return new ReadableStream({
    start: (controller) => {
      const handleAbort = () => {
        controller.error(signal?.reason);
        cancelResponse();
      };
      if (signal?.aborted) handleAbort();
      else signal?.addEventListener("abort", handleAbort, { signal: listenerRemoval.signal });
    },
    pull: async (controller) => {
      let chunk;
      try {
        chunk = await readChunk();
      } finally {
        if (!chunk) listenerRemoval.abort();
      }
      return chunk ? controller.enqueue(chunk) : controller.close();
    },
    cancel: () => {
      listenerRemoval.abort();
      cancelResponse();
    },
  });
}

class WorkerClient {
  #tab;
  #channel;
  #options;
  #requestCount = 0;
  /** @type {Worker | undefined} This tab's worker, which runs the device or waits for its lock. */
  #ownWorker;
  /** @type {ReturnType<typeof setTimeout> | undefined} */
  #restartTimer;
  /** @type {(() => void) | undefined} */
  #onRestart;
  /** @type {PromiseWithResolvers<string>} The ID of the worker that runs the device. */
  #worker = Promise.withResolvers();
  /** @type {Map<number, PromiseWithResolvers<Answer>>} */
  #answers = new Map();

  /**
   * @param {string} tab
   * @param {Required<DeviceOptions>} options
   */
  constructor(tab, options) {
    this.#tab = tab;
    this.#options = options;
    new BroadcastChannel(tab).onmessage = ({ data }) => this.#handleMessage(data);
    this.#channel = new BroadcastChannel(`tangle/${options.name}`);
    const sendState = () => this.#sendMessage({ tab, type: "state", isVisible: !document.hidden });
    this.#channel.onmessage = (/** @type {MessageEvent<Announcement | TabMessage>} */ { data }) =>
      data.type === "started" ? sendState() : data.type === "network" && this.#recordNetwork(data.isOnline);
    document.addEventListener("visibilitychange", sendState);
    // The worker of a frozen tab would keep the lock and answer nobody.
    document.addEventListener("freeze", () => this.#stopWorker());
    document.addEventListener("resume", () => this.#startWorker());
    sendState();
    this.#startWorker();
  }

  /** @type {Device["fetch"]} */
  async fetch(path, options) {
    const [request, signal] = [new Request(path, options), options?.signal];
    signal?.throwIfAborted();
    return new Promise((resolve, reject) => {
      const handleAbort = () => reject(signal?.reason);
      signal?.addEventListener("abort", handleAbort);
      void this.#sendRequest(request, signal)
        .then(resolve, reject)
        .finally(() => signal?.removeEventListener("abort", handleAbort));
    });
  }

  /** @type {(request: Request, signal?: AbortSignal | null) => Promise<Response>} */
  async #sendRequest(request, signal) {
    const [tab, id, body] = [this.#tab, this.#requestCount++, new Uint8Array(await request.arrayBuffer())];
    const { pathname, search } = new URL(request.url);
    const details = { method: request.method, path: pathname + search, headers: [...request.headers].flat(), body };
    const worker = await this.#worker.promise;
    signal?.throwIfAborted();
    const { status, contentType = "" } = await this.#callWorker({ tab, type: "request", worker, id, ...details });
    const readChunk = async () => {
      if (worker !== (await this.#worker.promise)) throw new TypeError("the device has restarted");
      return (await this.#callWorker({ tab, type: "read", id })).chunk;
    };
    const stream = createBodyStream(readChunk, () => this.#sendMessage({ tab, type: "cancel", id }), signal);
    return new Response(status === 204 ? null : stream, { status, headers: { "Content-Type": contentType } });
  }

  /** @type {Device["requestAccess"]} */
  requestAccess(options) {
    return requestAccess(this, options);
  }

  async erase() {
    await this.#worker.promise;
    await FilePool.requestErasure(this.#options.name);
    this.#sendMessage({ tab: this.#tab, type: "restart", id: this.#requestCount++ });
    await new Promise((resolve) => (this.#onRestart = () => resolve(undefined)));
  }

  requestPersistence() {
    return navigator.storage.persist();
  }

  #startWorker() {
    this.#stopWorker();
    const worker = (this.#ownWorker = new Worker(new URL("./worker.js", import.meta.url), { type: "module" }));
    worker.postMessage({ options: this.#options, isOnline: !localStorage.getItem(getOfflineKey(this.#options.name)) });
    // The store survives any interruption, so a worker that has trapped or failed to start is replaced.
    worker.onerror = (event) => {
      event.preventDefault();
      const reason = `the device has failed: ${event.message ?? "its script could not be loaded"}`;
      console.warn(reason);
      this.#stopWorker();
      this.#rejectCalls(reason);
      this.#restartTimer = setTimeout(() => this.#startWorker(), RESTART_DELAY_MS);
    };
  }

  #stopWorker() {
    clearTimeout(this.#restartTimer);
    if (!this.#ownWorker) return;
    this.#ownWorker.onerror = null;
    this.#ownWorker.terminate();
    this.#ownWorker = undefined;
  }

  /** @param {boolean} isOnline It applies to the tab that takes the device over, also a new or reloaded one. */
  #recordNetwork(isOnline) {
    this.#ownWorker?.postMessage({ isOnline });
    const key = getOfflineKey(this.#options.name);
    try {
      if (isOnline) localStorage.removeItem(key);
      else localStorage.setItem(key, "true");
    } catch (error) {
      // A full local storage must not stop the device.
      console.warn(error);
    }
  }

  /** @param {TabMessage & {id: number}} message */
  #callWorker(message) {
    /** @type {PromiseWithResolvers<Answer>} */
    const answer = Promise.withResolvers();
    this.#answers.set(message.id, answer);
    this.#sendMessage(message);
    return answer.promise;
  }

  /** @param {TabMessage} message */
  #sendMessage(message) {
    this.#channel.postMessage(message);
  }

  /** @param {WorkerMessage} message */
  #handleMessage(message) {
    if (message.type === "ready") {
      this.#recordNetwork(message.isOnline);
      this.#onRestart?.();
      this.#rejectCalls("the device has restarted");
      this.#worker.resolve(message.worker);
      this.#worker = Promise.withResolvers();
      return this.#worker.resolve(message.worker);
    }
    const answer = this.#answers.get(message.id);
    this.#answers.delete(message.id);
    if (message.error === undefined) answer?.resolve(message);
    else answer?.reject(new TypeError(message.error));
  }

  /** @param {string} reason */
  #rejectCalls(reason) {
    for (const answer of this.#answers.values()) answer.reject(new TypeError(reason));
    this.#answers.clear();
  }
}
