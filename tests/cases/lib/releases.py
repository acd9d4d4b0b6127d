"""Runs some processes of a case on the previous release."""

import os
from collections.abc import Iterator
from contextlib import contextmanager

import harness


@contextmanager
def use_previous_release() -> Iterator[None]:
    find_binary, harness.find_binary = harness.find_binary, lambda _: os.environ["TANGLE_PREVIOUS_BINARY"]
    try:
        yield
    finally:
        harness.find_binary = find_binary
