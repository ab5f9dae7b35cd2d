import type { Activity, Status } from "../api/cluster";
import { useResource } from "../api/resource";
import { Badge, Loaded } from "../components/feedback";
import { PageHeader, Panel, Statistics } from "../components/layout";
import { type Column, Table } from "../components/Table";
import { formatNumber } from "../format";
import { RateChart } from "./RateChart";
import { RunningTasks } from "./RunningTasks";
import { Warnings } from "./Warnings";
import { Workers } from "./Workers";

const REPLICA_COLUMNS: Column<Status["replicas"][number]>[] = [
  { title: "Server", renderCell: (row) => row.address },
  {
    title: "State",
    renderCell: (row) => (
      <>
        <Badge status={row.state} /> {row.waiting_for && `waits for ${row.waiting_for}`}
      </>
    ),
  },
  { title: "Term", renderCell: (row) => row.term || "–", isNumeric: true },
  { title: "Applied index", renderCell: (row) => row.applied_index || "–", isNumeric: true },
];

function ClusterSummary({ status, coreCount }: { status: Status; coreCount: number }) {
  const votingCount = status.replicas.filter(({ state }) => state === "leader" || state === "follower").length;
  return (
    <>
      <Warnings status={status} />
      {status.leader && (
        <Statistics
          values={{
            "Voting replicas": `${votingCount} of ${status.replicas.length}`,
            Workers: formatNumber(status.workers.length),
            Cores: formatNumber(coreCount),
            "Queue depth": formatNumber(status.queue_depth),
            "Running tasks": formatNumber(status.running_tasks),
            "Queued tasks": formatNumber(status.queued_tasks),
            Relays: status.relays?.length ?? 0,
            Agents: formatNumber(status.agent_count),
          }}
        />
      )}
    </>
  );
}

export function ClusterPage() {
  const statusResource = useResource<Status>("/v1/status", { intervalMilliseconds: 2000 });
  const activity = useResource<Activity>("/v1/activity", { intervalMilliseconds: 1000 });
  return (
    <>
      <PageHeader title="Cluster" />
      <Loaded resource={statusResource}>
        {(status) => {
          const coreCount = status.workers.reduce((sum, worker) => sum + worker.cores, 0);
          return (
            <>
              <ClusterSummary status={status} coreCount={coreCount} />
              {/* Each leader has its own counters, so the key restarts the charts. */}
              <div class="charts" key={status.leader}>
                <RateChart title="Busy cores" document={status} counter="cpu_seconds" color="--control" minRange={coreCount} />
                <RateChart
                  title="Events executed per second"
                  document={activity.data}
                  counter="events_executed"
                  color="--control"
                />
                <RateChart
                  title="Simulation rollbacks per second"
                  document={activity.data}
                  counter="rollbacks"
                  color="--candidate"
                />
              </div>
              <Panel title="Ledger replicas">
                <Table columns={REPLICA_COLUMNS} rows={status.replicas} emptyText="No replica." />
              </Panel>
              {status.leader && (
                <>
                  <RunningTasks activity={activity} />
                  <Workers workers={status.workers} />
                </>
              )}
            </>
          );
        }}
      </Loaded>
    </>
  );
}
