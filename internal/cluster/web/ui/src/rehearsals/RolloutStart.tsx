import type { Admission, Rehearsal } from "../api/rehearsal";
import { encodeUrl } from "../api/request";
import { useResource } from "../api/resource";
import type { Halt, Rollout, RolloutSummary } from "../api/rollout";
import { ActionButton } from "../components/ActionButton";
import { Badge, Loaded, Message, Notice } from "../components/feedback";
import { Lines } from "../components/layout";
import { formatChangeName, formatTimestamp } from "../format";
import { RolloutBadges } from "../rollouts/RolloutBadges";
import { getRolloutUrl } from "../routing";

/** Each check resolves every edit on the leader. An action on this page reloads it at once. */
const POLLING = { intervalMilliseconds: 15_000 };

const NOT_BLANK_PATTERN = String.raw`.*\S.*`;

interface StartProps {
  rehearsal: Rehearsal;
  /** The lines that describe the change. */
  edits: string[];
}

type AdmissionProps = StartProps & { admission: Admission };

function ApproveButton({ rehearsal, edits, admission }: AdmissionProps) {
  return (
    <ActionButton
      label="Approve"
      requiredRole="owner"
      isPrimary
      path={encodeUrl`/v1/rehearsals/${rehearsal.id}/approve?expected_state=${admission.state}`}
    >
      <p>This allows one start of {formatChangeName(rehearsal)}. The history keeps your name and your reason.</p>
      <Lines lines={edits} />
      <h3>What you approve</h3>
      <Lines lines={admission.approval_scope ?? ["This change to your team's services"]} />
      <input name="reason" aria-label="Reason" placeholder="Reason" required pattern={NOT_BLANK_PATTERN} />
    </ActionButton>
  );
}

function StartButton({ rehearsal, edits, admission: { superseded = [], state } }: AdmissionProps) {
  const mustSupersede = superseded.length > 0;
  return (
    <ActionButton<Rollout>
      label={mustSupersede ? "Supersede and start" : "Start rollout"}
      requiredRole="proposer"
      isPrimary={!mustSupersede}
      path={encodeUrl`/v1/rollouts?expected_state=${state}`}
      body={{ rehearsal: rehearsal.id, supersede: mustSupersede, supersede_only: superseded.map(({ id }) => id) }}
      getNextUrl={({ id }) => getRolloutUrl(id)}
    >
      <p>This pushes {formatChangeName(rehearsal)} to live hosts, stage by stage.</p>
      <Lines lines={edits} />
      {superseded.map(renderAbort)}
    </ActionButton>
  );
}

function renderAbort(rollout: RolloutSummary) {
  return (
    <p>
      It aborts rollout {rollout.id} of {formatChangeName(rollout)}, which is <Badge status={rollout.phase} />. Its values stay on
      its hosts until a stage reaches them.
    </p>
  );
}

/** The request names the halts that the dialog shows, so it overrides no later one. */
function IncidentButton({ rehearsal, edits, admission: { superseded = [], state } }: AdmissionProps) {
  const halts = useResource<{ halts: Halt[] }>("/v1/halts", { intervalMilliseconds: 2000 }).data?.halts.filter(({ all }) => all);
  if (!halts) return null;
  return (
    <ActionButton<Rollout>
      label="Declare incident"
      requiredRole="owner"
      path={encodeUrl`/v1/rollouts?expected_state=${state}`}
      body={{
        rehearsal: rehearsal.id,
        supersede: superseded.length > 0,
        supersede_only: superseded.map(({ id }) => id),
        halts: halts.map(({ id }) => id),
      }}
      getNextUrl={({ id }) => getRolloutUrl(id)}
    >
      <p>
        This pushes {formatChangeName(rehearsal)} to live hosts before all other work, with the shortest bakes that pass. The
        history keeps your name and your text.
      </p>
      <Lines lines={edits} />
      {halts.map((halt) => (
        <p>
          It overrides the halt of all rollouts by {halt.created_by}
          {halt.reason && `: ${halt.reason}`}.
        </p>
      ))}
      {superseded.map(renderAbort)}
      <input name="incident" aria-label="Incident" placeholder="Incident" required pattern={NOT_BLANK_PATTERN} />
    </ActionButton>
  );
}

