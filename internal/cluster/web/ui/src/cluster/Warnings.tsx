import type { Status } from "../api/cluster";
import { Notice } from "../components/feedback";
import { HostDifferenceNotices } from "../components/HostDifferenceNotices";
import { formatCount, formatDigest, formatNames, formatNumber, formatTimestamp } from "../format";

export const isVoting = ({ state }: Status["replicas"][number]) => state === "leader" || state === "follower";

function renderNamedWarning(noun: string, problem: string, names: string[] = [], totalCount = names.length) {
  return (
    totalCount > 0 && (
      <Notice severity="warning">
        {formatCount(totalCount, noun)} {problem}: {formatNames(names, totalCount)}.
      </Notice>
    )
  );
}

/** Everything in the cluster's status that needs an operator's attention. */
export function Warnings({ status }: { status: Status }) {
  const { disconnected = {} } = status;
  const failedServers = status.replicas
    .filter((replica) => !isVoting(replica))
    .map(({ address, state }) => `${address} (${state})`);
  const certificates = status.expiring_certificates?.map(
    ({ role, name, expires_at: expiresAt }) => `${role} ${name} on ${formatTimestamp(expiresAt)}`,
  );
  return (
    <>
      {status.error && <Notice severity="error">{status.error.message}</Notice>}
      {status.alarms.map((alarm) => (
        <Notice severity="error">
          Determinism alarm for change {formatDigest(alarm.change)}: {alarm.message}
        </Notice>
      ))}
      {status.quarantines.map((entry) => (
        <Notice severity="error">
          Controller {formatDigest(entry.controller_digest)} is quarantined: {entry.message}
        </Notice>
      ))}
      {status.leader && status.workers.length === 0 && (
        <Notice severity="error">No worker is connected, so rehearsals and forward stages wait.</Notice>
      )}
      {status.halts?.map((halt) => (
        <Notice severity="warning">
          <a href="#/rollouts">{halt.rollout ? `Halt of rollout ${halt.rollout}` : "Halt of all rollouts"}</a>
          {halt.created_by && ` by ${halt.created_by}`}. {formatNumber(halt.confirmed_count)} of {formatNumber(halt.agent_count)}{" "}
          agents confirmed.
        </Notice>
      ))}
      {renderNamedWarning("server", "cannot vote", failedServers)}
      {renderNamedWarning("worker", "disconnected in the last hour", disconnected.workers)}
      {renderNamedWarning("relay", "disconnected in the last hour", disconnected.relays)}
      {renderNamedWarning("host", "without a connected agent", disconnected.hosts, disconnected.host_count)}
      {renderNamedWarning("host", "with a second agent, which gets no permit", status.duplicate_hosts)}
      {renderNamedWarning("certificate", "will expire", certificates)}
      <HostDifferenceNotices differences={status} />
    </>
  );
}
