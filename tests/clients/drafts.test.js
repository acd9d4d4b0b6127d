// What a person has typed, attached or sent is published once, or is still offered to them.

import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer } from "node:http";
import { test } from "node:test";
import {
  attachFile,
  clickButton,
  clickPostAction,
  findPost,
  listTexts,
  openGarden,
  openSecondTab,
  publishPost,
  readPageStorage,
} from "./page-support.js";
import { waitUntil } from "./support.js";

test("tabs share a draft, and one sends the queued post of a tab that has closed", async (context) => {
  const { page, input } = await openGarden(context, 1);
  const tab = await openSecondTab(page);
  const tabInput = tab.locator(".composer textarea");
  await input.fill("Typed in the first");
  await waitUntil("the draft is shared", async () => (await tabInput.inputValue()) === "Typed in the first");
  await page.route("**/posts", () => {});
  await input.press("Enter");
  await tab.locator(".pending").waitFor();
  await page.close();
  await tabInput.pressSequentially("x");
  await findPost(tab, "Typed in the first").waitFor();
  await tab.reload();
  await findPost(tab, "Typed in the first").waitFor();
  assert.deepEqual([await listTexts(tab), await tabInput.inputValue()], [["Post 0.", "Typed in the first"], "x"]);
});

for (const isPortFixed of [false, true]) {
  test(`a page and its drafts outlast restarts of a daemon with ${isPortFixed ? "a fixed" : "the default"} port`, async (context) => {
    const { device, page, input } = await openGarden(context, 1);
    const apiAddress = isPortFixed ? new URL(page.url()).host : undefined;
    await device.kill();
    await page.locator(".connection", { hasText: "Not answering" }).waitFor();
    await input.pressSequentially("Queued\nDraft");
    await device.start(apiAddress);
    await findPost(page, "Queued").waitFor();
    await device.kill();
    await device.start(apiAddress);
    await page.goto("about:blank");
    await page.goto((await device.runCommand("web")).url);
    await page.getByRole("link", { name: "Garden" }).click();
    await findPost(page, "Queued").waitFor();
    assert.deepEqual([await listTexts(page), await input.inputValue()], [["Post 0.", "Queued"], "Draft"]);
  });
}

test("a program that takes the daemon's port gets no token and no post, even if it relays to the daemon", async (context) => {
  const { device, page, input } = await openGarden(context, 1);
  await device.kill();
  await page.locator(".connection", { hasText: "Not answering" }).waitFor();
  await input.pressSequentially("Private\n");
  /** @type {string[]} */
  const requests = [];
  let daemonUrl = "";
  const server = createServer(async (request, response) => {
    if (daemonUrl) requests.push(`${request.url} ${request.headers.authorization}`);
    else assert.equal(request.headers.authorization, undefined);
    const answer = daemonUrl ? await fetch(daemonUrl + request.url).catch(() => null) : null;
    response.end(answer ? Buffer.from(await answer.arrayBuffer()) : "{}");
  });
  context.after(() => server.close().closeAllConnections());
  await once(server.listen(Number(new URL(page.url()).port), "127.0.0.1"), "listening");
  await device.start();
  daemonUrl = device.readApiFile().url;
  await waitUntil("the page has tried several times", () => requests.length >= 5);
  for (const request of requests) assert.match(request, /^\/encrypted-token\/\S+ undefined$/);
  assert.deepEqual(await page.locator(".pending").allTextContents(), ["PrivateSending…"]);
});

test("a post with a file is published once if its tab closes before or after the upload", async (context) => {
  const { device, path, page } = await openGarden(context, 1);
  for (const isUploaded of [false, true]) {
    const tab = await openSecondTab(page);
    // The upload gets no response. An intercepted request would be released when its tab closes.
    await tab.evaluate(`const { fetch } = window;
      window.fetch = (path, options) => !path.endsWith("/upload") ? fetch(path, options) : new Promise(async () => {
        if (${isUploaded}) await fetch(path, options);
        window.isWaiting = true;
      }); undefined`);
    await attachFile(tab, "list.txt", Buffer.from("beans"));
    await tab.locator(".composer textarea").pressSequentially(`Uploaded ${isUploaded}\n`);
    await waitUntil("the upload waits", () => tab.evaluate("window.isWaiting"));
    await tab.close();
    await page.reload();
    await findPost(page, `Uploaded ${isUploaded}`).getByText("list.txt").waitFor();
    await page.locator(".pending").waitFor({ state: "detached" });
    assert.equal(await page.locator(".composer textarea").inputValue(), "");
  }
  assert.equal((await device.callApi("GET", path)).post_count, 3);
});

test("a rewrite outlasts a reply, and a file outlasts a change of feed and a reload", async (context) => {
  const { page, input } = await openGarden(context, 2);
  await clickPostAction(page, "Post 0.", "Edit");
  await input.fill("Rewritten");
  await clickPostAction(page, "Post 1.", "Reply");
  await attachFile(page, "list.txt", Buffer.from("beans"));
  await page.getByRole("link", { name: "Wu Lin" }).click();
  await page.getByText("No posts yet").waitFor();
  await page.reload();
  await page.getByRole("link", { name: "Garden" }).click();
  await page.getByText("Unsent edit: Rewritten").waitFor();
  await publishPost(page, "With a file");
  await findPost(page, "With a file").getByText("list.txt").waitFor();
  await clickPostAction(page, "Post 0.", "Edit");
  await input.press("Enter");
  await findPost(page, "Rewritten").waitFor();
});

