// What the daemon's page shows and sends: unread counts, links, files and lists.

import assert from "node:assert/strict";
import { spawnSync } from "node:child_process";
import { test } from "node:test";
import {
  attachFile,
  clickButton,
  closeDialogs,
  findPost,
  openGarden,
  openSecondTab,
  publishPost,
} from "./page-support.js";
import { waitUntil } from "./support.js";

const LOCATION = "GPS 30.59N 114.30E";

/** @param {Buffer} jpeg */
function addLocation(jpeg) {
  const payload = Buffer.from(`Exif\0\0${LOCATION}`);
  return Buffer.concat([
    jpeg.subarray(0, 2),
    Buffer.from([0xff, 0xe1, 0, payload.length + 2]),
    payload,
    jpeg.subarray(2),
  ]);
}

test("a location is removed or refused, whatever the file's name", async (context) => {
  const { device, path, page } = await openGarden(context, 1);
  const jpeg = addLocation(await page.screenshot({ type: "jpeg" }));
  const gif = Buffer.from("R0lGODlhAQABAIAAAAAAAP///yH5BAEAAAAALAAAAAABAAEAAAIBRAA7", "base64");
  const comment = Buffer.from([0x21, 0xfe, LOCATION.length, ...Buffer.from(LOCATION), 0]);
  const commentedGif = Buffer.concat([gif.subarray(0, 19), comment, gif.subarray(19), Buffer.from(LOCATION)]);
  for (const name of ["IMG_0001", "photo.gif", "photo.svg"]) await attachFile(page, name, jpeg);
  await attachFile(page, 'say "hi".gif', commentedGif);
  await publishPost(page, "Photos");
  const { id, attachments } = (await device.callApi("GET", `${path}/posts`)).posts.at(-1);
  assert.equal(attachments[3].name, "say _hi_.gif");
  const { url, token } = device.readApiFile();
  for (const index of [0, 1, 2, 3]) {
    const response = await fetch(`${url}/v1/posts/${id}/attachments/${index}`, {
      headers: { Authorization: `Bearer ${token}` },
    });
    const content = Buffer.from(await response.arrayBuffer());
    assert.ok(
      index < 3 ? content.includes("JFIF") && !content.includes(LOCATION) : content.equals(gif),
      `file ${index}`,
    );
  }
  const undecodableFiles = {
    "DSC0001.HIF": "\0\0\0\x18ftypheix\0\0\0\0mif1heix",
    "raw.CR2": "II*\0\x10\0\0\0CR",
    "clip.bin": "\0\0\0\x10ftypmp42\0\0\0\0\0\0\0\x20moov\0\0\0\x18\xa9xyz",
    "udta.mp4": "\0\0\0\x10ftypmp42\0\0\0\0\0\0\0\x08moov\0\0\0\x08mdat\0\0\0\x20udta\0\0\0\x18\xa9xyz",
    "xmp.mp4": "\0\0\0\x10ftypmp42\0\0\0\0\0\0\0\x18uuidexif:GPSLatitude\0\0\0\x08moov\0\0\0\0mdat",
  };
  for (const [name, header] of Object.entries(undecodableFiles)) {
    await attachFile(page, name, Buffer.from(header + LOCATION, "latin1"));
    await clickButton(page, "Send");
    await page.getByText(`cannot remove the location from ${name}`).waitFor();
  }
  assert.equal((await device.callApi("GET", path)).post_count, 2);
  const untaggedVideo = "\0\0\0\x10ftypmp42\0\0\0\0\0\0\0\x0cmdat\xa9xyz\0\0\0\x08moov";
  await attachFile(page, "untagged.mp4", Buffer.from(untaggedVideo, "latin1"));
  await publishPost(page, "Media data that resembles a tag");
});

test("a post stays unread until it has been on the screen", async (context) => {
  const { addWriter, device, path, page } = await openGarden(context, 1);
  const writer = await addWriter("Li Na");
  await writer.callApi("PUT", `${path}/subscription`);
  const peer = (await device.callApi("GET", "/status")).peer_ticket;
  await writer.callApi("POST", "/sync", { peer });
  /** @param {string[]} texts */
  const deliverPosts = async (texts) => {
    await writer.callApi("POST", `${path}/posts/batch`, { posts: texts.map((text) => ({ text })) });
    await writer.callApi("POST", "/sync", { peer });
  };
  const getUnreadCount = async () => (await device.callApi("GET", path)).unread_count;
  await clickButton(page, "Members");
  await deliverPosts(["Behind a dialog"]);
  await page.locator("nav").getByLabel("1 unread").waitFor();
  assert.equal(await getUnreadCount(), 1);
  await closeDialogs(page);
  await waitUntil("the post is read", async () => (await getUnreadCount()) === 0);

  await page.getByRole("link", { name: "Wu Lin" }).click();
  await page.getByText("No posts yet").waitFor();
  await deliverPosts(Array.from({ length: 300 }, (_, index) => `<${index}>`));
  await page.getByRole("link", { name: "Garden" }).click();
  await page.locator(".unread").getByText("300 unread").waitFor();
  assert.equal(await getUnreadCount(), 300);
  await clickButton(page, "Show the first");
  await waitUntil("the first posts are read", async () => (await getUnreadCount()) < 300);
  assert.ok((await getUnreadCount()) > 280);
  await clickButton(page, "Mark all as read");
  await waitUntil("all posts are read", async () => (await getUnreadCount()) === 0);
});

