// Mutual exclusion among the tabs of an origin.

/** @type {Map<string, Promise<unknown>>} */
const queueTails = new Map();

/**
 * Without a secure context there are no Web Locks, and it excludes only the tasks of this tab.
 * @type {<T>(name: string, task: () => Promise<T>) => Promise<T>}
 */
export async function runExclusively(name, task) {
  if (navigator.locks) return navigator.locks.request(`tangle.${name}`, task);
  const result = (queueTails.get(name) ?? Promise.resolve()).then(task, task);
  queueTails.set(name, result);
  return result;
}
