# Requires: chromium browser-app
"""One damaged byte in a derived index of a browser device makes its module trap at every start.

A graph page that cannot be read raises a `PageFault` by unwinding (crates/tangle-core/src/paging/mod.rs). The
browser's module is built with `panic = "abort"`, so the fault traps before the store can schedule the rebuild of
the rows. The page restarts the worker, which reads the same page again.

Steps:
1. Create an identity without a network, and a feed with 40,000 posts. Close the tab.
2. In the origin-private file system, flip one bit of the largest `.rows` file.
3. Open a tab, and read the whole feed. Try 8 times. If that works, repeat steps 2 and 3 at the next of 8 offsets.

Expected: the rows are rebuilt from the log, as in the daemon, and the feed has all posts.
With the bug: "the device has failed: Uncaught RuntimeError: unreachable" at every start. Even `GET /v1/status`
fails.

`--control` changes no byte.
"""

from browser import run_browser_test
from harness import require

TEST = """
const POST_COUNT = 40000;
async function findLargestRowsFile() {
  const directory = await (await navigator.storage.getDirectory()).getDirectoryHandle("tangle");
  const table = new Uint8Array(await (await (await directory.getFileHandle("0")).getFile()).arrayBuffer());
  let [offset, largest] = [4, undefined];
  const readVarint = () => {
    for (let [value, factor] = [0, 1]; ; factor *= 128) {
      value += (table[offset] & 127) * factor;
      if (table[offset++] < 128) return value;
    }
  };
  readVarint();
  for (let count = readVarint(); count > 0; count--) {
    const length = readVarint();
    const name = new TextDecoder().decode(table.subarray(offset, (offset += length)));
    const handle = await directory.getFileHandle(String(readVarint()));
    const { size } = await handle.getFile();
    if (name.endsWith(".rows") && size > (largest?.size ?? 0)) largest = { name, handle, size };
  }
  return largest;
}
async function flipBit(handle, position) {
  const [byte] = new Uint8Array(await (await handle.getFile()).slice(position, position + 1).arrayBuffer());
  const stream = await handle.createWritable({ keepExistingData: true });
  await stream.write({ type: "write", position, data: new Uint8Array([byte ^ 1]) });
  await stream.close();
}
async function countPosts(tab, feed) {
  let [postCount, cursor] = [0, ""];
  while (cursor !== null) {
    const page = await tab.call("GET", `/feeds/${feed}/posts?limit=1000&after=${cursor}`, undefined, 20000);
    if (page.status !== 200) return `${page.error ?? page.body.detail} (after ${postCount} posts)`;
    [postCount, cursor] = [postCount + page.body.posts.length, page.body.next];
  }
  return postCount;
}
async function runTest() {
  let tab = await openTab();
  await tab.call("POST", "/identity", { name: "author" });
  const feed = (await tab.call("POST", "/feeds", { name: "notes" })).body.id;
  for (let start = 0; start < POST_COUNT; start += 1000) {
    const posts = Array.from({ length: 1000 }, (_, index) => ({ text: `post ${start + index}` }));
    await tab.call("POST", `/feeds/${feed}/posts/batch`, { posts });
  }
  await sleep(2000);
  for (let index = 0; index < (IS_CONTROL ? 1 : 8); index++) {
    await tab.close();
    const file = await findLargestRowsFile();
    const position = Math.floor((file.size * (2 * index + 1)) / 16);
    if (!IS_CONTROL) await flipBit(file.handle, position);
    tab = await openTab();
    const results = [];
    while (results.length < 8 && results.at(-1) !== POST_COUNT) {
      await sleep(results.length ? 2000 : 0);
      results.push(await countPosts(tab, feed));
    }
    if (results.at(-1) !== POST_COUNT) {
      await sleep(3000);
      const status = await tab.call("GET", "/status");
      await log(`GET /v1/status afterwards: ${status.status ?? status.error}`);
    }
    await log(`${file.name}, offset ${position} of ${file.size}, ${results.length} attempts: ${[...new Set(results)]}`);
    if (results.at(-1) !== POST_COUNT) return false;
  }
  return true;
}
"""

require(run_browser_test(TEST), "the feed cannot be read after one flipped bit in its rows")
