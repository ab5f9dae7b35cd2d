"""kube-state-metrics had a rolling update eight minutes before the end. A pod ended between two scrapes four minutes before the end."""
from monitoring import *
import yaml
monitoring = Monitoring(); monitoring.add_default_nodes(); monitoring.add_autoscaler("web", 3, 60, 80); monitoring.add_deployment("web", 6)
monitoring.add_pod("web-5d9c-9", "web", "node-0", deleted=END - 4 * MINUTE - 30)
UPDATE_TIME = END - (20 if IS_CONTROL else 8) * MINUTE
for key, points in list(monitoring.series.items()):
    labels = dict(key)
    if not labels["__name__"].startswith("kube_"): continue
    del monitoring.series[key]
    if labels["__name__"] == "kube_pod_deletion_timestamp": continue  # No scrape saw the pod terminate.
    for instance, start, end in (("old", 0, UPDATE_TIME + 30), ("new", UPDATE_TIME - 30, float("inf"))):
        kept = {timestamp: value for timestamp, value in points.items() if start <= timestamp < end}
        later = [timestamp for timestamp in points if timestamp >= end]
        if later and kept: kept[min(later)] = STALE_MARKER
        if kept: monitoring.series[tuple(sorted({**labels, "job": "kube-state-metrics", "instance": instance}.items()))] = kept
monitoring.start_prometheus()
result = monitoring.import_fleet("--preset", "kubernetes")
report_result(result.exit_code != 0, f"no scrape failed, and the import exits {result.exit_code}")
