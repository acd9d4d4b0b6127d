# Requires: chromium browser-app
"""In a browser, one transient read error counts as proof of data loss, and the store discards intact data.

The File System Standard has `FileSystemSyncAccessHandle.read` return the bytes read so far, or 0, if the read
fails, and Firefox does that. `BrowserPool::read_at` (crates/tangle-device/src/handle/platform/browser.rs) reports
every short read as `UnexpectedEof`, which `is_data_loss` (crates/tangle-store/src/disk/mod.rs) takes for a
truncated file.

Steps:
1. Create an identity without a network, and publish 5 posts and one with an attachment. Close and open the tab.
2. While the timeline and the attachment are read once, `read` fails as the standard specifies: it returns 0. A
prefix of the served `worker.js` injects that. No file changes.
3. End the fault, close and open the tab, and read both again.

Expected: the reads during the fault fail and change nothing, so all 6 posts and the file are there afterwards.
With the bug: the store "repairs" the feed by truncating it. The timeline is empty, and the posts are unknown for
good.

`--control` makes `read` throw instead, as Chromium does.
"""

from browser import run_browser_test
from harness import require

TEST = """
const ATTACHMENT_BYTES = 100000;
async function runTest() {
  const faults = new BroadcastChannel("faults");
  const setFault = (mode) => (faults.postMessage(mode), sleep(200));
  let tab = await openTab();
  await tab.call("POST", "/identity", { name: "author" });
  const feed = (await tab.call("POST", "/feeds", { name: "notes" })).body.id;
  for (let index = 0; index < 5; index++) await tab.call("POST", `/feeds/${feed}/posts`, { text: `post ${index}` });
  const form = new (tab.window.FormData)();
  form.append("file", new (tab.window.Blob)([new Uint8Array(ATTACHMENT_BYTES)]), "photo.jpg");
  const post = (await (await tab.device.fetch(`/v1/feeds/${feed}/posts/upload`, { method: "POST", body: form })).json()).id;
  const readFeed = async () => {
    const download = tab.device.fetch(`/v1/posts/${post}/attachments/0`).then(async (response) =>
      response.ok ? (await response.arrayBuffer()).byteLength : (await response.json()).detail);
    const attachment = await download.catch((error) => error.message);
    const page = await tab.call("GET", `/feeds/${feed}/posts`);
    return { attachment, posts: page.body?.posts?.length ?? page.error ?? page.body.detail };
  };
  await tab.close();
  tab = await openTab();
  await log("before the fault: " + JSON.stringify(await readFeed()));
  await setFault(IS_CONTROL ? "throw" : "short");
  await log("during the fault: " + JSON.stringify(await readFeed()));
  await setFault("none");
  await sleep(3000);
  await tab.close();
  tab = await openTab();
  const result = await readFeed();
  await log("after the fault and a restart: " + JSON.stringify(result));
  return result.posts === 6 && result.attachment === ATTACHMENT_BYTES;
}
"""
WORKER_PREFIX = b"""
let faultMode = "none";
new BroadcastChannel("faults").onmessage = ({ data }) => (faultMode = data);
const readFile = FileSystemSyncAccessHandle.prototype.read;
FileSystemSyncAccessHandle.prototype.read = function (...parameters) {
  if (faultMode === "throw") throw new DOMException("Failed to read the content", "InvalidStateError");
  return faultMode === "short" ? 0 : readFile.apply(this, parameters);
};
"""


def inject_fault(path: str, content: bytes) -> bytes:
    return WORKER_PREFIX + content if path == "/device/worker.js" else content


require(run_browser_test(TEST, inject_fault), "posts or the attachment are lost after the read errors have ended")
