# download_resume_refused

**Found by** a model that tried situations from public bug reports.

**Symptom.** Repeating an interrupted `tangle download` of several files failed on the files that it had written.

**Cause.** Every existing path was refused.

**Fix.** An existing file of the right size is compared with the attachment, and accepted if it is equal. Any other is
still refused, and not changed. `--output DIRECTORY/` for a directory that does not exist is now an error; it wrote a
file of that name.

**Test.** The attachment tests in `crates/tangle/tests/processes/attachments.rs`. One asserted that a repetition fails;
it now asserts that for files with other content. The first script interrupted a real download, and could miss its
moment.
