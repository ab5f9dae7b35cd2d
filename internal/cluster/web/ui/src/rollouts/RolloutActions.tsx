import { encodeUrl } from "../api/request";
import { isActive, type Rollout } from "../api/rollout";
import { ActionButton } from "../components/ActionButton";

/** The buttons that revert and abort. The one that resumes belongs to the halt that it clears. */
export function RolloutActions({ rollout }: { rollout: Rollout }) {
  const path = encodeUrl`/v1/rollouts/${rollout.id}`;
  const isRollingBack = rollout.status === "running" && rollout.direction === "reverse";
  return (
    <>
      {rollout.status !== "reverted" && !isRollingBack && (
        <ActionButton
          label="Revert"
          requiredRole="operator"
          path={`${path}/revert`}
          body={{ halts: rollout.halts.map(({ id }) => id) }}
        >
          <p>
            This restores the previous values on the updated hosts, stage by stage.
            {rollout.halts.length > 0 && " The present halts will not stop the rollback."} A halt that was sent after this dialog
            opened stops it.
          </p>
        </ActionButton>
      )}
      {isActive(rollout) && (
        <ActionButton label="Abort" requiredRole="operator" path={`${path}/abort`}>
          <p>This ends the rollout. The updated hosts keep the new values, and the others the old ones.</p>
        </ActionButton>
      )}
    </>
  );
}
