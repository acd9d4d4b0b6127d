// The web page in headless Chromium. Screenshots go to target/screenshots.

/** @import { Device } from "./support.js" */
import assert from "node:assert/strict";
import { join } from "node:path";
import { test } from "node:test";
import {
  DESKTOP,
  clickButton,
  clickPostAction,
  closeDialogs,
  findPost,
  listTexts,
  publishPost,
  startBrowser,
  takeScreenshot,
} from "./page-support.js";
import { Harness, waitUntil } from "./support.js";

const CHINESE_PHONE = { viewport: { width: 360, height: 680 }, locale: "zh-CN", hasTouch: true, isMobile: true };

test("two people with three devices share a feed, and one device is revoked", async (context) => {
  const { openPage, checkNoFaults } = await startBrowser(context);
  const harness = new Harness(context);
  const owner = await openPage(
    await harness.startDevice("--name", "Wu Lin", "--network", await harness.startNetwork()),
    DESKTOP,
  );
  await clickButton(owner, "New feed");
  await owner.keyboard.type("Community garden\n");
  await owner.getByRole("heading", { name: "Community garden" }).waitFor();
  await publishPost(owner, "The tomatoes are ripe. Come and pick some on Sunday!");
  await findPost(owner, "tomatoes").getByText("Saved").waitFor();

  // A newcomer without a network joins with one code, on a phone and in Chinese.
  await clickButton(owner, "Invite");
  await clickButton(owner, "Create an invite");
  const inviteCode = await owner.locator(".ticket").innerText();
  await takeScreenshot(owner, "invite");
  await closeDialogs(owner);
  const neighbor = await openPage(await harness.startDevice("--name", "赵敏"), CHINESE_PHONE);
  await clickButton(neighbor, "加入");
  await neighbor.getByLabel("邀请码").fill(inviteCode.slice(0, -3));
  await clickButton(neighbor, "加入");
  await neighbor.getByRole("alert").getByText("操作失败").waitFor();
  await neighbor.getByLabel("邀请码").fill(` ${inviteCode}\n`);
  await clickButton(neighbor, "加入");
  await clickPostAction(neighbor, "tomatoes", "回复");
  await publishPost(neighbor, "太好了，我带两个篮子来。");
  await findPost(owner, "篮子").getByRole("button", { name: "Wu Lin: The tomatoes" }).waitFor();

  // A second device is paired with one code.
  await clickButton(owner, "Devices");
  await clickButton(owner, "Link a device");
  await owner.keyboard.type("Old laptop\n");
  const laptop = await openPage(
    await harness.startDevice("--link", await owner.locator(".ticket").innerText()),
    DESKTOP,
  );
  // The owner has read the first reply, and a dialog covers the second.
  await publishPost(neighbor, "明天见。");
  await laptop.getByRole("link", { name: "Community garden" }).getByText("明天见").waitFor();
  await laptop.getByRole("link", { name: "Community garden" }).getByLabel("1 unread").click();
  await laptop.getByLabel("1 unread").waitFor({ state: "detached" });
  await closeDialogs(owner);
  await publishPost(laptop, "Watering starts at six.");

  // Edits, deletions and hiding reach the other devices.
  await clickPostAction(owner, "Watering", "Edit");
  await publishPost(owner, "Watering starts at seven.");
  await findPost(neighbor, "at seven").getByText("已编辑").waitFor();
  await publishPost(neighbor, "门锁密码是 4821");
  await clickPostAction(owner, "4821", "Hide");
  await clickPostAction(neighbor, "管理员已隐藏", "删除");
  await neighbor.getByRole("dialog").getByRole("button", { name: "删除" }).click();
  await findPost(laptop, "Deleted by its author").waitFor();

  // The laptop is stolen and posts offline, while its owner revokes it.
  await clickButton(laptop, "Go offline");
  await laptop.getByRole("button", { name: "Go online" }).waitFor();
  await publishPost(laptop, "Please send me the gate code again.");
  await findPost(laptop, "gate code").getByText("On this device").waitFor();
  await laptop.getByText(/not been saved since .* set to offline/).waitFor();
  await takeScreenshot(laptop, "offline");
  await clickButton(owner, "Devices");
  await owner.locator(".entry", { hasText: "Old laptop" }).getByText("This device was stolen").waitFor();
  await takeScreenshot(owner, "devices");
  await clickButton(owner, "This device was stolen");
  await clickButton(owner, "Revoke");
  await owner.getByText("It had added no device and no member.").waitFor();
  await closeDialogs(owner);
  await clickButton(laptop, "Go online");
  await laptop.getByText("This device has been revoked.").waitFor();
  await laptop.locator(".composer textarea:disabled").waitFor();
  await findPost(owner, "gate code").getByText("Concurrent with a revocation").waitFor();
  await findPost(neighbor, "gate code").getByText("与撤销同时发生").waitFor();
  assert.equal(await findPost(owner, "Watering").getByText("Concurrent with a revocation").count(), 0);

  await publishPost(owner, "My laptop was stolen, so ignore that request.");
  await findPost(owner, "ignore").getByText("Saved").waitFor();
  await findPost(neighbor, "ignore").waitFor();
  const ownerTexts = (await listTexts(owner)).map((text) => text.replace("Deleted by its author", "作者已删除"));
  assert.deepEqual(await listTexts(neighbor), ownerTexts);
  await owner.mouse.move(0, 0);
  await takeScreenshot(owner, "timeline");
  await takeScreenshot(neighbor, "phone");

  await clickPostAction(owner, "gate code", "Details");
  await owner.getByText("a device that its owner has reported stolen").waitFor();
  await owner.getByText("Technical details").click();
  await owner.locator(".drawing .selected").scrollIntoViewIfNeeded();
  await owner.locator(".drawing").getByText("Wu Lin announced a revoked device").waitFor();
  await owner.locator(".chain").getByText("Wu Lin created the feed").waitFor();
  await takeScreenshot(owner, "details");
  await closeDialogs(owner);

  await clickButton(owner, "Members");
  await owner.getByLabel("Role of 赵敏").selectOption("reader");
  await clickButton(owner, "Save");
  await neighbor.getByPlaceholder("你不能在此频道发帖。").waitFor();
  await takeScreenshot(owner, "members");
  checkNoFaults();
});

