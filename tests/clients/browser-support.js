// Hosts the browser app and the relays behind nginx with TLS, and runs browsers that can be killed.

/** @import { TestContext } from "node:test" */
/** @import { Page } from "playwright-core" */
import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { once } from "node:events";
import { cpSync, existsSync, mkdtempSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { createServer } from "node:net";
import { userInfo } from "node:os";
import { join } from "node:path";
import { chromium } from "playwright-core";
import { clickButton, findPost, takeScreenshot } from "./page-support.js";
import { Harness, REPOSITORY, TIMEOUT_MS, findChromium, stopProcess, waitUntil } from "./support.js";

export const APP_URL = "https://app.test/";
export const TARGET_DIRECTORY = process.env.CARGO_TARGET_DIR ?? join(REPOSITORY, "target");

export async function findFreePort() {
  const server = createServer().listen(0, "127.0.0.1");
  await once(server, "listening");
  const { port } = /** @type {import("node:net").AddressInfo} */ (server.address());
  await once(server.close(), "close");
  return port;
}

/**
 * The proxy's configuration for each relay is that of docs/operations/browser-app.md.
 * @param {Harness} harness
 * @param {{network: string, relays: {address: string}[]}} [cluster] The default is a new `tangle cluster`.
 */
export async function startCommunity(harness, cluster) {
  const { network, relays } = cluster ?? (await harness.startCluster());
  const directory = mkdtempSync(join(harness.directory, "proxy-"));
  const appDirectory = join(directory, "app");
  cpSync(join(TARGET_DIRECTORY, "browser-app"), appDirectory, { recursive: true });
  const guide = readFileSync(join(REPOSITORY, "docs/operations/browser-app.md"), "utf8");
  const location = guide.match(/```nginx\n([^`]+)/)?.[1] ?? "";
  const certificate = "req -x509 -newkey rsa:2048 -nodes -subj /CN=app.test -keyout key.pem -out certificate.pem";
  execFileSync("openssl", certificate.split(" "), { cwd: directory, stdio: "ignore" });
  // Another test can take the port until nginx has bound it.
  const port = await findFreePort();
  writeFileSync(
    join(directory, "nginx.conf"),
    `daemon off; master_process off; pid nginx.pid; user ${userInfo().username}; events {}
    http {
      ${["client_body", "proxy", "fastcgi", "uwsgi", "scgi"].map((name) => `${name}_temp_path temporary;`).join("")}
      access_log access.log;
      types { text/html html; text/css css; text/javascript js; image/svg+xml svg; application/wasm wasm; }
      server {
        listen 127.0.0.1:${port} ssl; ssl_certificate certificate.pem; ssl_certificate_key key.pem; root app;
        ${relays.map(({ address }) => location.replaceAll("7400", address.split(":")[1])).join("")}
      }
    }`,
  );
  const startProxy = async () => {
    const child = harness.spawnProcess("nginx", ["-p", directory, "-c", "nginx.conf", "-e", "error.log"]);
    await waitUntil("nginx listens", () => existsSync(join(directory, "nginx.pid")));
    return () => stopProcess(child, "SIGTERM");
  };
  return { network, port, appDirectory, startProxy, stopProxy: await startProxy() };
}

/** A browser profile at phone width, for which every host is the community's proxy. */
export class Phone {
  /** @type {string[]} */
  #faults = [];
  /** @type {import("node:child_process").ChildProcess | undefined} */
  #process;
  /** @type {import("playwright-core").Browser | undefined} */
  #browser;
  #harness;
  #parameters;
  #portFile;

  /**
   * @param {Harness} harness
   * @param {number} proxyPort
   */
  constructor(harness, proxyPort) {
    const directory = mkdtempSync(join(harness.directory, "phone-"));
    this.#harness = harness;
    this.#portFile = join(directory, "DevToolsActivePort");
    this.#parameters = [
      ...["--headless", "--no-sandbox", "--no-first-run", "--disable-gpu", "--no-proxy-server", "--lang=en-GB"],
      ...["--disable-background-networking", "--ignore-certificate-errors", "--remote-debugging-port=0"],
      ...[`--user-data-dir=${directory}`, `--host-resolver-rules=MAP * 127.0.0.1:${proxyPort}`, "about:blank"],
    ];
  }

  /** @param {string} url */
  async openPage(url) {
    if (!this.#browser) {
      rmSync(this.#portFile, { force: true });
      this.#process = this.#harness.spawnProcess(findChromium(), this.#parameters);
      const readPort = () => existsSync(this.#portFile) && readFileSync(this.#portFile, "utf8").split("\n")[0];
      await waitUntil("Chromium listens", () => Boolean(readPort()));
      this.#browser = await chromium.connectOverCDP(`http://127.0.0.1:${readPort()}`);
    }
    const page = await this.#browser.contexts()[0].newPage();
    page.setDefaultTimeout(TIMEOUT_MS);
    page.on("pageerror", (error) => this.#faults.push(error.stack ?? error.message));
    page.on(
      "console",
      (message) => /Security Policy|Trusted|panicked/.test(message.text()) && this.#faults.push(message.text()),
    );
    await page.setViewportSize({ width: 360, height: 680 });
    await page.goto(url);
    return page;
  }

  /** @param {NodeJS.Signals} signal It goes to every process of the browser. */
  sendSignal(signal) {
    if (this.#process?.pid) process.kill(-this.#process.pid, signal);
  }

  /** Kills every process of the browser, and keeps its profile. */
  async kill() {
    if (this.#process) await stopProcess(this.#process, "SIGKILL");
    this.#browser = undefined;
  }

  checkNoFaults() {
    assert.deepEqual(this.#faults, []);
  }
}

/** @type {(page: {evaluate(script: string): Promise<any>}, method: string, path: string, body?: object) => Promise<any>} */
export function callPageApi(page, ...parameters) {
  return page.evaluate(`import("/js/api.js").then(({ callApi }) => callApi(...${JSON.stringify(parameters)}))`);
}

/** @param {TestContext} context */
export async function createGarden(context, format = 1) {
  const harness = new Harness(context);
  const community = await startCommunity(harness);
  const owner = await harness.startDevice("--name", "Wu Lin", "--network", community.network);
  const feedPath = `/feeds/${(await owner.callApi("POST", "/feeds", { name: "Garden", format })).id}`;
  await owner.callApi("POST", `${feedPath}/posts?wait=saved`, { text: "Tomatoes are in" });
  const { ticket } = await owner.callApi("POST", `${feedPath}/invites`, { role: "writer" });
  const createPhone = () => {
    const phone = new Phone(harness, community.port);
    context.after(() => phone.checkNoFaults());
    return phone;
  };
  return { harness, community, owner, feedPath, link: `${APP_URL}#${ticket}`, createPhone };
}

/** @param {Page} page It shows an invite link. Returns the recovery phrase. */
export async function joinAsNewcomer(page) {
  await page.getByLabel("Your name").fill("Zhao Min");
  await takeScreenshot(page, "browser-setup");
  await clickButton(page, "Join");
  await page.locator(".phrase").waitFor();
  const words = await page.locator(".phrase li").allTextContents();
  await takeScreenshot(page, "browser-phrase");
  await clickButton(page, "I have written them down");
  await findPost(page, "Tomatoes are in").waitFor();
  return words.join(" ");
}
