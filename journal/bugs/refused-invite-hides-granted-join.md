# refused_invite_hides_granted_join

**Found by** a model that tested the clients.

**Symptom.** A request was pending when a second invite to the feed was refused. The first was then granted, but the
person did not follow the feed, and the status said "Could not join".

**Cause.** The second join replaced the first, whose request stayed in its mailbox. Its refusal unfollowed the feed, so
the grant never arrived.

**Fix.** A refusal unfollows the feed only if no request for another invite was pending. The grant then arrives, and the
existing check for a role after a refusal corrects the outcome.

**Cost.** If both requests fail, the feed stays followed without a role.

**Test.** `tests/cases/joins/refused_invite_hides_granted_join.py`.
