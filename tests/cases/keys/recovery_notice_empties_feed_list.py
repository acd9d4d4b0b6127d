"""`device notify` after a recovery without a network removes the earlier feeds from the feed list.

Steps: Wu has saved posts in her personal feed, in her own feed Diary, and in Garden, which she shares with Zhao.
Her only device is lost. She runs `init --recover` without a network and `sync PEER_TICKET` with Zhao, as its
warning says. `status` then says "Without [a relay], run `tangle device notify`", and she does. Later she completes
the recovery with `init --recover --network`, and syncs. Finally she recovers once more in an empty data directory.
Expected: both data directories list Diary, Garden and Wu.
With the bug: both list only Garden. No command lists Diary. Only `feed follow` with its whole ID brings it back.
--control leaves out `device notify`.
"""

import os
import sys

from command_line import create_identity, list_feed_names, run_cli, run_json
from harness import Network, require, wait_until

IS_CONTROL = "--control" in sys.argv
os.environ.update(TANGLE_NO_DISCOVERY="1", TANGLE_LISTEN="127.0.0.1:0")


def main() -> None:
    with Network(3) as network:
        phone, created = create_identity(network, "Wu")
        zhao = network.create_person("Zhao")
        garden = run_json(phone, "feed", "create", "Garden")["id"]
        run_json(phone, "feed", "create", "Diary")
        run_json(phone, "feed", "grant", "Garden", zhao.get_status()["contact"])
        zhao.follow_feed(garden)
        for feed in ("Wu", "Diary", "Garden"):
            run_json(phone, "post", feed, f"saved in {feed}", "--wait")
        wait_until(lambda: zhao.get_feed(garden)["post_count"] == 1, "Zhao has the post in Garden")
        expected_names, phrase = list_feed_names(phone), created["recovery_phrase"]

        recovered = network.directory / "recovered"
        run_json(recovered, "init", "--recover", stdin=phrase)
        run_json(recovered, "sync", zhao.get_status()["peer_ticket"], stdin=phrase)
        print("status advises `device notify`:", "tangle device notify" in run_cli(recovered, "status").stdout)
        if not IS_CONTROL:
            run_json(recovered, "device", "notify")
        names = []
        for data_directory in (recovered, network.directory / "recovered-again"):
            run_json(data_directory, "init", "--recover", "--network", network.ticket, stdin=phrase)
            run_json(data_directory, "sync")
            names.append(list_feed_names(data_directory))
        require(names == [expected_names] * 2, f"expected the feeds {expected_names} after each recovery, got {names}")


if __name__ == "__main__":
    main()
