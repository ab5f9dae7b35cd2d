import { useState } from "preact/hooks";
import { encodeUrl } from "../api/request";
import { useResource } from "../api/resource";
import { getActionPath, type Halt, type RolloutSummary } from "../api/rollout";
import { ActionButton } from "../components/ActionButton";
import { Badge, Loaded, Message, Notice, ProgressBar } from "../components/feedback";
import { Panel } from "../components/layout";
import { formatChangeName, formatDigest, formatNumber, formatTimestamp } from "../format";
import { HostList, LISTED_HOST_COUNT } from "./HostList";

function Confirmations({ haltId }: { haltId: string }) {
  const progress = useResource<Halt>(encodeUrl`/v1/halts/${haltId}?limit=${LISTED_HOST_COUNT}`, { intervalMilliseconds: 1000 });
  return (
    <Loaded resource={progress}>
      {(halt) => (
        <div class="columns">
          <HostList title="Not confirmed" hosts={halt.unconfirmed_hosts} totalCount={halt.agent_count - halt.confirmed_count} />
          <HostList title="Confirmed" hosts={halt.confirmed_hosts} totalCount={halt.confirmed_count} />
        </div>
      )}
    </Loaded>
  );
}

interface HaltProps {
  halt: Halt;
  /** All that are in force. */
  halts: Halt[];
  rollouts: RolloutSummary[];
}

function ResumeButton({ halt, halts, rollouts }: HaltProps) {
  const rollout = rollouts.find(({ id }) => id === halt.rollout);
  const isOverridden = (other: Halt) => other.all && other.committed && !rollout?.halts.some(({ id }) => id === other.id);
  const overriddenHalts = rollout ? halts.filter(isOverridden) : [];
  const path = halt.rollout ? encodeUrl`/v1/rollouts/${halt.rollout}/resume` : "/v1/rollouts/resume";
  return (
    <ActionButton
      label={halt.rollout ? "Resume" : "Resume all"}
      requiredRole={halt.rollout ? "owner" : "operator"}
      rolloutId={halt.rollout}
      path={rollout?.halts.some(({ id }) => id === halt.id) ? getActionPath(rollout, "resume") : path}
      body={{ halts: [halt.id] }}
    >
      <p>This clears the halt by {halt.created_by}. Hosts change again unless another halt stops them.</p>
      {halt.reason && <p>Its reason: {halt.reason}</p>}
      {rollout?.direction === "reverse" && <p>What continues is the rollback of {formatChangeName(rollout)}.</p>}
      {overriddenHalts.map((other) => (
        <Notice severity="warning">
          The halt of all rollouts by {other.created_by} does not stop this{" "}
          {rollout?.direction === "reverse" ? "rollback" : "incident"}.
        </Notice>
      ))}
      {rollout?.waiting_for && (
        <p>
          It waits for <Message text={rollout.waiting_for} />
        </p>
      )}
    </ActionButton>
  );
}

/** A revert exempts its rollback from the halts that were in force. */
function isExempt(rollout: RolloutSummary, halt: Halt): boolean {
  return (
    (halt.all || halt.rollout === rollout.id) && halt.committed && rollout.status === "running" && rollout.direction === "reverse"
  );
}

function HaltPanel({ halt, halts, rollouts, isInitiallyOpen }: HaltProps & { isInitiallyOpen: boolean }) {
  const [isOpen, setIsOpen] = useState(isInitiallyOpen);
  const exemptNames = rollouts.filter((rollout) => isExempt(rollout, halt)).map(formatChangeName);
  const incidents = rollouts.filter(({ id, status }) => status === "running" && halt.incident_rollouts?.includes(id));
  return (
    <Panel
      title={halt.rollout ? `Halt of rollout ${formatDigest(halt.rollout)}` : "Halt of all rollouts"}
      detail={halt.created_at && `by ${halt.created_by} on ${formatTimestamp(halt.created_at)}`}
    >
      {halt.reason && <p>Reason: {halt.reason}</p>}
      {exemptNames.length > 0 && (
        <Notice severity="warning">
          This halt does not stop the rollback of {exemptNames.join(", ")}: those hosts are changing. A new halt would stop it.
        </Notice>
      )}
      {incidents.length > 0 && (
        <Notice severity="warning">
          This halt does not stop the incident {incidents.map(formatChangeName).join(", ")}. A new halt would stop it.
        </Notice>
      )}
      <div class="toolbar">
        {halt.committed ? <Badge status="committed" severity="success" /> : <Badge status="not committed" severity="error" />}
        <ProgressBar
          value={halt.confirmed_count}
          max={halt.agent_count}
          label={`${formatNumber(halt.confirmed_count)} of ${formatNumber(halt.agent_count)} agents confirmed`}
        />
        <button aria-expanded={isOpen} onClick={() => setIsOpen(!isOpen)}>
          {isOpen ? "Hide agents" : "Show agents"}
        </button>
        {halt.committed && <ResumeButton halt={halt} halts={halts} rollouts={rollouts} />}
      </div>
      {isOpen && <Confirmations haltId={halt.id} />}
    </Panel>
  );
}

/** The halts that apply to one rollout, or to any without rolloutId. rollouts holds those that the page has loaded. */
export function Halts({ rolloutId, rollouts }: { rolloutId?: string; rollouts: RolloutSummary[] }) {
  const list = useResource<{ halts: Halt[]; stale?: boolean }>("/v1/halts", { intervalMilliseconds: 500 });
  const appliesToRollout = (halt: Halt) => !rolloutId || halt.all || halt.rollout === rolloutId;
  if (!list.data && !list.error) return null;
  return (
    <Loaded resource={list}>
      {({ halts, stale }) => (
        <>
          {stale && <Notice severity="warning">This server reaches no majority, so it may not know all halts.</Notice>}
          {halts.filter(appliesToRollout).map((halt) => (
            <HaltPanel key={halt.id} halt={halt} halts={halts} rollouts={rollouts} isInitiallyOpen={halt.rollout === rolloutId} />
          ))}
        </>
      )}
    </Loaded>
  );
}
