# revocation_waits_behind_quota

**Found by** a model that tested the documented limits.

**Symptom.** A stolen laptop gave the owner's phone 91 MiB of identity posts in a direct sync. The owner's removal of a
member then waited behind the relays' daily quotas, while the member read on.

**Cause.** A `revoke` has all that its device holds in its past, and relays take that past only within a quota. While
the feed copies such an identity log, the store could also refuse the removal as busy.

**Fix.** If the identity log has 8 MiB, or the feed has 512 MiB and the gateway may lack some of it, the device signs a copy in the
original's commit, and delivers it first.

| Original | The copy's past | Why |
| --- | --- | --- |
| `revoke` | The proofs, each subject's first grant, and all of their posts | Nothing further lapses or is labelled. A demotion repeats its grant too |
| `revoke_key` | The grants of the signer, of the subjects, and of the devices that stay | What a subject added lapses without being named |
| `key_notice` | The proofs, and the short `revoke_key` posts | It is a `merge`, because a notice would make grants lapse |

A subject can put the flood into the past of its own post. If a daily quota refuses the copy, the device therefore signs another
on those of the subject's posts that the home had in that channel's reconciliation. Any other refused copy yields to the later ones. A full write queue makes a change wait.

**Failed attempts.** An earlier one signed the copy only after a refusal. That comes after 32 MiB of uploads, and a later key notice
replaced the copy in the delivery. Copying in the reaction to appended posts was dropped unbuilt: an own revocation that is downloaded
again would get a copy, which would cancel the grants that followed it.

**Cost.** Such revocations are two posts. A member who is removed by the copy can read only the copy's past. After a refusal,
the subject's posts that the relays lacked are labelled, and the grants among them lapse.

**What remains.** The owner's other posts and the key notices still wait for the quota, and the status says so. A `revoke_key` waits
if a device that it leaves in place was added after the flood; `--cascade` leaves none.

**The case under load.** Four runs on an overloaded machine ended in the 60 s timeout of an API call, and their output did not show
which. In five timed runs, all of which passed, the setup's direct syncs took up to 40 s and no other call over 16 s. The setup now
syncs through the command line, with a timeout of 600 s. The checks and their timing are unchanged.

**Tests.** `tests/cases/keys/revocation_waits_behind_quota.py`, `revocations_in_a_feed_pass_a_flood_and_cancel_nothing_else` and
`a_removal_passes_a_flood_in_the_past_of_its_subjects_post`.
