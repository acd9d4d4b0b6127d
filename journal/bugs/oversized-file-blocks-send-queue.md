# oversized_file_blocks_send_queue

**Found by** a model that tested the page.

**Symptom.** In the browser app, a post with a file of 2,200 MiB and all later posts stayed at "Sending…".

**Cause.** Reading the form into one buffer failed before the device could check its size, and the page retried that
silently.

**Fix.** The page refuses more than 100 MiB before the request, and does not read such a file into its storage. Any
failure to read a file is a refusal.

**Test.** `tests/cases/page/oversized_file_blocks_send_queue.py`.

**Cost.** A photo over 100 MiB can be sent only by the tab that attached it.
