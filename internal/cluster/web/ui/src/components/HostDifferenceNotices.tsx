import type { HostDifference, HostDifferences } from "../api/service";
import { formatCount, formatNames, formatValue } from "../format";
import { Notice } from "./feedback";

function describeHost({ host, service, imported: isImported, keys = [], error }: HostDifference): string {
  const details = keys.map(({ key, desired, held }) =>
    held === undefined ? `lacks ${key} = ${formatValue(desired)}` : `${key} is ${formatValue(held)}, not ${formatValue(desired)}`,
  );
  return `${isImported ? "the newest import" : host} of ${service} (${[...details, ...(error ? [error] : [])].join("; ")})`;
}

export function HostDifferenceNotices({ differences }: { differences: HostDifferences }) {
  const { drift = [], drift_count: driftCount = 0, behind = [], behind_count: behindCount = 0 } = differences;
  const importCount = differences.imported_drift_count ?? 0;
  const driftSubjects = [
    driftCount > importCount && formatCount(driftCount - importCount, "host"),
    importCount > 0 && formatCount(importCount, "imported service"),
  ];
  return (
    <>
      {driftCount > 0 && (
        <Notice severity="warning">
          Drift, a value that no rollout explains, on {driftSubjects.filter(Boolean).join(" and ")}:{" "}
          {formatNames(drift.map(describeHost), driftCount)}. <code>twin config adopt SERVICE</code> keeps those values.
        </Notice>
      )}
      {behindCount > 0 && (
        <Notice severity="warning">
          Behind the desired config, {formatCount(behindCount, "host")}: {formatNames(behind.map(describeHost), behindCount)}.
        </Notice>
      )}
    </>
  );
}
