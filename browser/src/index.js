// A tangle device in a browser. All tabs of an origin that open the same name share it.

/** @import { Device, DeviceOptions } from "./index.js" */
/** @import { Announcement, TabMessage, WorkerMessage } from "./messages.js" */
/** @typedef {Extract<WorkerMessage, {type: "answer"}>} Answer */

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
  #requestCount = 0;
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
    new BroadcastChannel(tab).onmessage = ({ data }) => this.#handleMessage(data);
    this.#channel = new BroadcastChannel(`tangle/${options.name}`);
    const sendState = () => this.#sendMessage({ tab, type: "state", isVisible: !document.hidden });
    this.#channel.onmessage = (/** @type {MessageEvent<Announcement | TabMessage>} */ { data }) =>
      data.type === "started" && sendState();
    document.addEventListener("visibilitychange", sendState);
    sendState();
    this.#startWorker(options);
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

  requestPersistence() {
    return navigator.storage.persist();
  }

  /** @param {Required<DeviceOptions>} options */
  #startWorker(options) {
    const worker = new Worker(new URL("./worker.js", import.meta.url), { type: "module" });
    worker.postMessage(options);
    // The store survives any interruption, so a worker that has trapped is replaced.
    worker.onerror = ({ message = "its script could not be loaded" }) => {
      worker.onerror = null;
      worker.terminate();
      this.#rejectCalls(`the device has failed: ${message}`);
      setTimeout(() => this.#startWorker(options), RESTART_DELAY_MS);
    };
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
