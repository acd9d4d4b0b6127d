# standard_device_keeps_late_grant

**Found by** a model that read the code of cancelled joins.

**Symptom.** A `standard` device left with a pending request, which an admin then granted. The person kept the role.

**Cause.** Post format 1 requires a `manage` key to give up a role, and only the leaving device knew of the request.

**Fix.** The cancellation is [a record of the feed list](../join-intents.md), on which any `manage` device acts.

**Tests.** `a_manage_device_gives_up_the_grant_for_a_request_that_a_standard_device_cancelled`, the former expected failure, and
`a_standard_device_that_lacks_the_feed_cannot_end_a_role_by_leaving`.
