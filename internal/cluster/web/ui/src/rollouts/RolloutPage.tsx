import { encodeUrl } from "../api/request";
import { useResource } from "../api/resource";
import { type Envelope, type Rollout } from "../api/rollout";
import { Loaded, Message, Notice } from "../components/feedback";
import { PageHeader, Statistics } from "../components/layout";
import { formatChangeName, formatCount, formatDigest, formatNumber, formatTimestamp } from "../format";
import { getRehearsalUrl } from "../routing";
import { HaltButton } from "./HaltButton";
import { Halts } from "./Halts";
import { History } from "./History";
import { OutcomePanel } from "./Outcomes";
import { RolloutActions } from "./RolloutActions";
import { Edits, Health, HostProblems, Stages } from "./tables";

const formatFactors = ({ cpu_cost, startup_time }: Envelope) =>
  `${cpu_cost} times the CPU and ${startup_time} times the startup time`;

function describeNarrowed({ envelope, service_envelopes = {} }: NonNullable<Rollout["narrowed"]>) {
  const services = Object.entries(service_envelopes).map(([service, own]) => `; for ${service}, ${formatFactors(own)}`);
  return `A stage passed only with a narrower envelope. The stages now allow ${formatFactors(envelope)}${services.join("")}.`;
}

function RolloutDetails({ rollout }: { rollout: Rollout }) {
  const { approval, unchecked_host_count: uncheckedCount } = rollout;
  return (
    <>
      {rollout.reason && (
        <Notice severity="warning">
          <Message text={rollout.reason} />
        </Notice>
      )}
      {rollout.incident && <Notice severity="warning">Started as an incident: {rollout.incident}</Notice>}
      {rollout.narrowed && <Notice severity="info">{describeNarrowed(rollout.narrowed)}</Notice>}
      {rollout.harm && <Notice severity="error">A recording after the completion shows harm: {rollout.harm}.</Notice>}
      {rollout.waiting_for && (
        <Notice severity="warning">
          The next stage waits for <Message text={rollout.waiting_for} />
        </Notice>
      )}
      {uncheckedCount && (
        <Notice severity="warning">
          No health command on {formatCount(uncheckedCount, "host")}: a successful reload and heartbeats are the only evidence.
        </Notice>
      )}
      <Statistics
        values={{
          "Updated hosts": `${formatNumber(rollout.updated_host_count)} of ${formatNumber(rollout.target_host_count)}`,
          "Unhealthy hosts": formatNumber(rollout.unhealthy_host_count),
          Direction: rollout.direction,
          [rollout.coming_stages ? "Next stage" : "Next step"]: rollout.next_step,
        }}
      />
      {rollout.envelope && !rollout.narrowed && (
        <p class="secondary">The stages allow at most {formatFactors(rollout.envelope)}.</p>
      )}
      <div class="columns">
        <Edits rollout={rollout} />
        <Health rollout={rollout} />
      </div>
      {(rollout.status === "complete" || rollout.harm) && <OutcomePanel rolloutId={rollout.id} />}
      <HostProblems rollout={rollout} />
      <Stages rollout={rollout} />
      <History rolloutId={rollout.id} />
      {approval && (
        <Notice severity="info">
          The start was approved by {approval.approved_by}: {approval.reason}
        </Notice>
      )}
    </>
  );
}

/** The halt button does not wait for the rollout's document, which needs a ledger majority. */
export function RolloutPage({ id }: { id: string }) {
  const resource = useResource<Rollout>(encodeUrl`/v1/rollouts/${id}`, { intervalMilliseconds: 1000 });
  const rollout = resource.data;
  // A complete or reverted rollout changes each host that returns without its values.
  const canHalt = rollout ? rollout.status !== "aborted" : resource.error?.code !== "not_found";
  const isChanging = !rollout || rollout.next_step !== "none";
  const description = rollout && (
    <>
      Rollout <code>{rollout.id}</code>, started by {rollout.started_by} on {formatTimestamp(rollout.started_at)} from rehearsal{" "}
      <a href={getRehearsalUrl(rollout.rehearsal)}>{formatDigest(rollout.rehearsal)}</a>
    </>
  );
  return (
    <>
      <PageHeader
        title={rollout ? formatChangeName(rollout) : formatDigest(id)}
        status={rollout?.phase}
        description={description}
        breadcrumbs={[{ title: "Rollouts", url: "#/rollouts" }]}
      >
        {rollout && <RolloutActions rollout={rollout} />}
        {canHalt && isChanging && <HaltButton rolloutId={id} />}
      </PageHeader>
      {canHalt && <Halts rolloutId={id} rollouts={rollout ? [rollout] : []} />}
      <Loaded resource={resource}>{(loaded) => <RolloutDetails rollout={loaded} />}</Loaded>
    </>
  );
}