test("warnings outlast an offline revocation, and a restoration names its role", async (context) => {
  const { openPage, checkNoFaults } = await startBrowser(context);
  const harness = new Harness(context);
  const phone = await harness.startDevice("--name", "Wu Lin", "--network", await harness.startNetwork());
  const feed = (await phone.callApi("POST", "/feeds", { name: "Garden" })).id;
  /** @type {(admin: Device, person: Device, role: string) => Promise<unknown>} */
  const grantRole = async (admin, person, role) =>
    admin.callApi("POST", `/feeds/${feed}/grants`, {
      identities: [(await person.callApi("GET", "/status")).contact],
      role,
    });
  const writer = await harness.startDevice("--name", "Li Na");
  await grantRole(phone, writer, "writer");
  const { ticket } = await phone.callApi("POST", "/devices/invites", { name: "Old laptop" });
  const laptop = await harness.startDevice("--link", ticket);
  await laptop.callApi("GET", "/status?wait=current");
  await phone.callApi("PUT", "/network", { is_online: false });

  const page = await openPage(phone, DESKTOP);
  await clickButton(page, "Devices");
  await clickButton(page, "This device was stolen");
  await clickButton(page, "Revoke");
  const report = page.getByRole("dialog", { name: "Revocation signed" });
  await report.waitFor();

  // A grant of the thief arrives before the notice, and another one after it.
  await grantRole(laptop, await harness.startDevice("--name", "Stranger"), "writer");
  const archive = join(harness.directory, "archive");
  await laptop.runCommand("export", archive);
  await phone.runCommand("import", archive);
  await grantRole(laptop, writer, "admin");
  await report.getByRole("button", { name: "Do not wait" }).click();
  await report.getByRole("button", { name: "Do not wait" }).waitFor({ state: "detached" });
  await report.getByText("The device still works").waitFor();
  await closeDialogs(page);
  await page.reload();
  await page.getByText("can still read and post in 2 feeds").waitFor();
  await takeScreenshot(page, "warnings");
  await clickButton(page, "Go online");
  await page.getByText("can still read and post").waitFor({ state: "detached" });

  const suspects = page.locator(".banner", { hasText: "Stranger" });
  await suspects.getByRole("button", { name: "Remove" }).click();
  await page.getByRole("dialog").getByRole("button", { name: "Remove" }).click();
  await suspects.waitFor({ state: "detached" });

  await clickButton(page, "Review");
  await clickButton(page, "Restore");
  const confirmation = page.getByRole("dialog", { name: "Restore as Admin" });
  await confirmation.getByText("Admin, granted by Wu Lin on a revoked device").waitFor();
  await takeScreenshot(page, "restore");
  const listRoles = async () =>
    (await phone.callApi("GET", `/feeds/${feed}/members`)).members.map((/** @type {any} */ member) => member.role);
  assert.deepEqual(await listRoles(), ["owner", "writer"]);
  await clickButton(page, "Restore as Admin");
  await confirmation.waitFor({ state: "detached" });
  assert.deepEqual(await listRoles(), ["owner", "admin"]);
  checkNoFaults();
});

