# approval_goes_to_revoked_request

**Found by** a model that tested the clients.

**Symptom.** `feed approve` succeeded and admitted nobody, if the person's last request was from a device that had since
been revoked.

**Cause.** An admin's device kept one request for each person. It refused that one, and forgot the approval with it.

**Fix.** It keeps each device's request, lists the person once, and answers all of them. The stored records keep their
format.

**Test.** `tests/cases/community/approval_goes_to_revoked_request.py`.

**Cost.** The limit of 2,000 stored requests counts devices, not people.
