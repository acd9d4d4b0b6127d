"""With a daemon, `tangle sync` exits 0 before imported posts and files have reached the relays.

Steps: Wu posts a file of 60 MB offline, and exports the feed. Zhao imports it, runs `tangle sync` as `import --help`
advises, and shuts the device down when that succeeds. Li downloads the file.
Expected: the relays have the file once `sync` has exited 0, as without a daemon.
With the bug: `sync` exits 0 at once, and the download fails after 30 s.
--control stops Zhao's daemon before the import.
"""

import json
import os
import sys

from command_line import run_cli
from devices import wait_until_saved
from harness import Network, require, run_command, wait_until

IS_CONTROL = "--control" in sys.argv
os.environ.update(TANGLE_NO_DISCOVERY="1", TANGLE_LISTEN="127.0.0.1:0")


def main() -> None:
    with Network(3) as network:
        author, carrier, reader = (network.create_person(name) for name in ("Wu", "Zhao", "Li"))
        feed = author.create_feed("Garden")
        author.add_members(feed, [carrier, reader])
        wait_until_saved(author, carrier, reader)
        author.set_online(False)
        attachment, export_file = network.directory / "video.bin", network.directory / "garden.tangle"
        attachment.write_bytes(os.urandom(60_000_000))
        post = json.loads(run_cli(author.data_directory, "post", feed, "--attach", attachment, "--json").stdout)["id"]
        run_command("tangle", "export", export_file, "--feed", feed, "--data-dir", author.data_directory)
        author.kill()
        if IS_CONTROL:
            carrier.kill()
        run_command("tangle", "import", export_file, "--data-dir", carrier.data_directory)
        output = run_command("tangle", "sync", "--data-dir", carrier.data_directory).strip()
        carrier.kill()
        wait_until(lambda: post in reader.read_post_ids(feed), "the reader has the post")
        download = run_cli(reader.data_directory, "download", post, "--output", network.directory / "copy.bin")
        require(download.returncode == 0, f"the relays lack the file after sync printed {output!r}")


if __name__ == "__main__":
    main()
