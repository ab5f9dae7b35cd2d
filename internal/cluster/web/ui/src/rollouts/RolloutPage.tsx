import { encodeUrl } from "../api/request";
import { useResource } from "../api/resource";
import type { Rollout } from "../api/rollout";
import { Badge, Loaded, Notice, ProgressBar } from "../components/feedback";
import { PageHeader, Panel, Statistics } from "../components/layout";
import { Table } from "../components/Table";
import { formatChangeName, formatDigest, formatDuration, formatNumber, formatTimestamp } from "../format";
import { getRehearsalUrl } from "../routing";
import { HaltButton } from "./HaltButton";
import { Halts } from "./Halts";

const isActive = (rollout: Rollout) => rollout.status === "running" || rollout.status === "halted";

function RolloutDetails({ rollout }: { rollout: Rollout }) {
  const currentStage = isActive(rollout) ? rollout.stages.at(-1) : undefined;
  return (
    <>
      {rollout.reason && <Notice severity="warning">{rollout.reason}</Notice>}
      {rollout.waiting_for && <Notice severity="info">The next stage waits for {rollout.waiting_for}</Notice>}
      <Statistics
        values={{
          "Target hosts": formatNumber(rollout.target_host_count),
          "Updated hosts": formatNumber(rollout.updated_host_count),
          "Unhealthy hosts": formatNumber(rollout.unhealthy_host_count),
          Direction: rollout.direction,
        }}
      />
      <Panel title="Stages" detail="newest first">
        <Table
          rows={rollout.stages.toReversed()}
          emptyText="No stage has started."
          columns={[
            {
              title: "Stage",
              renderCell: (row) => (
                <>
                  {row.index} {row === currentStage && <Badge status="current" />}
                </>
              ),
            },
            { title: "Direction", renderCell: (row) => row.direction },
            { title: "Budget used (hosts)", renderCell: (row) => <ProgressBar value={row.host_count} max={row.budget} /> },
            { title: "Applied", renderCell: (row) => <ProgressBar value={row.confirmed_count} max={row.host_count} /> },
            { title: "Started", renderCell: (row) => formatTimestamp(row.started_at) },
            { title: "Bake", renderCell: (row) => formatDuration(row.bake_seconds), isNumeric: true },
          ]}
        />
      </Panel>
    </>
  );
}

/** The halt button does not wait for the rollout's document, which needs a ledger majority. */
export function RolloutPage({ id }: { id: string }) {
  const resource = useResource<Rollout>(encodeUrl`/v1/rollouts/${id}`, { intervalMilliseconds: 1000 });
  const rollout = resource.data;
  const canHalt = !rollout || isActive(rollout);
  const description = rollout && (
    <>
      Started by {rollout.started_by} on {formatTimestamp(rollout.started_at)} from rehearsal{" "}
      <a href={getRehearsalUrl(rollout.rehearsal)}>{formatDigest(rollout.rehearsal)}</a>
    </>
  );
  return (
    <>
      <PageHeader
        title={rollout ? formatChangeName(rollout) : formatDigest(id)}
        status={rollout?.status}
        description={description}
        breadcrumbs={[{ title: "Rollouts", url: "#/rollouts" }]}
      >
        {canHalt && <HaltButton rolloutId={id} />}
      </PageHeader>
      {canHalt && <Halts rolloutId={id} />}
      <Loaded resource={resource}>{(loaded) => <RolloutDetails rollout={loaded} />}</Loaded>
    </>
  );
}
