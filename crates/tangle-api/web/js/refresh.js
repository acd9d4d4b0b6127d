// Keeps the page equal to the device: after each change, every visible part loads its data again.

/** @type {Set<() => Promise<void>>} */
export const refreshers = new Set();

/** A pass that takes longer is reported as failed until it ends. */
const STALL_TIMEOUT_MS = 10_000;

export class StallError extends Error {}

/** @type {(error: unknown) => void} */
let reportOutcome = () => {};
let isRunning = false;
let isRequested = false;

/** @param {typeof reportOutcome} handler Gets each pass's error, or null. */
export function setRefreshOutcomeHandler(handler) {
  reportOutcome = handler;
}

/** Requests during a pass are merged into one further pass, so a busy feed cannot build a queue. */
export async function requestRefresh() {
  isRequested = true;
  if (isRunning) return;
  isRunning = true;
  while (isRequested) {
    isRequested = false;
    /** @type {unknown} */
    let firstError = null;
    const timer = setTimeout(() => reportOutcome(new StallError()), STALL_TIMEOUT_MS);
    for (const refresh of refreshers) await refresh().catch((error) => (firstError ??= error));
    clearTimeout(timer);
    reportOutcome(firstError);
  }
  isRunning = false;
}
