# A restore from before an upgrade lost its file

**Found by** a model that tested upgrades. A device of 7edd28b ran `delete --undo` offline, and was upgraded before it reconnected. The text
came back and the post was saved, but nobody could download the file, and the relays erased it with the retention period.

**Cause.** That release restores only the text, and a home releases the files with it only for a device without the feature for restored
parts. The upgraded device had the feature, but its stored demand named no file. If it had retained the text, it had no demand at all;
this second case was found during the fix.

**Fix.** A stored demand of a restorer covers all parts. A device whose home asks for a file of a message that it restored without a release
record stores such a demand then.

**Test.** `a_restore_of_format_2_fetches_the_retained_file`, on a store that 7edd28b wrote. Both cases were also run on real processes.

**Cost.** One lookup of a message's changes when a home asks a device for a file that it lacks.
