# Requires: cc
"""Past 128 MiB, a device discards held posts that an earlier import had accepted. Needs cc.

Steps, with two devices and no relay:
1. The author publishes 2,200 posts of 64 KiB in a public feed, and exports it.
2. The script splits the export at record boundaries, and recomputes the checksums as in docs/specification/devices.md.
The posts    are unchanged. File 1 has about 100 MiB and lacks one early record, file 2 has the rest, file 3 has that
record.
3. The reader imports file 1, which succeeds with a held_count. It imports file 2, and then file 3.

Expected: every post that the first import reported as held is shown after file 3. The second import may fail.
With the bug: the second import discards posts of the first, so the timeline ends before them.
--control publishes 1,900 posts, which stay below the limit.
"""

import json
import os
import subprocess
import sys
import tempfile
from pathlib import Path

from export_file import HEADER_BYTES, read_records, write_export
from harness import Device, find_binary, require, run_command

os.environ.update(TANGLE_LISTEN="127.0.0.1:0", TANGLE_NO_DISCOVERY="true")
POST_COUNT = 1900 if "--control" in sys.argv else 2200
OMITTED_RECORD_INDEX, FIRST_FILE_BYTES = 2, 100 << 20


def start_device(directory: Path) -> Device:
    devices.append(
        Device(
            directory,
            json.loads(run_command("tangle", "init", "--name", directory.name, "--data-dir", directory, "--json")),
        )
    )
    devices[-1].start()
    return devices[-1]


def import_records(records: list[bytes]) -> subprocess.CompletedProcess[str]:
    path = write_export(directory / "part", content[:HEADER_BYTES], records)
    result = subprocess.run(
        [find_binary("tangle"), "import", path, "--data-dir", reader.data_directory, "--json"],
        capture_output=True,
        text=True,
    )
    state = reader.get_feed(feed)
    print(
        f"import exited {result.returncode}: {(result.stdout + result.stderr).strip()}; post_count {state['post_count']}, held_count {state.get('held_count')}"
    )
    return result


devices: list[Device] = []
with tempfile.TemporaryDirectory() as directory_name:
    directory = Path(directory_name)
    try:
        author, reader = start_device(directory / "author"), start_device(directory / "reader")
        feed = author.create_feed("Archive", is_public=True)
        for _ in range(POST_COUNT // 100):
            author.call(
                "POST",
                f"/feeds/{feed}/posts/batch",
                {"posts": [{"text": os.urandom(32_768).hex()} for _ in range(100)]},
            )
        run_command("tangle", "export", directory / "export", "--feed", feed, "--data-dir", author.data_directory)
        content = (directory / "export").read_bytes()
        records = read_records(content)
        omitted_record = records.pop(OMITTED_RECORD_INDEX)
        split_index = len(records) * FIRST_FILE_BYTES // len(content)

        require(import_records(records[:split_index]).returncode == 0, "the first import failed")
        accepted_count = reader.get_feed(feed)["post_count"] + reader.get_feed(feed)["held_count"]
        is_second_accepted = import_records(records[split_index:]).returncode == 0
        require(import_records([omitted_record]).returncode == 0, "the third import failed")
        shown_count, expected_count = (
            reader.get_feed(feed)["post_count"],
            POST_COUNT if is_second_accepted else accepted_count,
        )
        require(shown_count >= expected_count, f"post_count is {shown_count}, expected at least {expected_count}")
    finally:
        for device in devices:
            device.kill()