test("markup in posts, names and feed titles is displayed as text", async (context) => {
  const { openPage, checkNoFaults } = await startBrowser(context);
  const markup = "<img src=/x onerror=x()><b>&amp;</b>";
  const device = await new Harness(context).startDevice("--name", markup);
  const feed = (await device.callApi("POST", "/feeds", { name: `${markup}!` })).id;
  await device.callApi("POST", `/feeds/${feed}/posts`, { text: markup });
  const page = await openPage(device, { ...DESKTOP, colorScheme: "dark" });
  await page.getByRole("link", { name: `${markup}!` }).click();
  await clickPostAction(page, markup, "Details");
  await page.getByText("Technical details").click();
  await page.locator(".drawing").getByText(`${markup} posted`).waitFor();
  assert.deepEqual(await page.locator("main :is(h2, .author, .text)").allTextContents(), [
    `${markup}!`,
    markup,
    markup,
  ]);
  assert.equal(await page.locator("b, img[src='/x']").count(), 0);
  await takeScreenshot(page, "markup");
  await closeDialogs(page);

  await clickButton(page, "中文");
  await page.getByRole("button", { name: "新建频道" }).waitFor();
  await page.evaluate("localStorage.clear()");
  await page.reload();
  await page.getByText("Run `tangle web`").waitFor();
  checkNoFaults();
});

