// Records the API calls of browser and native devices as a history for `tangle-lab check`.

/** @import { Phone } from "./browser-support.js" */
/** @import { Device } from "./support.js" */
import assert from "node:assert/strict";
import { appendFileSync } from "node:fs";
import { APP_URL } from "./browser-support.js";

/**
 * @typedef {object} DeviceProcess
 * @property {() => Promise<void>} start
 * @property {() => Promise<void>} kill
 * @property {(path: string, options: RequestInit) => Promise<{status: number, text: string}>} sendRequest
 */

const EXPORT_HEADER_BYTES = 15;
const HASH_BYTES = 32;

export const getTimeUs = () => Math.round((performance.timeOrigin + performance.now()) * 1000);
/** @type {(id: string) => string} */
const abbreviateId = (id) => id.slice(0, 12);
/** @type {(post: any) => boolean} */
const isTextPending = (post) => ["missing", "awaiting_key"].includes(post.pending_edit ?? post.state);

/** @type {(historyPath: string, type: string, fields?: object, startUs?: number) => void} */
export function appendRecord(historyPath, type, fields, startUs = getTimeUs()) {
  const record = { start_us: startUs, end_us: getTimeUs(), device: "", type, ...fields };
  appendFileSync(historyPath, `${JSON.stringify(record)}\n`);
}

/**
 * Reads an event stream until it has been idle for 2 s. Pages evaluate this function's source, so it captures nothing.
 * @param {Response} response
 */
async function readResponse(response) {
  const { status, headers, body } = response;
  if (!body || headers.get("Content-Type") !== "text/event-stream") return { status, text: await response.text() };
  const reader = body.pipeThrough(new TextDecoderStream()).getReader();
  for (let text = ""; ;) {
    const timer = setTimeout(() => reader.cancel().catch(console.warn), 2000);
    const { value, done } = await reader.read().finally(() => clearTimeout(timer));
    if (done) return { status, text };
    text += value;
  }
}

/** @type {(device: Device) => DeviceProcess} */
export const createNativeProcess = (device) => ({
  start: () => device.start(),
  kill: () => device.kill(),
  async sendRequest(path, options) {
    const { url, token } = device.readApiFile();
    const headers = { ...options.headers, Authorization: `Bearer ${token}` };
    return readResponse(await fetch(url + path, { ...options, headers }));
  },
});

/** @type {(phone: Phone) => Promise<DeviceProcess>} */
export async function startBrowserProcess(phone) {
  let page = await phone.openPage(APP_URL);
  return {
    start: async () => void (page = await phone.openPage(APP_URL)),
    kill: () => phone.kill(),
    sendRequest: (...parameters) =>
      page.evaluate(`import("/js/backend.js")
        .then(({ backend }) => backend.fetch(...${JSON.stringify(parameters)})).then(${readResponse})`),
  };
}

/** An error of any method means that the call's outcome is unknown. */
export class RecordingClient {
  savedCount = 0;
  #historyPath;
  #eventCursor = "0";
  /** @type {string[]} */
  #feeds = [];
  /** @type {{feed: string, text: string} | undefined} */
  #unresolvedPublish;
  /** @type {Set<string>} */
  #unsavedIds = new Set();
  /** @type {Set<string>} */
  #recordedContents = new Set();

  /**
   * @param {string} name
   * @param {DeviceProcess} process
   * @param {string} historyPath
   */
  constructor(name, process, historyPath) {
    this.name = name;
    this.process = process;
    this.#historyPath = historyPath;
  }

  /** @type {(type: string, fields?: object, startUs?: number) => void} */
  recordOperation(type, fields, startUs) {
    appendRecord(this.#historyPath, type, { device: this.name, ...fields }, startUs);
  }

  /** @type {(method: string, path: string, body?: object, headers?: object) => ReturnType<DeviceProcess["sendRequest"]>} */
  #sendRequest(method, path, body, headers) {
    const options = { method, body: JSON.stringify(body), headers: { "Content-Type": "application/json", ...headers } };
    return this.process.sendRequest(`/v1${path}`, options);
  }

  /** @type {(method: string, path: string, body?: object) => Promise<any>} */
  async callApi(method, path, body) {
    const { status, text } = await this.#sendRequest(method, path, body);
    assert.ok(status < 300, `${this.name}: ${method} ${path}: ${text}`);
    return text && JSON.parse(text);
  }

  /** @param {string[]} feeds Returns the device's status. */
  async recordAccount(feeds) {
    const status = await this.callApi("GET", "/status");
    this.#feeds = feeds;
    this.recordOperation("device", { identity: status.identity, key: status.key, feeds });
    return status;
  }