test("showing a deletion starts its retention period in a feed without unread posts", async (context) => {
  const { harness, device, page } = await openGarden(context, 1);
  const laptop = await harness.startDevice("--link", (await device.callApi("POST", "/devices/invites", {})).ticket);
  const feed = await device.callApi("POST", "/feeds", { name: "Notices", is_public: true });
  const text = "ID number 420102199001011234";
  const { id } = await device.callApi("POST", `/feeds/${feed.id}/posts`, { text });
  await device.runCommand("storage", "--retention", "1s");
  await page.getByRole("link", { name: "Notices" }).click();
  await findPost(page, text).waitFor();
  const peer = (await device.callApi("GET", "/status")).peer_ticket;
  await laptop.callApi("POST", "/sync", { peer });
  const hasTextOnDisk = () => spawnSync("grep", ["-rqF", text, device.dataDirectory]).status === 0;
  assert.ok(hasTextOnDisk());
  await laptop.callApi("DELETE", `/posts/${id}`);
  await laptop.callApi("POST", "/sync", { peer });
  await findPost(page, "Deleted by its author").waitFor();
  await waitUntil("the text is erased", () => !hasTextOnDisk());
});

test("a double click withdraws one invite", async (context) => {
  const { device, path, page } = await openGarden(context, 1);
  for (let count = 0; count < 3; count++) await device.callApi("POST", `${path}/invites`, {});
  await clickButton(page, "Invite");
  const buttons = page.getByRole("button", { name: "Withdraw" });
  const box = await buttons.first().boundingBox();
  assert.ok(box);
  const clickLow = () => page.mouse.click(box.x + box.width / 2, box.y + box.height - 2);
  await clickLow();
  await waitUntil("the list has changed", async () => (await buttons.count()) === 2);
  await clickLow();
  await closeDialogs(page);
  await publishPost(page, "Done");
  const { invites } = await device.callApi("GET", `${path}/invites`);
  assert.deepEqual(invites.map((/** @type {any} */ invite) => invite.state).sort(), ["open", "open", "withdrawn"]);
});

test("a link has the whole address and none of the sentence", async (context) => {
  const { page } = await openGarden(context, 1);
  const addresses = ["https://münchen.test/ü", "https://a.test/wiki/武汉", "https://a.test/A_(b)", "https://a.test/c"];
  const text = `See ${addresses[0]}, 见${addresses[1]}。${addresses[2]}. (Or ${addresses[3]})`;
  await publishPost(page, text);
  const links = await page.locator("article a").all();
  assert.deepEqual(await Promise.all(links.map((link) => link.getAttribute("href"))), addresses);
});

test("a link keeps its zero-width joiners and non-joiners", async (context) => {
  const { device, path, page } = await openGarden(context, 1);
  const addresses = ["https://a.test/wiki/می\u200cشود", "https://a.test/wiki/ශ්\u200dරී"];
  await device.callApi("POST", `${path}/posts`, { text: `Links: ${addresses.join("\u202e")}` });
  await findPost(page, "Links").waitFor();
  const links = await page.locator("article a").all();
  assert.deepEqual(await Promise.all(links.map((link) => link.getAttribute("href"))), addresses);
});

test("an open photo closes when its post is deleted", async (context) => {
  const { device, path, page } = await openGarden(context, 1);
  await attachFile(page, "photo.jpg", await page.screenshot({ type: "jpeg" }));
  await publishPost(page, "Photo");
  await page.locator(".thumbnail").click();
  await page.locator(".photo").waitFor();
  await device.callApi("DELETE", `/posts/${(await device.callApi("GET", `${path}/posts`)).posts[1].id}`);
  await page.locator(".photo").waitFor({ state: "detached" });
});

test("eight tabs can post, and see the post after the first has closed", async (context) => {
  const { page } = await openGarden(context, 1);
  const tabs = [];
  while (tabs.length < 7) tabs.push(await openSecondTab(page));
  await publishPost(tabs[6], "From the last");
  await page.close();
  await publishPost(tabs[0], "From the second");
  await findPost(tabs[6], "From the second").waitFor();
});

test("eight tabs can post without Web Locks, which an insecure context lacks", async (context) => {
  const { page } = await openGarden(context, 1);
  await page.context().addInitScript("delete Navigator.prototype.locks");
  await page.reload();
  assert.equal(await page.evaluate("navigator.locks"), undefined);
  const tabs = [];
  while (tabs.length < 7) tabs.push(await openSecondTab(page));
  await publishPost(tabs[6], "From the last");
  await page.close();
  await publishPost(tabs[0], "From the second");
  await findPost(tabs[6], "From the second").waitFor();
});

test("thumbnails that wait leave a connection for a post, and load after a failure", async (context) => {
  const { page } = await openGarden(context, 1);
  /** @type {import("playwright-core").Route[]} */
  const waitingRoutes = [];
  await page.route("**/attachments/*", (route) => waitingRoutes.push(route));
  const jpeg = await page.screenshot({ type: "jpeg", clip: { x: 0, y: 0, width: 40, height: 40 } });
  for (let index = 0; index < 6; index++) await attachFile(page, `${index}.jpg`, jpeg);
  await publishPost(page, "Photos");
  await waitUntil("a thumbnail is requested", () => waitingRoutes.length > 0);
  await publishPost(page, "Text");
  // An intercepted request holds no connection, so their number is checked.
  assert.ok(waitingRoutes.length <= 2, `${waitingRoutes.length} thumbnails are waiting`);
  await page.route("**/attachments/*", (route) => route.continue());
  for (const route of waitingRoutes) await route.abort();
  await waitUntil("all are drawn", async () => (await page.locator('.thumbnail canvas[width="40"]').count()) === 6);
});