test("a long feed is read by keyboard through a bounded window", async (context) => {
  const { openPage, checkNoFaults } = await startBrowser(context);
  const device = await new Harness(context).startDevice("--name", "Wu Lin");
  const feed = (await device.callApi("POST", "/feeds", { name: "Archive" })).id;
  /** @type {(start: number, count: number) => Promise<unknown>} */
  const publishNumbers = (start, count) => {
    const posts = Array.from({ length: count }, (_, index) => ({ text: `<${start + index}>` }));
    return device.callApi("POST", `/feeds/${feed}/posts/batch`, { posts });
  };
  await publishNumbers(0, 1000);
  const page = await openPage(device, DESKTOP);
  await page.getByRole("link", { name: "Archive" }).press("Enter");
  await findPost(page, "<999>").waitFor();
  await page.locator(".composer textarea").press("Shift+Tab");

  const getFocusedNumber = async () => Number((await page.locator("article:focus .text").innerText()).slice(1, -1));
  /** @type {(key: string, isDone: (number: number) => boolean) => Promise<void>} */
  const pressUntil = async (key, isDone) => {
    await page.keyboard.press(key);
    let number = await getFocusedNumber();
    for (let pressCount = 0; !isDone(number); pressCount++) {
      await page.keyboard.press(key);
      const previousNumber = number;
      number = await getFocusedNumber();
      assert.ok(Math.abs(number - previousNumber) <= 1 && pressCount < 2000, `from ${previousNumber} to ${number}`);
    }
  };
  await pressUntil("ArrowUp", (number) => number === 750);
  assert.ok((await listTexts(page)).length <= 120);

  // New posts do not move the one that is being read.
  const getPosition = async () => (await findPost(page, "<750>").boundingBox())?.y;
  const position = await getPosition();
  await publishNumbers(1000, 500);
  await page.getByText("1,500 posts").waitFor();
  assert.ok(Math.abs(Number(await getPosition()) - Number(position)) < 2);

  await pressUntil("ArrowDown", (number) => number === 950);
  await page.keyboard.press("Tab");
  await page.keyboard.press("Enter");
  await page.keyboard.type("A reply by keyboard\n");
  await waitUntil("the newest post is shown", async () => (await listTexts(page)).at(-1) === "A reply by keyboard");
  await page.getByRole("button", { name: "Wu Lin: <950>" }).click();
  assert.equal(await getFocusedNumber(), 950);
  checkNoFaults();
});

test("a removed member is told so, and errors are translated", async (context) => {
  const { openPage, checkNoFaults } = await startBrowser(context);
  const harness = new Harness(context);
  const admin = await harness.startDevice("--name", "Wu Lin");
  const member = await harness.startDevice("--name", "Zhao Min");
  const feed = (await admin.callApi("POST", "/feeds", { name: "Garden" })).id;
  const { contact, peer_ticket } = await member.callApi("GET", "/status");
  await admin.callApi("POST", `/feeds/${feed}/grants`, { identities: [contact], role: "writer" });
  await admin.callApi("POST", `/feeds/${feed}/revocations`, { identities: [contact] });
  await member.callApi("PUT", `/feeds/${feed}/subscription`);
  await admin.callApi("POST", "/sync", { peer: peer_ticket });

  const page = await openPage(member, { ...DESKTOP, locale: "zh-CN" });
  await page.getByRole("link", { name: "Garden" }).click();
  await page.getByText("你已被移出此频道").waitFor();
  await clickButton(page, "新建频道");
  await page.keyboard.type(" \n");
  await page.getByText("名称不能为空").waitFor();
  checkNoFaults();
});

test("a request that is refused after a wait shows the reason until it is dismissed", async (context) => {
  const { openPage, checkNoFaults } = await startBrowser(context);
  const harness = new Harness(context);
  const phone = await harness.startDevice("--name", "Wu Lin", "--network", await harness.startNetwork());
  const laptop = await harness.startDevice("--link", (await phone.callApi("POST", "/devices/invites", {})).ticket);
  const { id } = await phone.callApi("POST", "/feeds", { name: "Garden" });
  const { ticket } = await phone.callApi("POST", `/feeds/${id}/invites`, {});
  const admin = await openPage(laptop, DESKTOP);
  await admin.getByRole("link", { name: "Garden" }).click();
  await clickButton(admin, "Invite");
  await admin.getByText("The code is on another device").waitFor();
  await waitUntil("the invite is saved", async () => (await phone.callApi("GET", "/status")).unsaved_count === 0);
  await phone.kill();
  await laptop.callApi("PUT", "/network", { is_online: false });

  const newcomer = await openPage(await harness.startDevice("--name", "赵敏"), CHINESE_PHONE);
  await clickButton(newcomer, "加入");
  await newcomer.getByLabel("邀请码").fill(ticket);
  await clickButton(newcomer, "加入");
  await newcomer.getByText("正在等待管理员").waitFor();
  await clickButton(admin, "Withdraw");
  await admin.getByText("The code is on another device").waitFor({ state: "detached" });
  await laptop.callApi("PUT", "/network", { is_online: true });
  const banner = newcomer.locator(".banner", { hasText: /Garden.*邀请已被撤回/ });
  await banner.waitFor();
  await newcomer.reload();
  await banner.waitFor();
  await takeScreenshot(newcomer, "refused-join");
  await banner.getByRole("button").click();
  await banner.waitFor({ state: "detached" });
  checkNoFaults();
});

