# After damage to an unsaved file, `doctor` called the disk intact and blamed the relays

**Found by** a model that tested damage. An upload found a destroyed sector and deleted the slice. The post stayed unsaved, and nothing
named it or the damage.

**Cause.** The device recorded damage at its start, for a damaged record and in `doctor`'s own check, but not for a body or a part that a
read had found. The outbox had no cause for a post whose bytes the device lacks.

**Fix.** The device records damage whenever the store's count of it grows. While a home lacks bytes after a committed upload, the outbox
checks its oldest posts once a second, and `delivery_problem` names an incomplete one. The post stays in `unsaved_count` until it is
deleted: dropping it from that count, as after an exhausted restore, would let `sync` pass on a lost file.

**Tests.** The case `doctor_misses_damaged_unsaved_file`, and `a_destroyed_unsaved_file_is_reported_with_its_post_until_that_is_deleted`.

**Cost.** Up to eight entries are read each second for a feed whose files are being uploaded.
