# Returning homes left a file with its substitute

**Found by** a model that tested the core under load.

**Symptom.** Two homes returned and got a saved post from its substitute, but never its file, which nobody could download.

**Cause.** A one-way channel was closed at `Synced`, before the on-demand parts. The substitute took that as a finished fetch.

**Fix.** The channel stays until the [content stage](status-wait-ignores-attachments.md) of its offer ends. A substitute offers
again if it has committed content since the channel was opened.

**Tests.** The case `substitute_keeps_only_attachment`, and `homes_that_return_fetch_a_file_that_only_a_substitute_has`.

**Cost.** None beyond the transfer.
