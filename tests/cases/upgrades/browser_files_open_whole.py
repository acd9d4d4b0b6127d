# Requires: chromium browser-app
# Variants: --format-3 --format-5 --released
"""The files that a browser device of store format 2 wrote to its origin-private file system open whole.

The fixture has an encrypted feed with a reply, an edit, a deleted post and an attachment, all of them unsaved.
`--format-3` and `--format-5` take the fixtures of those store formats, and `--released` that of 5e1c89f8.
`--write FILE` writes a fixture with the present build.
"""

import json
import sys
from pathlib import Path

from browser import run_browser_test
from harness import require

STORE_VERSION = next((version for version in (3, 5) if f"--format-{version}" in sys.argv), 2)
FIXTURE_NAME = "version-5/5e1c89f8" if "--released" in sys.argv else f"version-{STORE_VERSION}"
FIXTURE_PATH = Path(__file__).resolve().parents[3] / "crates/tangle/tests/fixtures" / FIXTURE_NAME / "browser.json"
HELPERS = """
const openDirectory = async () => (await navigator.storage.getDirectory()).getDirectoryHandle("tangle", { create: true });
async function describeDevice(tab) {
  const { identity, key, unsaved_count } = (await tab.call("GET", "/status")).body;
  const { name, digest } = (await tab.call("GET", "/feeds/Notes")).body;
  const { posts } = (await tab.call("GET", "/feeds/Notes/posts")).body;
  const file = await (await tab.device.fetch(`/v1/posts/${posts[0].id}/attachments/0`)).text();
  const rows = posts.map((post) => [post.id, post.timestamp, post.state, post.text, post.reply_to]);
  return { identity, key, unsaved_count, name, digest, posts: rows, file };
}
"""
WRITER = """
async function runTest() {
  const tab = await openTab();
  await tab.call("POST", "/identity", { name: "Wu Lin" });
  const feed = (await tab.call("POST", "/feeds", { name: "Notes" })).body.id;
  const form = new tab.window.FormData();
  form.append("file", new tab.window.Blob(["file content ".repeat(100)]), "notes.txt");
  const upload = await tab.device.fetch(`/v1/feeds/${feed}/posts/upload`, { method: "POST", body: form });
  const publish = async (post) => (await tab.call("POST", `/feeds/${feed}/posts`, post)).body.id;
  const reply = await publish({ text: "reply", reply_to: (await upload.json()).id });
  await tab.call("PATCH", `/posts/${reply}`, { text: "你好" });
  await tab.call("DELETE", `/posts/${await publish({ text: "deleted" })}`);
  const [device, files] = [await describeDevice(tab), {}];
  await tab.close();
  for await (const [name, handle] of await openDirectory()) {
    files[name] = new Uint8Array(await (await handle.getFile()).arrayBuffer()).toBase64();
  }
  return { device, files };
}
"""
READER = """
async function runTest() {
  for (const [name, content] of Object.entries(FILES)) {
    const stream = await (await (await openDirectory()).getFileHandle(name, { create: true })).createWritable();
    await stream.write(Uint8Array.from(atob(content), (character) => character.charCodeAt(0)));
    await stream.close();
  }
  return describeDevice(await openTab());
}
"""

if "--write" in sys.argv:
    Path(sys.argv[-1]).write_text(json.dumps(run_browser_test(HELPERS + WRITER)))
else:
    fixture = json.loads(FIXTURE_PATH.read_text())
    device = run_browser_test(f"const FILES = {json.dumps(fixture['files'])}; {HELPERS} {READER}")
    require(device == fixture["device"], f"the device shows {device}, expected {fixture['device']}")
