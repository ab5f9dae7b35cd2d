import { getActionPath, isActive, type Rollout } from "../api/rollout";
import { ActionButton } from "../components/ActionButton";
import { Message } from "../components/feedback";
import { formatCount } from "../format";

/** The buttons that revert, abort, and resume a failed catch-up. The one that clears a halt belongs to that halt. */
export function RolloutActions({ rollout }: { rollout: Rollout }) {
  const isReversing = rollout.direction === "reverse";
  const isQueued = rollout.phase === "queued";
  const updatedHosts = formatCount(rollout.updated_host_count, "host");
  return (
    <>
      {rollout.phase === "catch-up failed" && rollout.halts.length === 0 && (
        <ActionButton label="Resume catch-up" requiredRole="owner" rolloutId={rollout.id} path={getActionPath(rollout, "resume")}>
          <p>This gives the rollout's values to further hosts, although the catch-up has failed.</p>
          <p>
            It waits for <Message text={rollout.waiting_for ?? ""} />
          </p>
        </ActionButton>
      )}
      {rollout.status !== "reverted" &&
        rollout.phase !== "refused" &&
        !isQueued &&
        !(rollout.status === "running" && isReversing) && (
          <ActionButton
            label="Revert"
            requiredRole="owner"
            rolloutId={rollout.id}
            path={getActionPath(rollout, "revert")}
            body={{ halts: rollout.halts.map(({ id }) => id) }}
          >
            <p>
              This restores the previous values on the updated hosts, stage by stage.
              {rollout.halts.length > 0 && " The present halts will not stop the rollback."} A halt that was sent after this
              dialog opened stops it.
            </p>
          </ActionButton>
        )}
      {isActive(rollout) && (
        <ActionButton
          label={isReversing ? "Abort rollback" : "Abort"}
          requiredRole="owner"
          rolloutId={rollout.id}
          path={getActionPath(rollout, "abort")}
        >
          {isReversing ? (
            <p>
              This ends the <b>rollback</b>. The hosts that it has not reached, now {updatedHosts}, keep the values that it would
              remove. The rollback's reason: <Message text={rollout.reason ?? "none recorded"} />
            </p>
          ) : isQueued ? (
            <p>This withdraws the queued start. No host has changed.</p>
          ) : (
            <p>This ends the rollout. The updated hosts keep the new values, and the others the old ones.</p>
          )}
        </ActionButton>
      )}
    </>
  );
}
