import { encodeUrl } from "../api/request";
import { useResource } from "../api/resource";
import type { Scan } from "../api/search";
import { ActionButton } from "../components/ActionButton";
import { Loaded, Notice, ProgressBar } from "../components/feedback";
import { FilterInput, PageHeader } from "../components/layout";
import { usePagination } from "../components/Table";
import { matchesFilter } from "../filter";
import { formatCount, formatDigest, formatNumber, formatTimestamp } from "../format";
import { useFilterParameter } from "../routing";
import { FindingPanel } from "./FindingPanel";

const PAGE_SIZE = 10;

/** Starts a scan of one service, or of the fleet without service, and opens its page. */
export function ScanButton({ service }: { service?: string }) {
  return (
    <ActionButton<Scan>
      label={service ? "Scan this service" : "Scan the fleet"}
      requiredRole="proposer"
      isPrimary
      path="/v1/scans"
      body={{ service }}
      getNextUrl={({ id }) => encodeUrl`#/scan/${id}`}
    />
  );
}

function describeEmptyResult({ status, findings, outdated }: Scan): string {
  if (findings.length > 0) return "No match.";
  if (outdated) return "It says nothing about loops in the present fleet.";
  return status === "complete" ? "The scan found no loop." : "No loop in the services probed so far.";
}

function Findings({ scan }: { scan: Scan }) {
  const [filter, setFilter] = useFilterParameter("q");
  const matches = scan.findings
    .map((finding, index) => ({ finding, rank: index + 1 }))
    .filter(({ finding }) => matchesFilter(filter, ...finding.services));
  const { pageRows, footer } = usePagination(matches, PAGE_SIZE);
  const probedLabel = `${formatNumber(scan.probed_count)} of ${formatCount(scan.service_count, "service")} probed`;
  return (
    <>
      {scan.outdated && <Notice severity="warning">This scan is outdated: {scan.outdated}. Scan again.</Notice>}
      {scan.error && <Notice severity="warning">There may be more findings: {scan.error.message}</Notice>}
      <div class="panel toolbar">
        <b>{formatCount(scan.findings.length, "finding")}, worst first</b>
        <ProgressBar value={scan.probed_count} max={scan.service_count} label={probedLabel} />
        <span class="secondary">
          With the config of {formatTimestamp(scan.started_at)}, snapshot <code>{formatDigest(scan.snapshot)}</code>
        </span>
        <FilterInput label="Service name" value={filter} onChange={setFilter} />
      </div>
      {pageRows.map((row) => (
        <FindingPanel key={row.finding.service} {...row} isSearching={scan.status === "running"} />
      ))}
      {matches.length === 0 && <p class="empty">{describeEmptyResult(scan)}</p>}
      {footer}
    </>
  );
}

/** Shows one scan, or the latest scan of the fleet without id. */
export function ScanPage({ id }: { id?: string }) {
  const resource = useResource<Scan>(encodeUrl`/v1/scans/${id || "latest"}`, {
    intervalMilliseconds: 1500,
    isSettled: ({ status }) => status !== "running",
  });
  const isAbsent = resource.error?.code === "not_found";
  const service = resource.data?.service;
  return (
    <>
      <PageHeader
        title={service ? `Scan of ${service}` : "Scan"}
        status={isAbsent ? undefined : resource.data?.outdated ? "outdated" : resource.data?.status}
        description="A scan injects faults into the simulated fleet, and finds the loops and outages that outlast them."
      >
        <ScanButton service={service} />
      </PageHeader>
      {isAbsent ? (
        <p class="empty">{id ? "This scan does not exist. The cluster keeps the latest 64." : "No scan is available yet."}</p>
      ) : (
        <Loaded resource={resource}>{(scan) => <Findings scan={scan} />}</Loaded>
      )}
    </>
  );
}