  /** @param {string} feed After an unknown outcome, it repeats that publish with its idempotency key instead. */
  async publishPost(feed) {
    const startUs = getTimeUs();
    const request = (this.#unresolvedPublish ??= { feed, text: `${this.name}-${startUs}` });
    this.recordOperation("publish_request", request, startUs);
    const [body, headers] = [{ text: request.text }, { "Idempotency-Key": request.text }];
    const { status, text } = await this.#sendRequest("POST", `/feeds/${request.feed}/posts`, body, headers);
    assert.ok(status < 300 || status === 403, `${this.name}: the publish failed: ${text}`);
    this.#unresolvedPublish = undefined;
    if (status === 403) return this.recordOperation("publish_refused", request, startUs);
    const id = abbreviateId(JSON.parse(text).id);
    this.#unsavedIds.add(id);
    this.recordOperation("publish_accepted", { ...request, id, is_saved: JSON.parse(text).is_saved === true }, startUs);
  }

  /** @param {number} limit The number of newest unsaved posts to read. */
  async pollUnsavedPosts(limit) {
    for (const id of [...this.#unsavedIds].slice(-limit)) {
      const startUs = getTimeUs();
      const { feed, verdict, is_saved, parents } = await this.callApi("GET", `/posts/${id}`);
      this.recordOperation("post_state", { feed, id, verdict, is_saved, parents: parents.map(abbreviateId) }, startUs);
      if (is_saved && this.#unsavedIds.delete(id)) this.savedCount += 1;
    }
  }

  async readStatus() {
    const startUs = getTimeUs();
    const { unsaved_count, is_revoked } = await this.callApi("GET", "/status");
    this.recordOperation("outbox", { unsaved_count }, startUs);
    if (is_revoked) this.recordOperation("revocation_seen");
  }

  /** @param {any} post Returns its abbreviated ID. */
  #recordContent(post) {
    const { feed, identity, key, text } = post;
    const content = { id: abbreviateId(post.id), feed, identity, key, text };
    if (!isTextPending(post) && !this.#recordedContents.has(JSON.stringify(content))) {
      this.#recordedContents.add(JSON.stringify(content));
      this.recordOperation("post_content", content);
    }
    return content.id;
  }

  /** @type {(feed: string, isReadBack?: boolean) => Promise<void>} */
  async readTimeline(feed, isReadBack = false) {
    const [startUs, path] = [getTimeUs(), `/feeds/${feed}`];
    const { digest, post_count, is_current } = await this.callApi("GET", path);
    let page = await this.callApi("GET", `${path}/posts?limit=1000`);
    const posts = [...page.posts];
    while (page.next) {
      page = await this.callApi("GET", `${path}/posts?limit=1000&after=${page.next}`);
      posts.push(...page.posts);
    }
    /** @type {(predicate: (post: any) => boolean) => string[]} */
    const selectIds = (predicate) => posts.filter(predicate).map(({ id }) => abbreviateId(id));
    const timeline = {
      summary: { feed, digest, post_count, is_current },
      is_stable: (await this.callApi("GET", path)).digest === digest,
      is_read_back: isReadBack,
      ids: posts.map((post) => this.#recordContent(post)),
      labelled_ids: selectIds((post) => post.concurrent_with_revocation),
      deleted_ids: selectIds((post) => !post.text && !isTextPending(post)),
      pending_ids: selectIds(isTextPending),
    };
    this.recordOperation("timeline", timeline, startUs);
  }

  /** Resumes the event stream after the last recorded event. */
  async readEvents() {
    const [startUs, posts] = [getTimeUs(), /** @type {string[][]} */ ([])];
    const { status, text } = await this.#sendRequest("GET", `/events?after=${this.#eventCursor}`);
    assert.equal(status, 200, text);
    for (const block of text.split("\n\n").slice(0, -1)) {
      const { id, event, data } = Object.fromEntries(
        [...block.matchAll(/^(\w+): ?(.*)/gm)].map((match) => match.slice(1)),
      );
      const post = event === "post" && JSON.parse(data);
      if (this.#feeds.includes(post.feed)) posts.push([post.feed, this.#recordContent(post)]);
      this.#eventCursor = id ?? this.#eventCursor;
    }
    this.recordOperation("events", { posts, cursor: this.#eventCursor, is_complete: true }, startUs);
  }
}

/**
 * Records the chunks of `device`'s export of `feed`, to which the checker applies the reference rules.
 * @type {(historyPath: string, device: Device, feed: string) => Promise<void>}
 */
export async function recordSignedPosts(historyPath, device, feed) {
  const { url, token } = device.readApiFile();
  const response = await fetch(`${url}/v1/export?feed=${feed}`, { headers: { Authorization: `Bearer ${token}` } });
  assert.equal(response.status, 200);
  let records = Buffer.from(await response.arrayBuffer()).subarray(EXPORT_HEADER_BYTES);
  while (records.readUInt32LE() > 0) {
    const payload = records.subarray(4, 4 + records.readUInt32LE());
    appendRecord(historyPath, "signed_posts", { feed, stream: payload.toString("hex", HASH_BYTES) });
    records = records.subarray(4 + payload.length + HASH_BYTES);
  }
}
