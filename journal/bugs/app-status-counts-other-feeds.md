# app_status_counts_other_feeds

**Found by** a model that reviewed the code.

**Symptom.** An app's `GET /v1/status` had the `unsaved_count` of the whole device, so it revealed activity in feeds
outside its scope.

**Cause.** The route copied the device's figure.

**Fix.** It sums the feeds of the app's scope.

**Test.** `an_app_token_reaches_only_its_scope`.
