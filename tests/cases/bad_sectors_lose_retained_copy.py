# Requires: cc
# Expected failure: ^1 of 40 saved posts are lost
"""Runs bad_sectors_block_refill with --retained, and with --control if given.

With the bug: the new disk gets all posts, but only one of the two retained copies.
"""

import runpy
import sys
from pathlib import Path

sys.argv.append("--retained")
runpy.run_path(str(Path(__file__).with_name("bad_sectors_block_refill.py")))
