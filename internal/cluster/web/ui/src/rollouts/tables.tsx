// The tables of the rollout page.
import { useState } from "preact/hooks";
import { encodeUrl } from "../api/request";
import { useResource } from "../api/resource";
import { type HealthCheck, isActive, type KeyEdit, type Rollout, type RolloutStage } from "../api/rollout";
import { Badge, Loaded, ProgressBar } from "../components/feedback";
import { Panel } from "../components/layout";
import { Table } from "../components/Table";
import {
  formatComingStages,
  formatCount,
  formatDuration,
  formatIdentifier,
  formatNumber,
  formatOldValue,
  formatPercent,
  formatTimestamp,
  formatValue,
} from "../format";
import { getServiceUrl } from "../routing";
import { HostList, LISTED_HOST_COUNT } from "./HostList";

const PAGE_SIZE = 10;

function renderScope({ service, zone }: KeyEdit) {
  return (
    <>
      {service ? <a href={getServiceUrl(service)}>{service}</a> : "the platform"}
      {zone && ` in ${zone}`}
    </>
  );
}

export function Edits({ rollout }: { rollout: Rollout }) {
  return (
    <Panel title="Edits">
      <Table
        rows={rollout.edits ?? []}
        pageSize={5}
        emptyText="The rollout edits no key."
        columns={[
          { title: "Service", renderCell: renderScope },
          { title: "Key", renderCell: (row) => row.key },
          { title: "From", renderCell: (row) => <code class="value">{formatOldValue(row)}</code> },
          { title: "To", renderCell: (row) => <code class="value">{formatValue(row.new)}</code> },
        ]}
      />
    </Panel>
  );
}

/** Host lists are large, so they are loaded once, on request. */
function StageHosts({ rolloutId, index }: { rolloutId: string; index: number }) {
  return (
    <Loaded resource={useResource<Rollout>(encodeUrl`/v1/rollouts/${rolloutId}?hosts=true`)}>
      {({ stages }) => {
        const hosts = stages.find((stage) => stage.index === index)?.hosts ?? [];
        return <HostList title={`Hosts of stage ${index}`} hosts={hosts.slice(0, LISTED_HOST_COUNT)} totalCount={hosts.length} />;
      }}
    </Loaded>
  );
}

export function Stages({ rollout }: { rollout: Rollout }) {
  const [openIndex, setOpenIndex] = useState<number>();
  const currentStage = isActive(rollout) ? rollout.stages.at(-1) : undefined;
  const renderIndex = (stage: RolloutStage) => (
    <>
      {stage.index} {stage === currentStage && <Badge status="current" />} {stage.catch_up && <Badge status="catch-up" />}
    </>
  );
  const renderHostsButton = ({ index, host_count: hostCount }: RolloutStage) => (
    <button aria-expanded={index === openIndex} onClick={() => setOpenIndex(index === openIndex ? undefined : index)}>
      {index === openIndex ? "Hide" : "Show"} {formatCount(hostCount, "host")}
    </button>
  );
  return (
    <Panel
      title="Stages"
      detail="A budget is the most hosts that a stage may change. The bake is how long they are then watched."
    >
      {rollout.coming_stages && <p class="conclusion">Still to come: {formatComingStages(rollout.coming_stages)}.</p>}
      <Table
        rows={rollout.stages.toReversed()}
        pageSize={PAGE_SIZE}
        emptyText="No stage has started."
        columns={[
          { title: "Stage", renderCell: renderIndex },
          { title: "Direction", renderCell: (row) => row.direction },
          { title: "Applied", renderCell: (row) => <ProgressBar value={row.confirmed_count} max={row.host_count} /> },
          { title: "Hosts", renderCell: renderHostsButton },
          { title: "Started", renderCell: (row) => formatTimestamp(row.started_at) },
          { title: "Budget", renderCell: (row) => formatNumber(row.budget), isNumeric: true },
          { title: "Bake", renderCell: (row) => formatDuration(row.bake_seconds), isNumeric: true },
        ]}
      />
      {openIndex !== undefined && <StageHosts key={openIndex} rolloutId={rollout.id} index={openIndex} />}
    </Panel>
  );
}

function formatHealthValue({ check }: HealthCheck, value: number): string {
  return check === "cpu_cost" || check === "startup_time" ? `${value.toFixed(2)}×` : formatPercent(value);
}

function renderMeasured(result: HealthCheck) {
  const text = formatHealthValue(result, result.measured);
  return result.measured > result.allowed ? <b class="error">{text}</b> : text;
}

export function Health({ rollout }: { rollout: Rollout }) {
  return (
    <Panel title="Measurements" detail="the updated hosts against the others">
      <Table
        rows={rollout.health ?? []}
        pageSize={PAGE_SIZE}
        emptyText="Nothing has been measured."
        columns={[
          { title: "Check", renderCell: (row) => formatIdentifier(row.check) },
          { title: "Service", renderCell: (row) => row.service ?? "all changed" },
          { title: "Measured", renderCell: renderMeasured, isNumeric: true },
          { title: "Allowed", renderCell: (row) => formatHealthValue(row, row.allowed), isNumeric: true },
        ]}
      />
      {rollout.unmeasured && <p class="secondary">Not measured: {rollout.unmeasured.map(formatIdentifier).join(", ")}.</p>}
    </Panel>
  );
}

export function HostProblems({ rollout }: { rollout: Rollout }) {
  const { host_problems: problems = [], host_problem_count: totalCount = 0 } = rollout;
  if (totalCount === 0) return null;
  return (
    <Panel
      title="Hosts with problems"
      detail={totalCount > problems.length && `the first ${problems.length} of ${formatNumber(totalCount)}`}
    >
      <Table
        rows={problems}
        pageSize={PAGE_SIZE}
        emptyText=""
        columns={[
          { title: "Host", renderCell: (row) => row.host },
          { title: "Service", renderCell: (row) => row.service },
          { title: "Problem", renderCell: (row) => formatIdentifier(row.problem) + (row.error ? `: ${row.error}` : "") },
        ]}
      />
    </Panel>
  );
}
