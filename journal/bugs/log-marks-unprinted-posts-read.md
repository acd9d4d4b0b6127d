# log_marks_unprinted_posts_read

**Symptom.** Posts that arrived while `log` printed were marked as read, and those that `--follow` printed were not.

**Fix.** A page names the last post that had arrived, and `log` moves the marker through that. `--follow` moves it beside the printing.

**Test.** The case of this name.
