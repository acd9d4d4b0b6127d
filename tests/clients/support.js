// Starts relays and devices as processes, on loopback, for one test.

/** @import { ChildProcess } from "node:child_process" */
/** @import { TestContext } from "node:test" */
import assert from "node:assert/strict";
import { execFile, execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtempSync, readFileSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { createInterface } from "node:readline";
import { setTimeout } from "node:timers/promises";
import { fileURLToPath } from "node:url";
import { promisify } from "node:util";

export const REPOSITORY = fileURLToPath(new URL("../..", import.meta.url));
export const TIMEOUT_MS = 20_000;
export const BINARY = process.env.TANGLE_BINARY ?? join(REPOSITORY, "target/debug/tangle");
const POLL_INTERVAL_MS = 50;

// Keeps the traffic of every command on loopback.
Object.assign(process.env, { TANGLE_LISTEN: "127.0.0.1:0", TANGLE_NO_DISCOVERY: "true" });

export const findChromium = () =>
  process.env.CHROMIUM ?? execFileSync("which", ["chromium"], { encoding: "utf8" }).trim();

/** @type {WeakSet<ChildProcess>} */
const processGroupLeaders = new WeakSet();

export class Harness {
  directory = mkdtempSync(join(tmpdir(), "tangle-clients-"));
  /** @type {ChildProcess[]} */
  #children = [];

  /** @param {TestContext} context Its end stops the processes and removes the directory. */
  constructor(context) {
    context.after(async () => {
      await Promise.all(this.#children.map((child) => stopProcess(child, "SIGTERM")));
      rmSync(this.directory, { recursive: true, maxRetries: 10 });
    });
  }

  /**
   * Returns once the process has printed its first line.
   * @type {(program: string, parameters: string[], environment?: object) => Promise<{child: ChildProcess, line: string}>}
   */
  async startProcess(program, parameters, environment) {
    const env = { ...process.env, TANGLE_LOG: "error", ...environment };
    const child = spawn(program, parameters, { env, stdio: ["ignore", "pipe", "inherit"] });
    this.#children.push(child);
    const { value: line } = await createInterface(child.stdout)[Symbol.asyncIterator]().next();
    assert.ok(line, `${program} ${parameters.join(" ")} exited before it was ready`);
    return { child, line };
  }

  /** @type {(program: string, parameters: string[]) => ChildProcess} Stopping it also stops its children. */
  spawnProcess(program, parameters) {
    const child = spawn(program, parameters, { detached: true, stdio: "ignore" });
    processGroupLeaders.add(child);
    this.#children.push(child);
    return child;
  }

  /** @returns {Promise<{network: string, app_url: string, relays: {address: string}[]}>} */
  async startCluster() {
    return JSON.parse(
      (await this.startProcess(BINARY, ["cluster", "--relays", "3", "--app-port", "0", "--json"])).line,
    );
  }

  /** @returns {Promise<string>} The network ticket. */
  async startNetwork() {
    return (await this.startCluster()).network;
  }

  /** @type {(phrase: string, network: string) => Promise<unknown>} The new device does not run. */
  recoverDevice(phrase, network) {
    const parameters = ["init", "--recover", "--network", network, "--data-dir", new Device(this).dataDirectory];
    const execution = promisify(execFile)(BINARY, parameters);
    execution.child.stdin?.end(phrase);
    return execution;
  }

  /** @type {(...initParameters: string[]) => Promise<Device>} */
  async startDevice(...initParameters) {
    const device = new Device(this);
    await device.runCommand("init", ...initParameters);
    await device.start();
    return device;
  }
}

export class Device {
  /** @type {ChildProcess | undefined} */
  #daemon;
  #harness;

  /** @param {Harness} harness */
  constructor(harness) {
    this.#harness = harness;
    this.dataDirectory = mkdtempSync(join(harness.directory, "device-"));
    this.apiFile = join(this.dataDirectory, "api.json");
  }

  async start(apiAddress = "127.0.0.1:0") {
    const parameters = ["daemon", "--no-discovery", "--api", apiAddress, "--listen", "127.0.0.1:0"];
    this.#daemon = (await this.#harness.startProcess(BINARY, [...parameters, "--data-dir", this.dataDirectory])).child;
  }

  async kill() {
    if (this.#daemon) await stopProcess(this.#daemon, "SIGKILL");
  }

  /** @type {(...parameters: string[]) => Promise<any>} */
  async runCommand(...parameters) {
    const { stdout } = await promisify(execFile)(BINARY, ["--json", "--data-dir", this.dataDirectory, ...parameters]);
    return JSON.parse(stdout);
  }

  /** @returns {{url: string, token: string}} */
  readApiFile() {
    return JSON.parse(readFileSync(this.apiFile, "utf8"));
  }

  /** @type {(method: string, path: string, body?: object) => Promise<any>} */
  async callApi(method, path, body) {
    const { url, token } = this.readApiFile();
    const headers = { Authorization: `Bearer ${token}` };
    const response = await fetch(`${url}/v1${path}`, { method, headers, body: body && JSON.stringify(body) });
    const text = await response.text();
    assert.ok(response.ok, `${method} ${path}: ${text}`);
    return text && JSON.parse(text);
  }
}

/** @type {(child: ChildProcess, signal: NodeJS.Signals) => Promise<void>} */
export async function stopProcess(child, signal) {
  if (!child.pid || child.exitCode !== null || child.signalCode !== null) return;
  process.kill(processGroupLeaders.has(child) ? -child.pid : child.pid, signal);
  await once(child, "exit");
}

/** @type {(description: string, check: () => Promise<boolean> | boolean) => Promise<void>} */
export async function waitUntil(description, check) {
  const deadline = Date.now() + TIMEOUT_MS;
  while (!(await check())) {
    assert.ok(Date.now() < deadline, `timed out until ${description}`);
    await setTimeout(POLL_INTERVAL_MS);
  }
}
