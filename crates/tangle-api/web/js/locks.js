// Locks among the tabs of an origin. A tab that stops running loses its locks, so a task must be safe to run twice.

const LOCK_PREFIX = "tangle.lock.";
const LEASE_DURATION_MS = 5000;
const LEASE_POLL_INTERVAL_MS = 250;

/** @type {Set<AbortController>} One for each lock that this tab holds or awaits. */
const controllers = new Set();
/** @type {Promise<unknown> | undefined} Resolves when the last freeze has ended. */
let resumption;

document.addEventListener("freeze", () => {
  resumption = new Promise((resolve) => document.addEventListener("resume", resolve, { once: true }));
  for (const controller of controllers) controller.abort();
});

/** @type {(key: string, controller: AbortController) => Promise<void>} Holds the lock until `controller` aborts. */
function acquireWebLock(key, { signal }) {
  const release = new Promise((resolve) => signal.addEventListener("abort", resolve));
  return new Promise((resolve, reject) => {
    const holdLock = () => {
      resolve();
      return release;
    };
    navigator.locks.request(key, { signal }, holdLock).catch(reject);
  });
}

/**
 * Replaces Web Locks outside a secure context. It aborts `controller` if another tab has overwritten the lease.
 * @type {typeof acquireWebLock}
 */
async function acquireLease(key, controller) {
  const owner = crypto.getRandomValues(new Uint32Array(2)).join("-");
  const readLease = () => JSON.parse(localStorage.getItem(key) ?? '{"time": 0}');
  const writeLease = () => localStorage.setItem(key, JSON.stringify({ owner, time: Date.now() }));
  while (Math.abs(Date.now() - readLease().time) < LEASE_DURATION_MS) {
    await new Promise((resolve) => setTimeout(resolve, LEASE_POLL_INTERVAL_MS));
    controller.signal.throwIfAborted();
  }
  writeLease();
  const renewLease = () => (readLease().owner === owner ? writeLease() : controller.abort());
  const timer = setInterval(renewLease, LEASE_DURATION_MS / 5);
  const removeLease = () => readLease().owner === owner && localStorage.removeItem(key);
  addEventListener("pagehide", removeLease, { signal: controller.signal });
  controller.signal.addEventListener("abort", () => {
    clearInterval(timer);
    removeLease();
  });
}

/**
 * `signal` aborts when the tab loses the lock `name`. If `task` fails after that, it runs again with the lock.
 * @type {<T>(name: string, task: (signal: AbortSignal) => Promise<T>) => Promise<T>}
 */
export async function runExclusively(name, task) {
  for (;;) {
    await resumption;
    const controller = new AbortController();
    controllers.add(controller);
    try {
      await (navigator.locks ? acquireWebLock : acquireLease)(LOCK_PREFIX + name, controller);
      controller.signal.throwIfAborted();
      return await task(controller.signal);
    } catch (error) {
      if (!controller.signal.aborted) throw error;
    } finally {
      controllers.delete(controller);
      controller.abort();
    }
  }
}
