import { useContext, useState } from "preact/hooks";
import { hasEnded, type Rehearsal } from "../api/rehearsal";
import { encodeUrl, sendRequest } from "../api/request";
import { Loaded, Notice } from "../components/feedback";
import { PageHeader, Statistics } from "../components/layout";
import {
  formatChange,
  formatChangeName,
  formatCount,
  formatDigest,
  formatDuration,
  formatNumber,
  formatTimestamp,
} from "../format";
import { IdentityContext } from "../identity";
import { ScenarioGrid } from "./ScenarioGrid";
import { type RehearsalDocuments, useRehearsal } from "./useRehearsal";

function CancelButton({ rehearsal }: { rehearsal: Rehearsal }) {
  const identity = useContext(IdentityContext);
  const [error, setError] = useState<Error>();
  const isAllowed = identity?.role === "operator" || (identity?.role === "proposer" && identity.name === rehearsal.submitter);
  if (!isAllowed || hasEnded(rehearsal)) return null;
  return (
    <>
      {error && <Notice severity="error">{error.message}</Notice>}
      <button onClick={() => sendRequest(encodeUrl`/v1/rehearsals/${rehearsal.id}/cancel`, { body: {} }).catch(setError)}>
        Cancel rehearsal
      </button>
    </>
  );
}

function RehearsalDetails({ rehearsal, input }: RehearsalDocuments) {
  const failedCount = rehearsal.verdicts.filter((verdict) => verdict.result === "fail").length;
  const missingCount = rehearsal.missing_required.length;
  return (
    <>
      <PageHeader
        title={formatChangeName(rehearsal)}
        status={rehearsal.status}
        breadcrumbs={[{ title: "Rehearsals", url: "#/" }]}
        description={<code>{formatChange(input.change)}</code>}
      >
        <CancelButton rehearsal={rehearsal} />
      </PageHeader>
      {rehearsal.error && <Notice severity="warning">{rehearsal.error.message}</Notice>}
      {rehearsal.status === "pass" && missingCount > 0 && (
        <Notice severity="warning">
          This rehearsal does not allow a rollout: it has no verdict for {formatCount(missingCount, "required scenario")}.
        </Notice>
      )}
      <Statistics
        values={{
          Passed: rehearsal.verdicts.length - failedCount,
          Failed: failedCount,
          "Without a verdict": rehearsal.scenario_count - rehearsal.verdicts.length,
          Elapsed: formatDuration(rehearsal.elapsed_seconds),
          "Core-seconds": formatNumber(rehearsal.cpu_seconds),
        }}
      />
      <ScenarioGrid rehearsal={rehearsal} input={input} />
      <p class="secondary">
        Rehearsal <code>{rehearsal.id}</code> on snapshot <code>{formatDigest(rehearsal.snapshot)}</code>, submitted by{" "}
        {rehearsal.submitter} on {formatTimestamp(rehearsal.submitted_at)} with {rehearsal.priority} priority.
      </p>
    </>
  );
}

export function RehearsalPage({ id }: { id: string }) {
  return <Loaded resource={useRehearsal(id)}>{(documents) => <RehearsalDetails {...documents} />}</Loaded>;
}
