import { useLayoutEffect } from "preact/hooks";
import { getDisplayStatus, hasEnded, type RehearsalList, type RehearsalSummary } from "../api/rehearsal";
import { encodeUrl } from "../api/request";
import { useResource } from "../api/resource";
import { Badge, Loaded, ProgressBar } from "../components/feedback";
import { FilterInput, PageHeader, Panel, StatusSelect } from "../components/layout";
import { type Column, Table } from "../components/Table";
import { formatChangeName, formatDigest, formatDuration, formatNumber, formatTimestamp } from "../format";
import { getRehearsalUrl, useFilterParameter, useUrlParameter } from "../routing";

const LIST_LIMIT = 1024;
const STATUSES = ["queued", "running", "pass", "needs approval", "fail", "incomplete"];

function renderScenarioCount(rehearsal: RehearsalSummary) {
  if (hasEnded(rehearsal)) return rehearsal.scenario_count;
  const verdictCount = rehearsal.scenario_count - (rehearsal.pending_count ?? 0);
  return <ProgressBar value={verdictCount} max={rehearsal.scenario_count} />;
}

const COLUMNS: Column<RehearsalSummary>[] = [
  { title: "Change", renderCell: (row) => <a href={getRehearsalUrl(row.id)}>{formatChangeName(row)}</a> },
  { title: "Status", renderCell: (row) => <Badge status={getDisplayStatus(row)} /> },
  { title: "Scenarios", renderCell: renderScenarioCount },
  { title: "ID", renderCell: (row) => <code>{formatDigest(row.id)}</code> },
  { title: "Submitter", renderCell: (row) => row.submitter },
  { title: "Priority", renderCell: (row) => row.priority, isSecondary: true },
  { title: "Submitted", renderCell: (row) => formatTimestamp(row.submitted_at) },
  { title: "Elapsed", renderCell: (row) => formatDuration(row.elapsed_seconds), isNumeric: true, isSecondary: true },
  { title: "Core-seconds", renderCell: (row) => formatNumber(row.cpu_seconds), isNumeric: true, isSecondary: true },
];

/** With isSubset, rehearsals omits some of the newest ones, so an empty table says nothing about the queue. */
function RehearsalTables({ rehearsals, isSubset }: { rehearsals: RehearsalSummary[]; isSubset: boolean }) {
  if (isSubset) {
    return (
      <Panel title="Matches" detail="newest first">
        <Table columns={COLUMNS} rows={rehearsals} emptyText="No match." />
      </Panel>
    );
  }
  return (
    <>
      <Panel title="Queue" detail="oldest first">
        <Table
          columns={COLUMNS}
          rows={rehearsals.filter((rehearsal) => !hasEnded(rehearsal)).reverse()}
          emptyText="No submitted rehearsal is queued or running."
        />
      </Panel>
      <Panel title="Finished" detail="newest first">
        <Table
          columns={COLUMNS}
          rows={rehearsals.filter(hasEnded)}
          emptyText="No finished rehearsal. Submit a change with: twin rehearse CHANGE_FILE"
        />
      </Panel>
    </>
  );
}

export function QueuePage() {
  const [query, setQuery] = useFilterParameter("q");
  const [before, setBefore] = useUrlParameter("before");
  const [gate, setGate] = useFilterParameter("gate");
  const [status, setStatus] = useFilterParameter("status");
  const [service, setService] = useFilterParameter("service");
  const isSubset = Boolean(query.trim() || status || service || before);
  const list = useResource<RehearsalList>(
    encodeUrl`/v1/rehearsals/search?q=${`${query} ${status}`}&service=${service.trim()}&before=${before}&gate=${gate}&limit=${LIST_LIMIT}`,
    { intervalMilliseconds: isSubset ? 5000 : 1500 },
  );
  // One request searches a bounded range. A range without a match is skipped.
  const nextBefore = list.data?.next_before;
  const isSkipping = Boolean(nextBefore) && list.data?.rehearsals.length === 0;
  useLayoutEffect(() => {
    if (isSkipping) setBefore(String(nextBefore));
  }, [isSkipping, nextBefore]);
  return (
    <>
      <PageHeader title="Rehearsals">
        <label class="secondary">
          <input type="checkbox" checked={gate === "true"} onChange={() => setGate(gate === "true" ? "" : "true")} /> Include
          those of rollout stages
        </label>
        <FilterInput label="Name, key, submitter or ID" value={query} onChange={setQuery} />
        <FilterInput label="Exact service" value={service} onChange={setService} />
        <StatusSelect statuses={STATUSES} value={status} onChange={setStatus} />
      </PageHeader>
      <Loaded resource={isSkipping ? {} : list}>
        {({ rehearsals }) => <RehearsalTables rehearsals={rehearsals} isSubset={isSubset} />}
      </Loaded>
      <div class="toolbar">
        {before && <button onClick={() => setBefore("")}>Show the newest</button>}
        {nextBefore && <button onClick={() => setBefore(String(nextBefore))}>Search older rehearsals</button>}
      </div>
    </>
  );
}
