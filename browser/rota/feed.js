// Reads a feed's rota posts from the app's device, and keeps them current.

/** @import { Device } from "tangle-device" */
/** @import { Post } from "./shifts.js" */

const RETRY_DELAY_MS = 1000;

/** @type {(device: Device, path: string, body?: object) => Promise<any>} */
export async function callApi(device, path, body) {
  const response = await device.fetch(`/v1${path}`, body && { method: "POST", body: JSON.stringify(body) });
  if (!response.ok) throw new Error((await response.json()).detail);
  return response.json();
}

/** @type {(device: Device, query: string, signal?: AbortSignal) => AsyncGenerator<{name?: string, data?: string}>} */
export async function* readEvents(device, query, signal) {
  const { body } = await device.fetch(`/v1/events?${query}`, { signal });
  const reader = body?.pipeThrough(new TextDecoderStream()).getReader();
  let buffer = "";
  for (let chunk; (chunk = (await reader?.read())?.value);) {
    const events = (buffer + chunk).split("\n\n");
    buffer = events.pop() ?? "";
    for (const event of events) {
      const lines = event.split("\n");
      const [name, data] = ["event: ", "data: "].map((field) =>
        lines.find((line) => line.startsWith(field))?.slice(field.length),
      );
      yield { name, data };
    }
  }
}

/** @type {(task: () => Promise<void>, signal?: AbortSignal) => Promise<void>} The device restarts when its tab closes. */
export async function repeatTask(task, signal) {
  while (!signal?.aborted) {
    await task().catch((error) => signal?.aborted || console.warn(error));
    await new Promise((resolve) => setTimeout(resolve, RETRY_DELAY_MS));
  }
}

/** @type {(device: Device, feed: string, onChange: (posts: Post[]) => void, signal: AbortSignal) => Promise<void>} */
export function watchPosts(device, feed, onChange, signal) {
  return repeatTask(async () => {
    /** @type {Map<string, Post>} */
    const posts = new Map();
    /** @param {Post} post An erased post has no type any more. Returns whether the rota has changed. */
    const applyPost = (post) => (post.type?.startsWith("rota.") ? posts.set(post.id, post) : posts.delete(post.id));
    let [after, cursor] = ["", ""];
    do {
      const page = await callApi(device, `/feeds/${feed}/posts?limit=1000&after=${after}`);
      page.posts.forEach(applyPost);
      [after, cursor] = [page.next, cursor || page.event_cursor];
    } while (after);
    signal.throwIfAborted();
    onChange([...posts.values()]);
    for await (const { name, data } of readEvents(device, `feed=${feed}&after=${cursor}`, signal)) {
      // Earlier posts have become readable, so the pages are read again.
      if (name === "key") return;
      if (name?.startsWith("post") && data && applyPost(JSON.parse(data))) onChange([...posts.values()]);
    }
  }, signal);
}
