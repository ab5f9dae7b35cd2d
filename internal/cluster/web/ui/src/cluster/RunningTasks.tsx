import type { Activity, RunningTask } from "../api/cluster";
import type { Resource } from "../api/resource";
import { Loaded, ProgressBar } from "../components/feedback";
import { Panel } from "../components/layout";
import { type Column, Table } from "../components/Table";
import { formatDigest, formatDuration, formatNumber, formatPercent } from "../format";
import { getRehearsalUrl } from "../routing";

const COLUMNS: Column<RunningTask>[] = [
  { title: "Scenario", renderCell: (row) => row.scenario || "(snapshot download)" },
  {
    title: "Rehearsal",
    renderCell: (row) =>
      row.rehearsal ? <a href={getRehearsalUrl(row.rehearsal)}>{formatDigest(row.rehearsal)}</a> : "background",
  },
  { title: "Worker", renderCell: (row) => row.worker },
  {
    title: "Progress of the current run",
    renderCell: (row) => <ProgressBar value={row.gvt_fraction} max={1} label={formatPercent(row.gvt_fraction)} />,
  },
  { title: "Peers", renderCell: (row) => row.peer_count, isNumeric: true },
  { title: "Completed runs", renderCell: (row) => row.runs_completed, isNumeric: true },
  { title: "Rollbacks", renderCell: (row) => formatNumber(row.rollbacks), isNumeric: true },
  { title: "Elapsed", renderCell: (row) => formatDuration(row.elapsed_seconds), isNumeric: true },
];

export function RunningTasks({ activity }: { activity: Resource<Activity> }) {
  return (
    <Panel title="Longest-running tasks">
      <Loaded resource={activity}>
        {({ tasks }) => <Table columns={COLUMNS} rows={tasks} pageSize={10} emptyText="No task is running." />}
      </Loaded>
    </Panel>
  );
}
