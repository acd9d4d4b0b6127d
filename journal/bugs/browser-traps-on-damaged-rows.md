# A damaged index stopped a browser device at every start

**Found by** a model that reviewed the browser build and ran it in Chromium.

**Symptom.** After one flipped bit in a `.rows` file, each start of the worker ended with `RuntimeError: unreachable`.

**Cause.** A graph reports an unreadable page by unwinding, and the browser's module aborts instead. The store never got to
schedule the rebuild, so the next start read the same page.

**Fix.** On a target that cannot unwind, reading a damaged page first deletes `rows.manifest`. The page restarts the worker, which
derives the rows from the log.

**Test.** The case `browser_traps_on_damaged_rows`.

**Cost.** The worker still fails once, with the calls in flight, and the rows of all feeds are derived again.
