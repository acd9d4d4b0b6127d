// Everyday use of the page: drafts, scrolling, touch, lists and links.

import assert from "node:assert/strict";
import { test } from "node:test";
import { DESKTOP, clickButton, clickPostAction, findPost, listTexts, openGarden } from "./page-support.js";
import { waitUntil } from "./support.js";

test("a draft, a reply and an edit outlast a reload and a change of feed", async (context) => {
  const { page, input } = await openGarden(context, 2);
  const leaveAndReturn = async () => {
    await page.getByRole("link", { name: "Wu Lin" }).click();
    await page.reload();
    await page.getByRole("link", { name: "Garden" }).click();
  };
  await clickPostAction(page, "Post 1.", "Reply");
  await input.fill("My reply");
  await leaveAndReturn();
  await page.getByText("Replying to Wu Lin").waitFor();
  await clickPostAction(page, "Post 1.", "Edit");
  await input.fill("My edit");
  await leaveAndReturn();
  await page.getByText("Editing your post").waitFor();
  await input.press("Enter");
  await findPost(page, "My edit").waitFor();
  assert.equal(await input.inputValue(), "My reply");
});

test("posts that are sent while the daemon is slow or failing each appear once, in order", async (context) => {
  const { page, input } = await openGarden(context, 1);
  /** @type {Promise<import("playwright-core").Route>} */
  const firstRequest = new Promise((resolve) => page.route("**/posts", resolve, { times: 1 }));
  await input.pressSequentially("One\nTwo\n");
  assert.deepEqual(await page.locator(".pending").allTextContents(), ["OneSending…", "TwoSending…"]);
  // The daemon takes the post, and its response is lost.
  await (await firstRequest).fetch();
  await (await firstRequest).abort();
  await findPost(page, "Two").getByText("On this device").waitFor();
  assert.deepEqual(await listTexts(page), ["Post 0.", "One", "Two"]);
});

test("a shortened timeline follows new posts, which have links, quotes and after midnight dates", async (context) => {
  const { device, path, ids, page, input } = await openGarden(context, 200);
  await clickPostAction(page, "Post 199.", "Reply");
  await input.fill("1\n2\n3\n4");
  const text = "See https://example.test/a?b=1. Not javascript:alert(1)";
  await device.callApi("POST", `${path}/posts`, { text, reply_to: ids[0] });
  const post = findPost(page, text);
  await post.getByRole("button", { name: "Wu Lin: Post 0." }).waitFor();
  const [postBox, timelineBox] = [await post.boundingBox(), await page.locator(".timeline").boundingBox()];
  assert.ok(postBox && timelineBox && postBox.y + postBox.height <= timelineBox.y + timelineBox.height);
  assert.equal(await post.getByRole("link").getAttribute("href"), "https://example.test/a?b=1");

  await page.clock.setFixedTime(Date.now() + 24 * 3600 * 1000);
  await post.locator("time", { hasText: /20\d\d/ }).waitFor();
});

test("a first tap on a post shows its actions and presses none", async (context) => {
  const { page } = await openGarden(context, 3, {
    viewport: { width: 360, height: 680 },
    hasTouch: true,
    isMobile: true,
  });
  await findPost(page, "Post 1.").tap({ position: { x: 300, y: 5 } });
  await findPost(page, "Post 1.").getByRole("button", { name: "Details" }).waitFor();
  await findPost(page, "Post 1.").getByRole("button", { name: "Reply" }).tap();
  await page.getByText("Replying to Wu Lin").waitFor();
  assert.equal(await page.locator("dialog").count(), 0);
});

test("members can be found, arrow keys grant nothing, and leaving shows the feed list", async (context) => {
  const { openPage, addWriter, device, path, page } = await openGarden(context, 1);
  const [writer] = [await addWriter("Li Na"), await addWriter("Zhao Min")];
  await clickButton(page, "Members");
  await page.getByLabel("Find a member").fill("ｚhao");
  await page.getByText("1 of 3 members").waitFor();
  const { digest } = await device.callApi("GET", path);
  for (const key of ["ArrowUp", "ArrowDown", "ArrowDown"]) await page.getByLabel("Role of Zhao Min").press(key);
  assert.equal((await device.callApi("GET", path)).digest, digest);
  await clickButton(page, "Save");
  const listRoles = async () =>
    JSON.stringify(await device.callApi("GET", `${path}/members`), ["members", "name", "role"]);
  await waitUntil("the role has changed", async () => (await listRoles()).includes('"Zhao Min","role":"admin"'));
  assert.match(await listRoles(), /"Li Na","role":"writer"/);

  await writer.callApi("PUT", `${path}/subscription`);
  await writer.callApi("POST", "/sync", { peer: (await device.callApi("GET", "/status")).peer_ticket });
  const writerPage = await openPage(writer, DESKTOP);
  await writerPage.getByRole("link", { name: "Garden" }).click();
  for (const label of ["Members", "Leave this feed", "Leave this feed", "Devices"])
    await clickButton(writerPage, label);
  await writerPage.getByText("This device", { exact: true }).waitFor();
  assert.equal(await writerPage.getByText("That did not work").count(), 0);
});

test("the feed list has recent feeds first, and tells equal names apart", async (context) => {
  const { device, page } = await openGarden(context, 1);
  for (const name of ["Garden", "Zoo"]) await device.callApi("POST", "/feeds", { name });
  await page.getByRole("link", { name: "Zoo" }).waitFor();
  const names = await page.locator("nav a .name").allTextContents();
  assert.deepEqual([names[0], ...names.slice(1).sort()], ["Zoo", "Garden (1)", "Garden (2)", "Wu Lin"]);
});
