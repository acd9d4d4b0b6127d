# A writer gets a 403 during a download

**Found by** a model that tested real processes.

**Symptom.** A writer's second device answered a publish with "has no role in this feed" while it downloaded the feed.

**Cause.** It judged by the part of the log that it had.

**Fix.** While a first or a long download is in progress, that rejection becomes a 503 with the cause `feed_downloading`. A
publish that the partial log permits is not delayed.

**Test.** `writer_gets_403_during_download`.

**Cost.** A person without the role gets the 403 only after the download.
