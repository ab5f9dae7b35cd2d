import { encodeUrl } from "../api/request";
import { useResource } from "../api/resource";
import { type RolloutSummary } from "../api/rollout";
import { Loaded, ProgressBar } from "../components/feedback";
import { FilterInput, PageHeader, Panel, StatusSelect } from "../components/layout";
import { type Column, Table } from "../components/Table";
import { matchesFilter } from "../filter";
import { formatChangeName, formatDigest, formatNumber, formatTimestamp } from "../format";
import { getRolloutUrl, useFilterParameter } from "../routing";
import { HaltButton } from "./HaltButton";
import { Halts } from "./Halts";
import { History } from "./History";
import { RolloutBadges } from "./RolloutBadges";

const LIST_LIMIT = 1000;

const COLUMNS: Column<RolloutSummary>[] = [
  { title: "Change", renderCell: (row) => <a href={getRolloutUrl(row.id)}>{formatChangeName(row)}</a> },
  { title: "Status", renderCell: (row) => <RolloutBadges rollout={row} /> },
  { title: "Updated hosts", renderCell: (row) => <ProgressBar value={row.updated_host_count} max={row.target_host_count} /> },
  { title: "ID", renderCell: (row) => <code>{formatDigest(row.id)}</code> },
  { title: "Started by", renderCell: (row) => row.started_by },
  { title: "Started", renderCell: (row) => formatTimestamp(row.started_at) },
  { title: "Stages", renderCell: (row) => row.stage_count, isNumeric: true, isSecondary: true },
  { title: "Unhealthy hosts", renderCell: (row) => formatNumber(row.unhealthy_host_count), isNumeric: true },
];

export function RolloutListPage() {
  const [phase, setPhase] = useFilterParameter("status");
  const [service, setService] = useFilterParameter("service");
  const list = useResource<{ rollouts: RolloutSummary[] }>(
    encodeUrl`/v1/rollouts?limit=${LIST_LIMIT}&service=${service.trim()}`,
    { intervalMilliseconds: 1500 },
  );
  // A halt's panel names every rollback that it does not stop, whatever the filter.
  const unfiltered = useResource<{ rollouts: RolloutSummary[] }>(service ? `/v1/rollouts?limit=${LIST_LIMIT}` : undefined, {
    intervalMilliseconds: 1500,
  });
  const [filter, setFilter] = useFilterParameter("q");
  const matchesRollout = (row: RolloutSummary) =>
    (!phase || row.phase === phase) && matchesFilter(filter, row.id, row.rehearsal, formatChangeName(row), row.started_by);
  const phases = [...new Set([phase, ...(list.data?.rollouts.map((row) => row.phase) ?? [])])].filter(Boolean).sort();
  const isTruncated = list.data?.rollouts.length === LIST_LIMIT;
  const emptyText =
    filter || phase || service ? "No match." : "No rollout. Start one from the page of a rehearsal that has passed.";
  return (
    <>
      <PageHeader title="Rollouts">
        <FilterInput label="Name, starter or ID" value={filter} onChange={setFilter} />
        <FilterInput label="Exact service" value={service} onChange={setService} />
        <StatusSelect statuses={phases} value={phase} onChange={setPhase} />
        <a href="#/rollouts/outcomes">Outcomes</a>
        <HaltButton />
      </PageHeader>
      <Halts rollouts={unfiltered.data?.rollouts ?? list.data?.rollouts ?? []} />
      <Panel
        title="Recent rollouts"
        detail={
          isTruncated || service ? `of the newest ${formatNumber(LIST_LIMIT)}; a service's page has older ones` : "newest first"
        }
      >
        <Loaded resource={list}>
          {({ rollouts }) => <Table columns={COLUMNS} rows={rollouts.filter(matchesRollout)} emptyText={emptyText} />}
        </Loaded>
      </Panel>
      <History />
    </>
  );
}