function QueueButton({ rehearsal, edits }: AdmissionProps) {
  return (
    <ActionButton<Rollout>
      label="Queue"
      requiredRole="proposer"
      isPrimary
      path="/v1/rollouts"
      body={{ rehearsal: rehearsal.id, queue: true }}
      getNextUrl={({ id }) => getRolloutUrl(id)}
    >
      <p>This pushes {formatChangeName(rehearsal)} once the rollouts that own its keys have ended. It aborts none.</p>
      <Lines lines={edits} />
    </ActionButton>
  );
}

function describeRollout({ status, phase, direction }: RolloutSummary): string {
  if (status === "complete") return "has been pushed";
  if (status === "reverted") return "was rolled back";
  if (status === "aborted") return phase === "refused" ? "was refused at its start" : "was aborted";
  if (status === "halted") return "is halted";
  if (phase === "queued") return "is queued";
  return direction === "reverse" ? "is being rolled back" : "is rolling out";
}

function RolloutNotice({ rollout }: { rollout: RolloutSummary }) {
  const { id, status, reason, harm } = rollout;
  return (
    <Notice severity={(status === "running" || status === "complete") && !harm ? "info" : "warning"}>
      This change {describeRollout(rollout)}: <a href={getRolloutUrl(id)}>rollout {id}</a> <RolloutBadges rollout={rollout} />
      {reason && (
        <p>
          <Message text={reason} />
        </p>
      )}
    </Notice>
  );
}

function AdmissionDetails(props: AdmissionProps) {
  const { refusal, approval, needs_approval: needsApproval, superseded = [], active_rollout: activeRollout } = props.admission;
  const { awaited_teams: awaitedTeams, approved_by: approvers, ...ownership } = props.admission.ownership ?? {};
  const [mayApprove, mayStart] = [!ownership.approval_refusal, !ownership.start_refusal];
  const isReview = props.rehearsal.has_manifests;
  const endedRollout = props.admission.ended_rollout;
  if (activeRollout) return <RolloutNotice rollout={activeRollout} />;
  if (endedRollout?.status === "complete" && !isReview) return <RolloutNotice rollout={endedRollout} />;
  return (
    <>
      {endedRollout && <RolloutNotice rollout={endedRollout} />}
      {awaitedTeams && <Notice severity="warning">This change waits for the approval of: {awaitedTeams.join(", ")}.</Notice>}
      {approvers && !approval && <p>Approved by {approvers.join(", ")}.</p>}
      {refusal || !mayStart ? (
        <Notice severity="warning">
          A rollout cannot start now: <Message text={ownership.start_refusal ?? refusal ?? ""} />
        </Notice>
      ) : (
        <Notice severity={endedRollout ? "info" : "success"}>
          {isReview
            ? "The reviewed manifests can be applied."
            : endedRollout
              ? "The gate would admit another start."
              : "A rollout can start."}{" "}
          If the recording or the config has changed since, the change is first rehearsed again.
        </Notice>
      )}
      {approval && (
        <p>
          Approved by {approval.approved_by} until {formatTimestamp(approval.expires_at)}: {approval.reason}
        </p>
      )}
      <div class="toolbar">
        {(needsApproval || awaitedTeams) && mayApprove && <ApproveButton {...props} />}
        {mayStart && !isReview && superseded.length > 0 && !needsApproval && <QueueButton {...props} />}
        {mayStart && !isReview && (!refusal || (superseded.length > 0 && !needsApproval)) && <StartButton {...props} />}
        {mayStart && props.admission.allows_incident && <IncidentButton {...props} />}
        {superseded.map(({ id }) => (
          <a href={getRolloutUrl(id)}>Open rollout {id}</a>
        ))}
        <a href={encodeUrl`#/rollouts?q=${props.rehearsal.id}`}>Rollouts of this rehearsal</a>
      </div>
    </>
  );
}

/** What the gate says about a passed rehearsal, with the buttons that approve and start it. */
export function RolloutStart(props: StartProps) {
  const resource = useResource<Admission>(encodeUrl`/v1/rehearsals/${props.rehearsal.id}/admission`, POLLING);
  return <Loaded resource={resource}>{(admission) => <AdmissionDetails {...props} admission={admission} />}</Loaded>;
}
