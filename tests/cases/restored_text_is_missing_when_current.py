# Requires: root nft strace
# Expected failure: shows no attachment with index 0|has no text, and nobody deleted it
# Racy: it shows in a few of a hundred runs
"""A new follower is current, but lacks the text and the file of a post that was just restored.

Steps: the `restore` scenario of `tangle-lab chaos`.
Expected: the follower shows the text, and downloads the file.
With the bug: the post has no text, and its download gives 404.
"""

import subprocess
import sys
import tempfile

from harness import find_binary

with tempfile.TemporaryDirectory() as output_directory:
    arguments = ["chaos", "--seed", "1", "--scenario", "restore", "--output-dir", output_directory]
    sys.exit(subprocess.run([find_binary("tangle-lab"), *arguments]).returncode)