test("a refused post blocks no other and can be discarded, and a deleted text leaves the storage", async (context) => {
  const { device, ids, page, input } = await openGarden(context, 1);
  await input.fill("x".repeat(70_000));
  await input.press("Enter");
  await publishPost(page, "Later");
  await clickButton(page, "Discard");
  await clickPostAction(page, "Post 0.", "Edit");
  await device.callApi("DELETE", `/posts/${ids[0]}`);
  await page.getByText("Editing your post").waitFor({ state: "detached" });
  assert.equal(await input.inputValue(), "");
  assert.deepEqual(await page.evaluate("Object.keys(localStorage)"), ["tangle.token"]);
  await waitUntil("the storage has only removals", async () => !/"json":"/.test(await readPageStorage(page)));
});

test("a queued post is still offered after its feed is unfollowed", async (context) => {
  const { device, path, page, input } = await openGarden(context, 1);
  await page.route("**/posts", (route) => route.abort());
  await input.pressSequentially("Queued\n");
  await page.locator(".pending").waitFor();
  await device.callApi("DELETE", `${path}/subscription`);
  await page.getByRole("link", { name: "Garden" }).waitFor({ state: "detached" });
  await page.unroute("**/posts");
  await page.locator(".banner", { hasText: "Queued" }).getByRole("button", { name: "Discard" }).click();
  await page.getByText("Queued").waitFor({ state: "detached" });
});

test("a typed rewrite outlasts an admin's removal of its post", async (context) => {
  const { device, ids, page, input } = await openGarden(context, 2);
  await clickPostAction(page, "Post 0.", "Edit");
  await input.fill("Rewritten");
  await clickPostAction(page, "Post 1.", "Edit");
  for (const id of ids) await device.callApi("POST", `/posts/${id}/removals`);
  await page.getByText("Editing your post").waitFor({ state: "detached" });
  await page.reload();
  await page.getByText("Unsent edit: Rewritten").waitFor();
  await waitUntil("the storage lacks the removed text", async () => !/Post 1/.test(await readPageStorage(page)));
});

test("the queued posts of release 7edd28b are sent", async (context) => {
  const { path, page, input } = await openGarden(context, 1);
  const draft = { text: "Draft", editedText: "", mode: {}, pendingPosts: [{ text: "Queued", key: "1-2-3-4" }] };
  const entry = [path.replace("/feeds/", "tangle.draft."), JSON.stringify(draft)];
  await page.evaluate(([key, value]) => localStorage.setItem(key, value), entry);
  await page.reload();
  await findPost(page, "Queued").waitFor();
  assert.equal(await input.inputValue(), "Draft");
});

for (const hasCrashed of [false, true]) {
  test(`a draft and a queued file of release 90e0eba8 are kept${hasCrashed ? " after a crash" : ""}`, async (context) => {
    const { device, path, page, input } = await openGarden(context, 1);
    const [feedId, { identity }] = [path.replace("/feeds/", ""), await device.callApi("GET", "/status")];
    const files = [{ id: "1-1-1-1-1", name: "list.txt", size: 5 }];
    const post = { key: "1-2-3-4-5", order: 1, text: "Queued", files, keepsOriginals: false, feedId, identity };
    const records = {
      [`tangle.draft.${feedId}`]: JSON.stringify({ draftId: "2-2-2-2-2", text: "Draft", mode: {}, files: [] }),
      [`tangle.pending.${post.key}`]: JSON.stringify(post),
    };
    const localRecords = hasCrashed ? { [`tangle.draft.${feedId}`]: '{"text": "Dr"}' } : records;
    await page.evaluate(`import("/js/database.js").then(async ({ openDatabase }) => {
      Object.assign(localStorage, ${JSON.stringify(localRecords)}, { "tangle.draftRevision": ${hasCrashed ? 1 : 2} });
      await openDatabase("tangle.drafts", "snapshots")("readwrite", (store) =>
        store.put({ revision: 2, time: 2, records: ${JSON.stringify(records)} }, "latest"));
      await openDatabase("tangle.attachments", "files")("readwrite", (store) =>
        store.put({ content: new TextEncoder().encode("beans").buffer, type: "text/plain" }, "${files[0].id}"));
    })`);
    await page.reload();
    await findPost(page, "Queued").getByText("list.txt").waitFor();
    await waitUntil("the storage lacks the post", async () => !/Queued|beans/.test(await readPageStorage(page)));
    await page.reload();
    await page.locator(".composer textarea:enabled").waitFor();
    assert.equal(await input.inputValue(), "Draft");
  });
}

test("deleting a post that no relay has promises no restore", async (context) => {
  const { page } = await openGarden(context, 1);
  await clickPostAction(page, "Post 0.", "Delete");
  await page.getByText("no copy will remain").waitFor();
  await page.getByRole("dialog").getByRole("button", { name: "Delete" }).click();
  await clickPostAction(page, "Deleted by its author", "Restore");
  await page.getByText("so it is not restored").waitFor();
  await findPost(page, "Deleted by its author").waitFor();
});
