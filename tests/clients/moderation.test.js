// An owner approves a newcomer, reads a report, and removes a spammer with all posts, at phone width.

import assert from "node:assert/strict";
import { test } from "node:test";
import {
  clickButton,
  clickPostAction,
  closeDialogs,
  findPost,
  listTexts,
  startBrowser,
  takeScreenshot,
} from "./page-support.js";
import { Harness, waitUntil } from "./support.js";

const PHONE = { viewport: { width: 360, height: 680 }, locale: "zh-CN" };

test("an owner approves a request, purges a reported spammer, and undoes that", async (context) => {
  const { openPage, checkNoFaults } = await startBrowser(context);
  context.after(checkNoFaults);
  const harness = new Harness(context);
  const network = await harness.startNetwork();
  const owner = await harness.startDevice("--name", "赵敏", "--network", network);
  const member = await harness.startDevice("--name", "Wu Lin", "--network", network);
  const spammer = await harness.startDevice("--name", "<b>特价</b>", "--network", network);
  const path = `/feeds/${(await owner.callApi("POST", "/feeds", { name: "菜园" })).id}`;
  await owner.callApi("POST", `${path}/posts`, { text: "番茄熟了" });

  const ownerPage = await openPage(owner, PHONE);
  await ownerPage.getByRole("link", { name: "菜园" }).click();
  await clickButton(ownerPage, "邀请");
  await ownerPage.getByLabel("可用次数").fill("5");
  await ownerPage.getByLabel("每个人都需要管理员批准").check();
  await ownerPage.locator("dialog form button.primary").click();
  await waitUntil("the invite exists", async () => (await owner.callApi("GET", `${path}/invites`)).invites.length > 0);
  const [{ ticket }] = (await owner.callApi("GET", `${path}/invites`)).invites;
  await ownerPage.getByLabel("二维码").waitFor();
  await closeDialogs(ownerPage);
  await spammer.callApi("POST", "/joins", { ticket });
  await member.callApi("POST", "/joins", { ticket });
  const memberPage = await openPage(member, { ...PHONE, locale: "en-GB" });
  await memberPage.getByRole("link", { name: "菜园" }).click();
  await memberPage.getByText("has to approve your request").waitFor();
  await ownerPage.getByText("2 个加入申请").waitFor();
  await clickButton(ownerPage, "去处理");
  await ownerPage.getByText("<b>特价</b> #").waitFor();
  await takeScreenshot(ownerPage, "join-requests");
  for (const name of ["Wu Lin #", "<b>特价</b> #"])
    await ownerPage.locator(".entry", { hasText: name }).getByRole("button", { name: "批准" }).click();
  await ownerPage.getByText("没有待处理的事项").waitFor();

  await waitUntil("the spammer writes", async () => (await spammer.callApi("GET", path)).role === "writer");
  const posts = Array.from({ length: 300 }, (_, index) => ({ text: `假药特价 ${index}` }));
  await spammer.callApi("POST", `${path}/posts/batch`, { posts });
  await clickPostAction(memberPage, "假药特价 299", "Report");
  await memberPage.getByLabel("Reason").fill("<i>Fake medicine</i>");
  await takeScreenshot(memberPage, "report-form");
  await clickButton(memberPage, "Report");
  await ownerPage.getByText("<i>Fake medicine</i>").waitFor();
  await takeScreenshot(ownerPage, "reports");
  await clickButton(ownerPage, "移除作者");
  await clickButton(ownerPage, "移除");
  await ownerPage.getByText("没有待处理的事项").waitFor();
  await findPost(memberPage, "番茄熟了").waitFor();
  await waitUntil("the spam is gone", async () => (await listTexts(memberPage)).length === 1);
  await waitUntil("one form has closed", async () => (await ownerPage.locator("dialog").count()) === 1);
  await closeDialogs(ownerPage);

  await clickButton(ownerPage, "成员");
  await clickButton(ownerPage, "已移除的人");
  await clickButton(ownerPage, "撤销移除");
  await ownerPage.locator("dialog form button.primary").click();
  await ownerPage.getByText("没有人被移除").waitFor();
  await findPost(memberPage, "假药特价 299").waitFor();
  assert.equal((await owner.callApi("GET", `${path}/members`)).members.length, 3);
});
