# interrupted_download_resumes_cascade

**Found by** a model that tested the fixes. A model that read them suspected the same of a direct sync.

**Symptom.** A device with a stored cascade lost its connection during a long download, or a direct sync took over 5 s. It removed a
member whom the owner had granted a role again later in that backlog.

**Cause.** The cascade forgot an unfinished download when its channel closed, and waited only 5 s for any peer.

**Fix.** The device stores that a grant came in an unfinished download from the gateway, and waits until one ends. It waits for a
peer as long as that one sends, if its role precedes the grant. Only a cascading revocation waits for pending cascades now.

**Cost.** After such an interruption, the member stays until the device has reached a relay; `suspect_members` names them meanwhile.

**What remains.** Any other peer may be the accomplice, and gets 5 s. A direct sync that breaks off ends the wait, because that peer
may never return. The wait for the gateway has no timeout on purpose: it ends with the backlog, and a timeout would bring the bug back.

**Tests.** `tests/cases/cascades/interrupted_download_resumes_cascade.py`, and `a_cascade_waits_for_a_members_long_direct_sync`.
