# A raised digit in the format file blocked the store

**Found by** the model that fixed [the other damage to that file](flipped-bit-in-format-file-blocks-device.md). Every command
refused the store as that of a later version.

**Cause.** Nothing in the file repeated the digit, so the damaged file was exactly a later version's.

**Fix.** From version 3 on, the line ends with as many newlines as its version. A file that differs from version 3's in one byte is
damaged, and is written again. A later version's line is still refused, with one newline or with its own number of them.

**Rejected.** A checksum after the line. The previous release ignores only whitespace, and would call the directory no store where it
now asks for an upgrade.

**Test.** `no_damaged_byte_of_the_format_file_reads_as_a_later_version` tries every value of every byte.

**Cost.** Two bytes. A store of an earlier version is protected once this one has opened it with room for the new file.
