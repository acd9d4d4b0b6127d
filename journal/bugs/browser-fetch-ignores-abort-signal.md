# browser_fetch_ignores_abort_signal

**Found by** a model that tested the clients.

**Symptom.** The package's `device.fetch` published a post whose `signal` was already aborted, and an abort did not end an event stream.

**Cause.** It never read the signal.

**Fix.** An abort rejects the call, keeps an unsent request from the device, and cancels the response's stream.

**Incomplete attempt.** `pipeThrough` with the signal finishes its pending write first, so a response with an unread chunk stayed
open (`abort_leaves_unread_stream_open`). An abort listener now errors the stream.

**Test.** The test of the package's example in `tests/clients/browser.test.js`.
