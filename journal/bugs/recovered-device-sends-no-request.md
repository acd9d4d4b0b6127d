# recovered_device_sends_no_request

**Found by** a model that tested the clients.

**Symptom.** After a recovery in place, saved private messages caused no request.

**Cause.** The recipient ignores a request that is concurrent with its key's revocation, and the device remembered that
it had sent one.

**Fix.** The record of a sent request names the key.

**Test.** The case of this name.
