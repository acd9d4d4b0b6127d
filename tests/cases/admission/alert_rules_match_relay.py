"""Each alert rule names only metrics that a running relay has, and has a rule test and a remedy in the operator's guide.

Steps: start a relay, and read its `/metrics`, monitoring/alerts.yml, that file's tests and
docs/operations/monitoring.md.
"""

import re
from pathlib import Path

from harness import Network, require

from admission import read_metrics, restart_with_metrics

ROOT = Path(__file__).resolve().parents[3]
rules, tests, guide = [
    (ROOT / name).read_text()
    for name in ["monitoring/alerts.yml", "monitoring/alerts.test.yml", "docs/operations/monitoring.md"]
]
with Network(1) as network:
    metrics = read_metrics(restart_with_metrics(network.relays[0]))
names, alerts = set(re.findall(r"tangle_relay_(\w+)", rules)), set(re.findall(r"- alert: (\w+)", rules))
require(bool(names) and names <= metrics.keys(), f"the relay lacks the metrics {names - metrics.keys()}")
require(metrics["disk_free_bytes"] > 0, "disk_free_bytes is 0")
for description, pattern, text in [("test", r'alertname="(\w+)"', tests), ("remedy", r"\| `(Tangle\w+)` \|", guide)]:
    difference = alerts ^ set(re.findall(pattern, text))
    require(not difference, f"these alerts lack a rule or a {description}: {difference}")
