// Every tab starts this worker. The one that gets the lock runs the device, and answers all tabs.

/** @import { HostResponse } from "./wasm/tangle.js" */
/** @import { Announcement, TabMessage, WorkerMessage } from "./messages.js" */
import { FilePool } from "./file-pool.js";
import initialize, { Host } from "./wasm/tangle.js";

const WORKER_ID = crypto.randomUUID();

/** One tab's requests. */
class TabSession {
  isVisible = true;
  /** @type {Map<number, HostResponse>} The responses whose bodies have not ended. */
  #responses = new Map();
  #channel;
  #host;

  /**
   * @param {string} tab
   * @param {Promise<Host>} host
   */
  constructor(tab, host) {
    this.#channel = new BroadcastChannel(tab);
    this.#host = host;
    this.#sendMessage({ type: "ready", worker: WORKER_ID });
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
        this.#sendMessage({ type: "answer", id, status: response.status, contentType: response.contentType });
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
    Host.open(pool, (/** @type {string} */ address) => resolveRelayUrl(address, relayUrls)),
  );
  /** @type {Map<string, TabSession>} */
  const sessions = new Map();
  const updateBackground = async () =>
    (await host).setBackground(![...sessions.values()].some((session) => session.isVisible));
  /** @param {string} tab */
  const addSession = (tab) => {
    const session = new TabSession(tab, host);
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
  channel.onmessage = async (/** @type {MessageEvent<TabMessage>} */ { data: message }) => {
    const session = sessions.get(message.tab) ?? addSession(message.tab);
    if (message.type !== "state") return session.handleMessage(message);
    session.isVisible = message.isVisible;
    await updateBackground();
  };
  channel.postMessage(/** @satisfies {Announcement} */ ({ type: "started" }));
  return new Promise(() => {});
}

onmessage = ({ data: { name, relayUrls } }) =>
  navigator.locks.request(`tangle/${name}`, () => runDevice(name, relayUrls));
