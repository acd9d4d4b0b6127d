// A tangle device in a browser. All tabs of an origin that open the same name share it.

/** @import { Device, DeviceOptions } from "./index.js" */
/** @import { Announcement, TabMessage, WorkerMessage } from "./messages.js" */
/** @typedef {Extract<WorkerMessage, {type: "answer"}>} Answer */
import { FilePool } from "./file-pool.js";

const RESTART_DELAY_MS = 1000;

/** @type {(options?: DeviceOptions) => Promise<Device>} */
export async function openDevice({ name = "tangle", relayUrls = {} } = {}) {
  if (!isSecureContext) throw new Error("a tangle device needs a page on HTTPS or on localhost");
  const tab = crypto.randomUUID();
  await new Promise((resolve) => navigator.locks.request(tab, () => new Promise(() => resolve(undefined))));
  return new WorkerClient(tab, { name, relayUrls });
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
    const request = new Request(path, options);
    const [tab, id, body] = [this.#tab, this.#requestCount++, new Uint8Array(await request.arrayBuffer())];
    const { pathname, search } = new URL(request.url);
    const details = { method: request.method, path: pathname + search, headers: [...request.headers].flat(), body };
    const worker = await this.#worker.promise;
    const { status, contentType = "" } = await this.#callWorker({ tab, type: "request", worker, id, ...details });
    const stream = new ReadableStream({
      pull: async (controller) => {
        if (worker !== (await this.#worker.promise)) throw new TypeError("the device has restarted");
        const { chunk } = await this.#callWorker({ tab, type: "read", id });
        return chunk ? controller.enqueue(chunk) : controller.close();
      },
      cancel: () => this.#sendMessage({ tab, type: "cancel", id }),
    });
    return new Response(status === 204 ? null : stream, { status, headers: { "Content-Type": contentType } });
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
    worker.postMessage({ options: this.#options, isOnline: !sessionStorage.getItem(this.#getOfflineKey()) });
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

  #getOfflineKey() {
    return `tangle/${this.#options.name}/offline`;
  }

  /** @param {boolean} isOnline It applies if this tab takes the device over, also after a reload. */
  #recordNetwork(isOnline) {
    sessionStorage.setItem(this.#getOfflineKey(), isOnline ? "" : "true");
    this.#ownWorker?.postMessage({ isOnline });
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
