# Requires: chromium browser-app
"""A browser restores an unsaved post from its second copy, and a deletion erases both copies.

Steps:
1. Create an identity without a network, and publish three posts in a public feed. Close the tab.
2. In the origin-private file system, overwrite the first text wherever it is, except in the file `copies`.
3. Open a tab, and read the feed. Delete the second post, and close the tab.

Expected: all three posts are shown, and no file has the deleted text.
"""

from browser import run_browser_test
from harness import require

TEST = """
const TEXTS = ["a", "b", "c"].map((letter) => letter.repeat(300));
async function findText(text) {
  const directory = await (await navigator.storage.getDirectory()).getDirectoryHandle("tangle");
  const files = [];
  for await (const handle of directory.values()) {
    if (handle.kind !== "file") continue;
    const contents = new TextDecoder("latin1").decode(await (await handle.getFile()).arrayBuffer());
    const position = contents.indexOf(text);
    if (position >= 0) files.push({ handle, position, isCopy: contents.startsWith("copy", 512) });
  }
  return files;
}
async function runTest() {
  let tab = await openTab();
  await tab.call("POST", "/identity", { name: "author" });
  const feed = (await tab.call("POST", "/feeds", { name: "notes", is_public: true })).body.id;
  const ids = [];
  for (const text of TEXTS) ids.push((await tab.call("POST", `/feeds/${feed}/posts`, { text })).body.id);
  await tab.close();
  const files = await findText(TEXTS[0]);
  await log("the files with the text are copies: " + files.map((file) => file.isCopy));
  for (const { handle, position } of files.filter((file) => !file.isCopy)) {
    const stream = await handle.createWritable({ keepExistingData: true });
    await stream.write({ type: "write", position, data: new Uint8Array(200) });
    await stream.close();
  }
  tab = await openTab();
  const readTexts = async () => (await tab.call("GET", `/feeds/${feed}/posts`)).body?.posts?.map((post) => post.text);
  let isRestored = false;
  for (let attempt = 0; attempt < 50 && !isRestored; attempt++) {
    await sleep(100);
    isRestored = String(await readTexts()) === String(TEXTS);
  }
  await tab.call("DELETE", `/posts/${ids[1]}`);
  await sleep(3000);
  await tab.close();
  const remainingCount = (await findText(TEXTS[1])).length;
  await log(`isRestored is ${isRestored}, and ${remainingCount} files have the deleted text`);
  return files.some((file) => !file.isCopy) && isRestored && remainingCount === 0;
}
"""

require(run_browser_test(TEST), "the damaged post is not restored, or the deleted text is still stored")
