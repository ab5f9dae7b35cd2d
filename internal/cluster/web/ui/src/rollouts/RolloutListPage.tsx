import { useResource } from "../api/resource";
import { type RolloutSummary } from "../api/rollout";
import { Badge, Loaded, ProgressBar } from "../components/feedback";
import { FilterInput, PageHeader, Panel } from "../components/layout";
import { type Column, Table } from "../components/Table";
import { matchesFilter } from "../filter";
import { formatChangeName, formatDigest, formatNumber, formatTimestamp } from "../format";
import { getRolloutUrl, useUrlParameter } from "../routing";
import { HaltButton } from "./HaltButton";
import { Halts } from "./Halts";
import { History } from "./History";

const LIST_LIMIT = 1000;

const COLUMNS: Column<RolloutSummary>[] = [
  { title: "Change", renderCell: (row) => <a href={getRolloutUrl(row.id)}>{formatChangeName(row)}</a> },
  { title: "Status", renderCell: (row) => <Badge status={row.phase} /> },
  { title: "Updated hosts", renderCell: (row) => <ProgressBar value={row.updated_host_count} max={row.target_host_count} /> },
  { title: "ID", renderCell: (row) => <code>{formatDigest(row.id)}</code> },
  { title: "Started by", renderCell: (row) => row.started_by },
  { title: "Started", renderCell: (row) => formatTimestamp(row.started_at) },
  { title: "Stages", renderCell: (row) => row.stage_count, isNumeric: true, isSecondary: true },
  { title: "Unhealthy hosts", renderCell: (row) => formatNumber(row.unhealthy_host_count), isNumeric: true },
];

export function RolloutListPage() {
  const list = useResource<{ rollouts: RolloutSummary[] }>(`/v1/rollouts?limit=${LIST_LIMIT}`, { intervalMilliseconds: 1500 });
  const [filter, setFilter] = useUrlParameter("q");
  const matchesRollout = (row: RolloutSummary) =>
    matchesFilter(filter, row.id, row.rehearsal, formatChangeName(row), row.started_by, row.status, row.phase);
  const isTruncated = list.data?.rollouts.length === LIST_LIMIT;
  const emptyText = filter ? "No match." : "No rollout. Start one from the page of a rehearsal that has passed.";
  return (
    <>
      <PageHeader title="Rollouts">
        <FilterInput label="Name, starter, status or ID" value={filter} onChange={setFilter} />
        <HaltButton />
      </PageHeader>
      <Halts rollouts={list.data?.rollouts ?? []} />
      <Panel
        title="Recent rollouts"
        detail={isTruncated ? `the newest ${formatNumber(LIST_LIMIT)}; a service's page has older ones` : "newest first"}
      >
        <Loaded resource={list}>
          {({ rollouts }) => <Table columns={COLUMNS} rows={rollouts.filter(matchesRollout)} emptyText={emptyText} />}
        </Loaded>
      </Panel>
      <History />
    </>
  );
}
