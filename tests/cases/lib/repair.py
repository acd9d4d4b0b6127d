"""Strands a device's unsaved posts, and runs `doctor --repair`."""

import json
import subprocess
from pathlib import Path
from typing import Any

from harness import find_binary, require


def destroy_copies(data_directory: Path) -> None:
    """Deletes the second copies of a stopped device's unsaved posts, so that damage to its log destroys them."""
    (data_directory / "store" / "copies").unlink()


def run_repair(data_directory: Path, *arguments: str) -> dict[str, Any]:
    """Returns the report, and checks that the exit code is 1 exactly if it lists something."""
    command = [find_binary("tangle"), "doctor", "--repair", "--json", "--data-dir", data_directory, *arguments]
    result = subprocess.run(command, capture_output=True, text=True, timeout=60)
    require('"drafts"' in result.stdout, f"the repair exited {result.returncode}: {result.stdout} {result.stderr}")
    report = json.JSONDecoder().raw_decode(result.stdout)[0]
    expected_code = int(bool(report["drafts"] or report["lost_actions"]))
    require(result.returncode == expected_code, f"the repair exited {result.returncode} with {report}")
    return report
