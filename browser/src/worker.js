// Every tab starts this worker. The one that gets the lock runs the device, and answers all tabs.

/** @import { HostResponse } from "./wasm/tangle.js" */
/** @import { Announcement, TabMessage, WorkerMessage } from "./messages.js" */
import { FilePool } from "./file-pool.js";
import initialize, { Host } from "./wasm/tangle.js";

const WORKER_ID = crypto.randomUUID(); /** The time in which the tabs learn why a start has failed. */
const FAILURE_REPORT_DELAY_MS = 200;
/** The network setting, which the tabs pass from one worker to the next. */
let isOnline = true;

/** One tab's requests. */
class TabSession {
  isVisible = true;
  /** @type {Map<number, HostResponse>} The responses whose bodies have not ended. */
  #responses = new Map();
  #channel;
  #host;
  #name;

  /**
   * @param {string} tab
   * @param {Promise<Host>} host
   * @param {string} name
   */
  constructor(tab, host, name) {
    this.#name = name;
    this.#channel = new BroadcastChannel(tab);
    this.#host = host;
    this.#sendMessage({ type: "ready", worker: WORKER_ID, isOnline });
  }

  /** @param {Exclude<TabMessage, {type: "state"}>} message */
  async handleMessage(message) {
    const { id } = message;
    try {
      if (message.type === "request") {
        // Another worker may have carried the request out before it ended.
        if (message.worker !== WORKER_ID) return;
        const response = await (
          await this.#host
        ).handleRequest(message.method, message.path, message.headers, message.body);
        this.#responses.set(id, response);
        if (/^\/v1\/(network|identity)/.test(message.path)) await this.#announceNetwork();
        this.#sendMessage({ type: "answer", id, status: response.status, contentType: response.contentType });
      } else if (message.type === "restart") {
        reportError(new Error("a tab has asked for a restart"));
      } else {
        const chunk = message.type === "read" ? await this.#responses.get(id)?.readChunk() : undefined;
        if (!chunk) this.#endResponse(id);
        this.#sendMessage({ type: "answer", id, chunk });
      }
    } catch (error) {
      this.#endResponse(id);
      this.#sendMessage({ type: "answer", id, error: error instanceof Error ? error.message : String(error) });
    }
  }

  async #announceNetwork() {
    isOnline = await (await this.#host).isOnline();
    const channel = new BroadcastChannel(`tangle/${this.#name}`);
    channel.postMessage(/** @satisfies {Announcement} */ ({ type: "network", isOnline }));
    channel.close();
  }

  close() {
    for (const id of this.#responses.keys()) this.#endResponse(id);
  }

  /** @param {number} id */
  #endResponse(id) {
    this.#responses.get(id)?.cancel();
    this.#responses.delete(id);
  }

  /** @param {WorkerMessage} message */
  #sendMessage(message) {
    this.#channel.postMessage(message);
  }
}

/** @type {(address: string, relayUrls: Record<string, string>) => string} */
function resolveRelayUrl(address, relayUrls) {
  if (Object.hasOwn(relayUrls, address)) return relayUrls[address];
  if (location.protocol === "http:") return `ws://${address}`;
  return `wss://${address.replace(/:(\d+)$/, "/tangle/$1")}`;
}

/** @type {(name: string, relayUrls: Record<string, string>) => Promise<never>} */
function runDevice(name, relayUrls) {
  const host = Promise.all([FilePool.open(name), initialize()]).then(([pool]) =>
    Host.open(pool, (/** @type {string} */ address) => resolveRelayUrl(address, relayUrls), isOnline),
  );
  // The waiting requests get the error first. The tab then replaces this worker, which releases the lock.
  host.catch((error) => setTimeout(() => reportError(error), FAILURE_REPORT_DELAY_MS));
  /** @type {Map<string, TabSession>} */
  const sessions = new Map();
  const updateBackground = async () =>
    (await host).setBackground(![...sessions.values()].some((session) => session.isVisible));
  /** @param {string} tab */
  const addSession = (tab) => {
    const session = new TabSession(tab, host, name);
    sessions.set(tab, session);
    // The tab holds this lock for as long as it exists.
    void navigator.locks.request(tab, () => {
      sessions.delete(tab);
      session.close();
      return updateBackground();
    });
    return session;
  };
  const channel = new BroadcastChannel(`tangle/${name}`);
  channel.onmessage = async (/** @type {MessageEvent<TabMessage | Announcement>} */ { data: message }) => {
    if (!("tab" in message)) return;
    const session = sessions.get(message.tab) ?? addSession(message.tab);
    if (message.type !== "state") return session.handleMessage(message);
    session.isVisible = message.isVisible;
    await updateBackground();
  };
  channel.postMessage(/** @satisfies {Announcement} */ ({ type: "started" }));
  return new Promise(() => {});
}

onmessage = ({ data: { options, ...setting } }) => {
  isOnline = setting.isOnline;
  if (options) void navigator.locks.request(`tangle/${options.name}`, () => runDevice(options.name, options.relayUrls));
};
