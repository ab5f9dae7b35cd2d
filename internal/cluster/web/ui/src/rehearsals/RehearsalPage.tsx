import { useContext } from "preact/hooks";
import type { Status } from "../api/cluster";
import { getDisplayStatus, hasEnded, type Rehearsal, type RehearsalOverview } from "../api/rehearsal";
import { encodeUrl } from "../api/request";
import { useResource } from "../api/resource";
import { ActionButton } from "../components/ActionButton";
import { Loaded, Notice } from "../components/feedback";
import { PageHeader } from "../components/layout";
import { formatChangeName, formatDigest, formatTimestamp } from "../format";
import { IdentityContext } from "../identity";
import { useUrlParameter } from "../routing";
import { Answer } from "./Answer";
import { ScenarioGrid } from "./ScenarioGrid";
import { type RehearsalDocuments, useRehearsal } from "./useRehearsal";

function CancelButton({ rehearsal }: { rehearsal: Rehearsal }) {
  const isSubmitter = useContext(IdentityContext)?.name === rehearsal.submitter;
  return (
    <ActionButton
      label="Cancel rehearsal"
      requiredRole={isSubmitter ? "proposer" : "operator"}
      path={encodeUrl`/v1/rehearsals/${rehearsal.id}/cancel`}
    >
      <p>The rehearsal ends without an answer, and {rehearsal.submitter} has to submit the change again.</p>
    </ActionButton>
  );
}

function WorkerWarning() {
  const status = useResource<Status>("/v1/status", { intervalMilliseconds: 5000 }).data;
  const warning = status?.warnings?.find(({ kind }) => kind === "idle");
  return warning ? <Notice severity="warning">{warning.message}</Notice> : null;
}

function RehearsalDetails({ rehearsal, input }: RehearsalDocuments) {
  // The server ignores the query. A new path makes useResource discard the summary of the unfinished rehearsal.
  const overview = useResource<RehearsalOverview>(
    encodeUrl`/v1/rehearsals/${rehearsal.id}/summary?ended=${String(hasEnded(rehearsal))}`,
    { intervalMilliseconds: 2000, isSettled: () => hasEnded(rehearsal) },
  );
  const [scenarios, setScenarios] = useUrlParameter("scenarios");
  const hasAnswer = rehearsal.status === "pass" || rehearsal.status === "fail";
  return (
    <>
      <PageHeader
        title={formatChangeName(rehearsal)}
        status={getDisplayStatus(rehearsal)}
        breadcrumbs={[{ title: "Rehearsals", url: "#/" }]}
        description={overview.data?.tally}
      >
        {!hasEnded(rehearsal) && <CancelButton rehearsal={rehearsal} />}
      </PageHeader>
      {!hasEnded(rehearsal) && <WorkerWarning />}
      <Loaded resource={overview}>{(loaded) => <Answer rehearsal={rehearsal} input={input} overview={loaded} />}</Loaded>
      {hasAnswer && (
        <div class="toolbar">
          <button aria-expanded={Boolean(scenarios)} onClick={() => setScenarios(scenarios ? "" : "all")}>
            {scenarios ? "Hide" : "Show"} all scenarios
          </button>
        </div>
      )}
      {(!hasAnswer || scenarios) && <ScenarioGrid rehearsal={rehearsal} input={input} estimates={overview.data?.estimates} />}
      <p class="secondary">
        Rehearsal <code>{rehearsal.id}</code> on snapshot <code>{formatDigest(rehearsal.snapshot)}</code>, submitted by{" "}
        {rehearsal.submitter} on {formatTimestamp(rehearsal.submitted_at)} with {rehearsal.priority} priority.
        {rehearsal.author && ` Its author is ${rehearsal.author}.`}{" "}
        {rehearsal.pull_request && <a href={rehearsal.pull_request}>Pull request</a>}
      </p>
    </>
  );
}

export function RehearsalPage({ id }: { id: string }) {
  return <Loaded resource={useRehearsal(id)}>{(documents) => <RehearsalDetails {...documents} />}</Loaded>;
}
