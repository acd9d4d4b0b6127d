# Widening the simulator for files, restores and eviction

The simulator had missed most bugs that testers found in 7edd28b. It checked headers, and had no files, no budgets, no restore that
had to succeed, and an operator who acted only after convergence.

## The widened checks on 7edd28b

The new `simulate` and `chaos` sources were built against the product of 7edd28b, with `NetworkStatus::from_reports` made public.
The uses of later fields (`pending_edit`, `StatusDetails`) were left out, and the run file, `events`, `quotas` and the grace periods
were those of 7edd28b. Each row ran the seeds 0 to 199 with `--workloads encryption,two-homes,` and its own workloads.

| Workloads | Failed | Failures |
| --- | --- | --- |
| `restores` | 17 | 16 restored posts stay missing; a relay lacks a body |
| `files,restores,maintenance` | 43 | 41 restored posts or their files stay missing; two homes never get a file |
| `eviction` | 39 | A text that no relay has stored is evicted |
| `device-damage` | 11 | The repair of a large feed discards intact posts |
| `unreadable-relays` | 77 | 53 relays and 24 devices do not catch up |
| `files` | 2 | A home never gets a file; an own post stays unsaved, which was not traced |
| `sudden-absence` | 1 | A device lacks posts. There were also 34 stalls of currentness |
| `changes` | 1 | A relay lacks a body. The check of shown texts failed no seed |

`chaos --seed 1 --scenario restore` violates `saved_files_survive` and `deleted_text` there.

Random actions alone found neither the eviction nor the damage. The first needed a direct sync behind a partition right before the
unfollow. The second needed another device's posts, and a check before any peer can send them again. The old check had also taken every
descendant of the damaged post for held, without asking the store.

## What they found in later code

- A handoff dropped the only bytes of a post whose deletion only the recipients had: one of 250 seeds of `files,restores,maintenance`.
- [An absence and a second fault block currentness](bugs/absence-and-second-fault-block-currentness.md).
- A lead: with a limit of 200 kB on held posts and an identity log of 1 MB, a damaged device called a feed current without one of
  its posts. The likely cause is the refusal of held posts. It was not traced, or tried at the default of 128 MiB.

## Faults of the checks

| Failure | Cause | Correction |
| --- | --- | --- |
| A shown text became `missing` | A device evicts the texts of a feed that it syncs and has yet to follow | Only followed feeds count |
| An own post stayed unsaved | A rollback took its file before the upload, and its header came back | Allowed if neither the device nor a relay has the file |
| A restored post stayed missing | It was deleted in the instant in which `erasure` raised the retention period from 0, before the relays' next tick | `erasure` runs for one tick |
| Posts were not saved with one degraded relay | A second of three was absent | That relay is started first |

## Still weak

- A relay whose log is unreadable counts as a copy. A later check proves nothing, since its repair may drop or fetch the post.
- The narrow links of `chaos` have a burst of 64 kB and no queue.
- `chaos` has no eviction, large damaged feed or lasting read error on a relay. Scripts in `tests/cases` have them on real processes.
