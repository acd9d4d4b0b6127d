# Requires: promtool
"""Prometheus accepts the alert rules, and each fires on its fault and not on a healthy fleet.

Steps: run `promtool test rules` on monitoring/alerts.test.yml.
"""

import subprocess
import sys
from pathlib import Path

path = Path(__file__).resolve().parents[3] / "monitoring/alerts.test.yml"
sys.exit(subprocess.run(["promtool", "test", "rules", path]).returncode)
