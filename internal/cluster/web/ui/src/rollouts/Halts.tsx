import { useState } from "preact/hooks";
import { encodeUrl } from "../api/request";
import { useResource } from "../api/resource";
import type { Halt } from "../api/rollout";
import { Badge, Loaded, ProgressBar } from "../components/feedback";
import { Panel } from "../components/layout";
import { formatDigest, formatNumber, formatTimestamp } from "../format";

const LISTED_HOST_COUNT = 500;

function HostList({ title, hosts = [], totalCount }: { title: string; hosts?: string[]; totalCount: number }) {
  return (
    <div>
      <h3>
        {title} ({formatNumber(totalCount)})
      </h3>
      <ul class="hosts" aria-label={title}>
        {hosts.map((host) => (
          <li>
            <code>{host}</code>
          </li>
        ))}
        {totalCount > hosts.length && <li>and {formatNumber(totalCount - hosts.length)} more</li>}
      </ul>
    </div>
  );
}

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

function HaltPanel({ halt, isInitiallyOpen }: { halt: Halt; isInitiallyOpen: boolean }) {
  const [isOpen, setIsOpen] = useState(isInitiallyOpen);
  return (
    <Panel
      title={halt.rollout ? `Halt of rollout ${formatDigest(halt.rollout)}` : "Halt of all rollouts"}
      detail={halt.created_at && `by ${halt.created_by} on ${formatTimestamp(halt.created_at)}`}
    >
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
        <span class="secondary">
          To clear it: <code>twin rollout resume {halt.rollout ?? "--all"}</code>
        </span>
      </div>
      {isOpen && <Confirmations haltId={halt.id} />}
    </Panel>
  );
}

/** The halts that apply to one rollout, or to any without rolloutId. */
export function Halts({ rolloutId }: { rolloutId?: string }) {
  const list = useResource<{ halts: Halt[] }>("/v1/halts", { intervalMilliseconds: 500 });
  const appliesToRollout = (halt: Halt) => !rolloutId || halt.all || halt.rollout === rolloutId;
  if (!list.data && !list.error) return null;
  return (
    <Loaded resource={list}>
      {({ halts }) =>
        halts
          .filter(appliesToRollout)
          .map((halt) => <HaltPanel key={halt.id} halt={halt} isInitiallyOpen={halt.rollout === rolloutId} />)
      }
    </Loaded>
  );
}
