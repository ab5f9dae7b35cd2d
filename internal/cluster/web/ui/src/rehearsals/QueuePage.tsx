import { useState } from "preact/hooks";
import { hasEnded, type RehearsalSummary } from "../api/rehearsal";
import { useResource } from "../api/resource";
import { Badge, Loaded, ProgressBar } from "../components/feedback";
import { FilterInput, PageHeader, Panel, Statistics } from "../components/layout";
import { type Column, Table } from "../components/Table";
import { formatChangeName, formatDigest, formatDuration, formatNumber, formatTimestamp } from "../format";
import { getRehearsalUrl } from "../routing";

const LIST_LIMIT = 1024;

function renderScenarioCount(rehearsal: RehearsalSummary) {
  if (hasEnded(rehearsal)) return rehearsal.scenario_count;
  const verdictCount = rehearsal.scenario_count - (rehearsal.pending_count ?? 0);
  return <ProgressBar value={verdictCount} max={rehearsal.scenario_count} />;
}

const COLUMNS: Column<RehearsalSummary>[] = [
  { title: "Change", renderCell: (row) => <a href={getRehearsalUrl(row.id)}>{formatChangeName(row)}</a> },
  { title: "Status", renderCell: (row) => <Badge status={row.status} /> },
  { title: "Scenarios", renderCell: renderScenarioCount },
  { title: "ID", renderCell: (row) => <code>{formatDigest(row.id)}</code> },
  { title: "Submitter", renderCell: (row) => row.submitter },
  { title: "Priority", renderCell: (row) => row.priority },
  { title: "Submitted", renderCell: (row) => formatTimestamp(row.submitted_at) },
  { title: "Elapsed", renderCell: (row) => formatDuration(row.elapsed_seconds), isNumeric: true },
  { title: "Core-seconds", renderCell: (row) => formatNumber(row.cpu_seconds), isNumeric: true },
];

function RehearsalTables({ rehearsals }: { rehearsals: RehearsalSummary[] }) {
  const countStatus = (status: string) => formatNumber(rehearsals.filter((rehearsal) => rehearsal.status === status).length);
  return (
    <>
      <Statistics
        values={{
          Running: countStatus("running"),
          Queued: countStatus("queued"),
          Passed: countStatus("pass"),
          Failed: countStatus("fail"),
          Incomplete: countStatus("incomplete"),
        }}
      />
      <Panel title="Queue" detail="oldest first">
        <Table
          columns={COLUMNS}
          rows={rehearsals.filter((rehearsal) => !hasEnded(rehearsal)).reverse()}
          emptyText="No rehearsal is queued or running."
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
  const list = useResource<{ rehearsals: RehearsalSummary[] }>(`/v1/rehearsals?limit=${LIST_LIMIT}`, {
    intervalMilliseconds: 1500,
  });
  const [filter, setFilter] = useState("");
  const matchesFilter = ({ id, change_name, submitter, status }: RehearsalSummary) =>
    `${id} ${change_name} ${submitter} ${status}`.toLowerCase().includes(filter.toLowerCase());
  return (
    <>
      <PageHeader
        title="Rehearsals"
        description={list.data?.rehearsals.length === LIST_LIMIT && `The newest ${formatNumber(LIST_LIMIT)}`}
      >
        <FilterInput label="Change, submitter, status or ID" value={filter} onChange={setFilter} />
      </PageHeader>
      <Loaded resource={list}>{({ rehearsals }) => <RehearsalTables rehearsals={rehearsals.filter(matchesFilter)} />}</Loaded>
    </>
  );
}
