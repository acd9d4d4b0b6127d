// A fault run of browser and native devices, whose history `tangle-lab check` compares with
// docs/specification/promises.md.

/** @import { ChildProcess } from "node:child_process" */
/** @import { TestContext } from "node:test" */
import assert from "node:assert/strict";
import { execFileSync, spawnSync } from "node:child_process";
import { mkdirSync, writeFileSync } from "node:fs";
import { loadavg } from "node:os";
import { dirname, join } from "node:path";
import { test } from "node:test";
import { setTimeout } from "node:timers/promises";
import { Phone, TARGET_DIRECTORY, findFreePort, startCommunity } from "./browser-support.js";
import {
  RecordingClient,
  appendRecord,
  createNativeProcess,
  getTimeUs,
  recordSignedPosts,
  startBrowserProcess,
} from "./history-support.js";
import { BINARY, Harness, stopProcess, waitUntil } from "./support.js";

/** @typedef {Awaited<ReturnType<typeof startDeployment>>} Deployment */

const HISTORY_PATH = join(TARGET_DIRECTORY, "browser-faults.jsonl");
const CONVERGENCE_LIMIT_MS = 10_000;
const FAULT_INTERVAL_MS = 1500;
const PUBLISH_INTERVAL_MS = 30;
const REQUIRED_CHECKS = [
  ...["saved_posts_survive", "saved_needs_disks", "timelines_agree", "order_is_stable", "reference_order"],
  ...["shown_posts_are_valid", "valid_posts_are_shown", "shown_posts_stay", "convergence", "own_posts_get_saved"],
  ...["unauthorized_writes_are_refused", "authorized_writes_are_accepted", "exactly_once", "current_is_complete"],
  ...["read_access", "events"],
];

/** @param {Harness} harness Starts three relays that can be killed and restarted. */
async function startRelays(harness) {
  const directory = join(harness.directory, "network");
  const addresses = (await Promise.all([0, 1, 2].map(findFreePort))).map((port) => `127.0.0.1:${port}`);
  const output = execFileSync(BINARY, ["network", "init", "--json", "--output-dir", directory, ...addresses]);
  const relays = addresses.map((address, index) => {
    const path = join(directory, `relay-${index}`);
    /** @type {ChildProcess} */
    let child;
    const start = async () => {
      ({ child } = await harness.startProcess(BINARY, ["relay", "--config", `${path}.toml`, "--data-dir", path]));
    };
    const kill = () => {
      assert.equal(child.exitCode ?? child.signalCode, null, `relay ${index} ended by itself`);
      appendRecord(HISTORY_PATH, "fault", { description: `kill relay ${index}` });
      return stopProcess(child, "SIGKILL");
    };
    return { address, start, kill };
  });
  await Promise.all(relays.map((relay) => relay.start()));
  return { network: JSON.parse(output.toString()).network, relays };
}

/** @param {TestContext} context Two daemons and three browsers write in a members-only and a public feed. */
async function startDeployment(context) {
  const harness = new Harness(context);
  const { network, relays } = await startRelays(harness);
  const community = await startCommunity(harness, { network, relays });
  /** @type {(name: string, path?: string, body?: object) => Promise<RecordingClient>} */
  const startBrowser = async (name, path = "/identity", body = { name, network }) => {
    const phone = new Phone(harness, community.port);
    context.after(() => phone.checkNoFaults());
    const client = new RecordingClient(name, await startBrowserProcess(phone), HISTORY_PATH);
    await client.callApi("POST", path, body);
    return client;
  };
  const daemons = await Promise.all(
    ["Wu Lin", "Li Na"].map((name) => harness.startDevice("--name", name, "--network", network)),
  );
  const [owner, laptop] = daemons.map(
    (daemon, index) => new RecordingClient(`daemon-${index}`, createNativeProcess(daemon), HISTORY_PATH),
  );
  const [follower, ...browsers] = await Promise.all(
    ["follower", "browser-0", "browser-1"].map((name) => startBrowser(name)),
  );
  /** @type {string[]} */
  const feeds = [];
  for (const is_public of [false, true]) {
    const { id } = await owner.callApi("POST", "/feeds", { name: `Feed ${feeds.length}`, is_public });
    owner.recordOperation("feed", { feed: id, is_public });
    feeds.push(id);
  }
  for (const client of [laptop, follower, ...browsers]) {
    const { identity, contact } = await client.recordAccount(feeds);
    for (const feed of feeds) {
      owner.recordOperation("grant_request", { feed, identity, is_permanent: true });
      await owner.callApi("POST", `/feeds/${feed}/grants`, { identities: [contact], role: "writer" });
    }
  }
  const { ticket } = await owner.callApi("POST", "/devices/invites", {});
  const stolenBrowser = await startBrowser("stolen-browser", "/identity/pairing", { ticket });
  const [{ key: stolenKey }] = await Promise.all([stolenBrowser, owner].map((client) => client.recordAccount(feeds)));
  const writers = [owner, laptop, stolenBrowser, ...browsers];
  for (const client of writers) {
    for (const feed of feeds) {
      await client.callApi("PUT", `/feeds/${feed}/subscription`);
      await waitUntil(`${client.name} has a role`, async () => (await client.callApi("GET", `/feeds/${feed}`)).role);
      if (client !== stolenBrowser) client.recordOperation("write_access", { feed });
    }
  }
  appendRecord(HISTORY_PATH, "all_relays_are_homes");
  return { community, relays, daemons, feeds, writers, owner, laptop, browsers, follower, stolenBrowser, stolenKey };
}

