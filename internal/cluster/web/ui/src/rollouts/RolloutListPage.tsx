import { useResource } from "../api/resource";
import type { RolloutSummary } from "../api/rollout";
import { Badge, Loaded, ProgressBar } from "../components/feedback";
import { PageHeader, Panel } from "../components/layout";
import { type Column, Table } from "../components/Table";
import { formatChangeName, formatDigest, formatNumber, formatTimestamp } from "../format";
import { getRolloutUrl } from "../routing";
import { HaltButton } from "./HaltButton";
import { Halts } from "./Halts";

const COLUMNS: Column<RolloutSummary>[] = [
  { title: "Change", renderCell: (row) => <a href={getRolloutUrl(row.id)}>{formatChangeName(row)}</a> },
  { title: "Status", renderCell: (row) => <Badge status={row.status} /> },
  { title: "Direction", renderCell: (row) => row.direction },
  { title: "Updated hosts", renderCell: (row) => <ProgressBar value={row.updated_host_count} max={row.target_host_count} /> },
  { title: "ID", renderCell: (row) => <code>{formatDigest(row.id)}</code> },
  { title: "Started by", renderCell: (row) => row.started_by },
  { title: "Started", renderCell: (row) => formatTimestamp(row.started_at) },
  { title: "Stages", renderCell: (row) => row.stage_count, isNumeric: true },
  { title: "Unhealthy hosts", renderCell: (row) => formatNumber(row.unhealthy_host_count), isNumeric: true },
];

export function RolloutListPage() {
  const list = useResource<{ rollouts: RolloutSummary[] }>("/v1/rollouts", { intervalMilliseconds: 1500 });
  return (
    <>
      <PageHeader title="Rollouts">
        <HaltButton />
      </PageHeader>
      <Halts />
      <Panel title="Recent rollouts" detail="newest first">
        <Loaded resource={list}>
          {({ rollouts }) => (
            <Table columns={COLUMNS} rows={rollouts} emptyText="No rollout. Start one with: twin rollout start REHEARSAL_ID" />
          )}
        </Loaded>
      </Panel>
    </>
  );
}
