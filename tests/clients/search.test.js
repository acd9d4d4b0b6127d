// Searching on the page and on the command line.

import assert from "node:assert/strict";
import { test } from "node:test";
import { clickButton, findPost, openGarden, takeScreenshot } from "./page-support.js";

const PHONE = { viewport: { width: 360, height: 680 }, locale: "zh-CN" };

test("a search finds an old post in another width, opens it, and loses an erased one", async (context) => {
  const { device, path, page } = await openGarden(context, 1, PHONE);
  const text = "楼下的水管又漏了，我找的是老王。水管工电话：１３８００１３８０００ <b>";
  await device.callApi("POST", `${path}/posts`, { text });
  const posts = Array.from({ length: 400 }, (_, index) => ({ text: `闲聊 ${index}` }));
  await device.callApi("POST", `${path}/posts/batch`, { posts });
  const { id } = await device.callApi("POST", "/feeds/Wu Lin/posts", { text: "另一位水管工 138" });
  await takeScreenshot(page, "admin-feed");
  await page.getByRole("link", { name: "频道" }).click();
  await clickButton(page, "搜索");
  const [input, results] = [page.getByRole("searchbox"), page.locator(".result")];
  await input.fill("闲聊");
  await clickButton(page, "更多结果");
  await results.nth(39).waitFor();
  await input.fill("水管 不存在");
  await page.getByText("没有匹配的帖子").waitFor();
  await input.fill("138 水管工");
  await results.locator("mark").getByText("１３８").waitFor();
  assert.deepEqual(await results.locator("mark").allTextContents(), ["138", "１３８"]);
  await takeScreenshot(page, "search");
  await device.callApi("DELETE", `/posts/${id}`);
  await page.getByText("另一位水管工").first().waitFor({ state: "detached" });
  await results.click();
  await findPost(page, text).waitFor();

  const { token } = await device.callApi("POST", "/apps", { name: "bot", feeds: ["Wu Lin"] });
  const headers = { Authorization: `Bearer ${token}` };
  /** @param {string} query */
  const searchAsApp = (query) => fetch(`${device.readApiFile().url}/v1/search?${query}`, { headers });
  assert.deepEqual(/** @type {any} */ (await (await searchAsApp("q=138")).json()).posts, []);
  assert.equal((await searchAsApp(`q=138&feed=${path.split("/")[2]}`)).status, 403);
  await device.kill();
  const found = await device.runCommand("search", "电话:138", "--feed", "Garden");
  assert.deepEqual([found.posts.length, found.posts[0].text, found.next, found.is_complete], [1, text, null, true]);
});
