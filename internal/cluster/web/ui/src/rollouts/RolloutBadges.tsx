import type { RolloutSummary } from "../api/rollout";
import { Badge } from "../components/feedback";

/** The phase of a rollout, and whether a later recording shows harm. */
export function RolloutBadges({ rollout }: { rollout: RolloutSummary }) {
  return (
    <>
      <Badge status={rollout.phase} />
      {rollout.harm && (
        <>
          {" "}
          <Badge status="harmed" severity="error" />
        </>
      )}
    </>
  );
}