/** @param {RecordingClient[]} clients */
async function restartDevices(...clients) {
  const restarts = clients.map(async (client) => {
    await client.process.kill();
    client.recordOperation("disconnected");
    await client.process.start();
  });
  await Promise.all(restarts);
  await setTimeout(FAULT_INTERVAL_MS);
}

/** @param {Deployment} deployment Each pair of relays is down while a browser restarts. */
async function killRelaysAndDevices({ relays, browsers, stolenBrowser, laptop }) {
  for (const [index, browser] of [...browsers, stolenBrowser].entries()) {
    const pair = relays.filter((relay) => relay !== relays[index]);
    for (const relay of pair) await setTimeout(FAULT_INTERVAL_MS).then(relay.kill);
    const startUs = getTimeUs();
    await restartDevices(browser);
    appendRecord(HISTORY_PATH, "storage_unavailable", {}, startUs);
    await Promise.all(pair.map((relay) => relay.start()));
  }
  await restartDevices(laptop, ...browsers);
}

/** @param {Deployment} deployment A browser is revoked while no browser reaches a relay, and then all relays die. */
async function revokeDuringPartition({ community, relays, owner, browsers, stolenBrowser, stolenKey }) {
  await setTimeout(FAULT_INTERVAL_MS).then(community.stopProxy);
  owner.recordOperation("key_revocation_request", { key: stolenKey });
  await owner.callApi("DELETE", `/devices/${stolenKey}`);
  owner.recordOperation("key_revoked", { key: stolenKey });
  await restartDevices(owner, browsers[0], stolenBrowser);
  await community.startProxy();
  await setTimeout(FAULT_INTERVAL_MS);
  await Promise.all(relays.map((relay) => relay.kill()));
  await Promise.all(relays.map((relay) => relay.start()));
}

/** @type {(deployment: Deployment, injectFaults: (deployment: Deployment) => Promise<void>) => Promise<void>} */
async function runRound(deployment, injectFaults) {
  const { writers, feeds } = deployment;
  let isHealed = false;
  const workers = writers.map(async (client) => {
    for (let step = 0; !isHealed; step += 1) {
      try {
        await client.publishPost(feeds[step % 2]);
        await client.pollUnsavedPosts(2);
        if (step % 15 === 0) await client.readTimeline(feeds[step % 2]).then(() => client.readStatus());
      } catch {
        // The device may be down. After healing, every call must succeed.
      }
      await setTimeout(PUBLISH_INTERVAL_MS);
    }
  });
  await injectFaults(deployment).finally(() => (isHealed = true));
  const startUs = getTimeUs();
  await Promise.all([setTimeout(CONVERGENCE_LIMIT_MS + 5), ...workers]);
  const reads = writers.map(async (client) => {
    await Promise.all([client.readStatus(), ...feeds.map((feed) => client.readTimeline(feed))]);
    await Promise.all([client.pollUnsavedPosts(Infinity), client.readEvents()]);
  });
  await Promise.all(reads);
  appendRecord(
    HISTORY_PATH,
    "healed",
    { devices: writers.map(({ name }) => name), load_average: loadavg()[0] },
    startUs,
  );
}

test("browser and native devices keep the promises while relays and browsers are killed", async (context) => {
  mkdirSync(TARGET_DIRECTORY, { recursive: true });
  writeFileSync(HISTORY_PATH, "");
  const deployment = await startDeployment(context);
  const { daemons, feeds, writers, follower } = deployment;
  await runRound(deployment, revokeDuringPartition);
  await runRound(deployment, killRelaysAndDevices);
  for (const feed of feeds) await recordSignedPosts(HISTORY_PATH, daemons[0], feed);
  await Promise.all(writers.map((client) => client.process.kill()));
  for (const feed of feeds) await follower.callApi("PUT", `/feeds/${feed}/subscription`);
  await setTimeout(CONVERGENCE_LIMIT_MS);
  for (const feed of feeds) await follower.readTimeline(feed, true);

  const result = spawnSync(join(dirname(BINARY), "tangle-lab"), ["check", "--json", HISTORY_PATH], {
    encoding: "utf8",
  });
  assert.equal(result.status, 0, result.error ?? `${HISTORY_PATH}: ${result.stdout}${result.stderr}`);
  const { counts, assertion_counts } = JSON.parse(result.stdout);
  context.diagnostic(JSON.stringify({ counts, assertion_counts }));
  for (const check of REQUIRED_CHECKS) assert.ok(assertion_counts[check] > 0, `${check} had no assertion`);
  for (const { name, savedCount } of writers) assert.ok(savedCount > 0, `${name} saved no post`);
  assert.ok(counts.refused_publishes > 0, "no publish of the revoked browser was refused");
});