test("a post that a neighbour's device has received says so", async (context) => {
  const { openPage, checkNoFaults } = await startBrowser(context);
  const harness = new Harness(context);
  const author = await harness.startDevice("--name", "Wu Lin");
  const neighbour = await harness.startDevice("--name", "Zhao Min");
  const { id } = await author.callApi("POST", "/feeds", { name: "Garden" });
  const { contact, peer_ticket: peer } = await neighbour.callApi("GET", "/status");
  await author.callApi("POST", `/feeds/${id}/grants`, { identities: [contact], role: "writer" });
  await neighbour.callApi("PUT", `/feeds/${id}/subscription`);
  await author.callApi("POST", `/feeds/${id}/posts`, { text: "No water today" });
  const page = await openPage(author, DESKTOP);
  await page.getByRole("link", { name: "Garden" }).click();
  await findPost(page, "No water today").getByText("On this device").waitFor();
  await author.callApi("POST", "/sync", { peer });
  await findPost(page, "No water today").getByText("On another device").waitFor();
  checkNoFaults();
});

test("a photo loses its location, a file stays a download, and a deletion takes both", async (context) => {
  const { openPage, checkNoFaults } = await startBrowser(context);
  const harness = new Harness(context);
  const device = await harness.startDevice("--name", "Wu Lin", "--network", await harness.startNetwork());
  const page = await openPage(device, DESKTOP);
  await clickButton(page, "New feed");
  await page.keyboard.type("Group purchase\n");
  await page.getByRole("heading", { name: "Group purchase" }).waitFor();
  const [jpeg, location] = [await page.screenshot({ type: "jpeg" }), "Exif\0\0GPS 30.59N 114.30E"];
  const segment = Buffer.concat([Buffer.from([0xff, 0xe1, 0, location.length + 2]), Buffer.from(location)]);
  await page.locator(".composer input[type=file]").setInputFiles([
    {
      name: "beans.jpg",
      mimeType: "image/jpeg",
      buffer: Buffer.concat([jpeg.subarray(0, 2), segment, jpeg.subarray(2)]),
    },
    { name: "<b>.svg", mimeType: "image/svg+xml", buffer: Buffer.from("<svg onload='alert(1)'/>") },
  ]);
  await publishPost(page, "Fresh beans");
  const countPixels = () =>
    page.locator(".thumbnail canvas").evaluate((/** @type {HTMLCanvasElement} */ canvas) => canvas.width);
  await waitUntil("the thumbnail is drawn", async () => (await countPixels()) === 320);
  await takeScreenshot(page, "attachments");
  const download = async (/** @type {RegExp} */ name) => {
    const [file] = await Promise.all([page.waitForEvent("download"), page.getByRole("button", { name }).click()]);
    return Buffer.concat(await (await file.createReadStream()).toArray());
  };
  assert.equal(String(await download(/^<b>\.svg/)), "<svg onload='alert(1)'/>");
  await page.locator(".thumbnail").click();
  const photo = await download(/^beans\.jpg \(/);
  assert.ok(photo.includes("JFIF") && !photo.includes("GPS 30"));
  await closeDialogs(page);

  await clickPostAction(page, "Fresh beans", "Delete");
  await page.getByRole("dialog").getByRole("button", { name: "Delete" }).click();
  await page.locator(".thumbnail").waitFor({ state: "detached" });
  await clickPostAction(page, "Deleted by its author", "Restore");
  await page.locator(".thumbnail").waitFor();
  checkNoFaults();
});
