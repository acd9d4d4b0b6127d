"""Restores posts, also with the previous release, which signs a restore before it has the text."""

import contextlib
import os
from collections.abc import Iterator

import harness


@contextlib.contextmanager
def use_previous_release() -> Iterator[None]:
    """Makes the nodes that are created or started meanwhile run TANGLE_PREVIOUS_BINARY."""
    find_binary = harness.find_binary
    harness.find_binary = lambda _: os.environ["TANGLE_PREVIOUS_BINARY"]
    try:
        yield
    finally:
        harness.find_binary = find_binary


def try_restore(device: harness.Device, post_id: str) -> bool:
    """Returns False if no copy is reachable, and then requires that device has signed nothing."""
    unsaved_count = device.get_status()["unsaved_count"]
    try:
        device.call("POST", f"/posts/{post_id}/restorations")
    except harness.ApiError as error:
        if "no_retained_copy" not in str(error):
            raise
        state = device.call("GET", f"/posts/{post_id}")["state"]
        is_unsigned = state == "deleted" and device.get_status()["unsaved_count"] <= unsaved_count
        harness.require(is_unsigned, f"the restore failed, but it is signed: the state is {state}")
        return False
    return True


def has_text_on_disk(node: harness.Node, text: str) -> bool:
    for path in node.data_directory.rglob("*"):
        # A compaction may delete the file meanwhile.
        with contextlib.suppress(FileNotFoundError):
            if path.is_file() and text.encode() in path.read_bytes():
                return True
    return False
