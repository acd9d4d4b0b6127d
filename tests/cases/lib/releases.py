"""Runs some processes of a case on an earlier release."""

import os
from collections.abc import Iterator
from contextlib import AbstractContextManager, contextmanager

import harness


@contextmanager
def use_binary(path: str) -> Iterator[None]:
    find_binary, harness.find_binary = harness.find_binary, lambda _: path
    try:
        yield
    finally:
        harness.find_binary = find_binary


def use_previous_release() -> AbstractContextManager[None]:
    """Selects 90e0eba8."""
    return use_binary(os.environ["TANGLE_PREVIOUS_BINARY"])


def use_released_binary() -> AbstractContextManager[None]:
    """Selects 5e1c89f8."""
    return use_binary(os.environ["TANGLE_RELEASED_BINARY"])
