import { useRef } from "preact/hooks";
import { hasEnded, type Change, type Playback, type RehearsalOverview, type Scenario, type Verdict } from "../api/rehearsal";
import { encodeUrl } from "../api/request";
import { useResource } from "../api/resource";
import { Loaded, Notice } from "../components/feedback";
import { PageHeader } from "../components/layout";
import { formatChange, formatChangeName, formatCount, formatDigest } from "../format";
import { useRehearsal } from "../rehearsals/useRehearsal";
import { getRehearsalUrl, getScenarioUrl, splitFragment } from "../routing";
import { AblationTable } from "./AblationTable";
import { AffectedServices, CausalChain, Violations, Weaknesses } from "./findings";
import { Interactions } from "./Interactions";
import { Player } from "./Player";
import { ServicePicker } from "./ServicePicker";

interface VerdictDetailsProps {
  rehearsalId: string;
  scenario: Scenario;
  change: Change;
  verdict: Verdict;
  service: string;
}

function VerdictDetails({ rehearsalId, scenario, change, verdict, service }: VerdictDetailsProps) {
  const getPath = (name: string) => encodeUrl`/v1/rehearsals/${rehearsalId}/playback?scenario=${scenario.name}&service=${name}`;
  const requested = useResource<Playback>(getPath(service));
  // A link with an unknown service shows the default one.
  const fallback = useResource<Playback>(service && requested.error?.isRetryable === false ? getPath("") : undefined);
  // The previous service stays visible while the next one loads.
  const shown = useRef(requested.data);
  shown.current = requested.data ?? shown.current ?? fallback.data;
  const playback = shown.current;
  const isLoading = !requested.data && !requested.error;
  const getServiceUrl = (name: string) => getScenarioUrl(rehearsalId, scenario.name, name) + splitFragment().query;
  const { callers, estimates } = useResource<RehearsalOverview>(encodeUrl`/v1/rehearsals/${rehearsalId}/summary`).data ?? {};
  const estimate = estimates?.[scenario.name];
  const getRelation = (name: string) => {
    const isChanged = (change.edits ?? [change]).some(({ services }) => !Array.isArray(services) || services.includes(name));
    if (isChanged) return "changed";
    return callers?.includes(name) ? "caller" : undefined;
  };
  const links = { getServiceUrl, getRelation };
  return (
    <>
      {estimate && (
        <p class="panel estimate-summary">
          <span>
            <b>Estimated effect on the worst check:</b> {estimate}
          </span>
        </p>
      )}
      {verdict.violations.length > 0 && verdict.violations.every(({ replicate }) => replicate) && (
        <Notice severity="warning">
          The charts show the first pair of runs. The listed violations occur only in later pairs, whose timing and load differ.
        </Notice>
      )}
      <div class="player" aria-busy={isLoading}>
        <Loaded
          resource={{ data: playback, error: requested.error }}
          isErrorUnrelated
          loadingText="A worker is executing the control and the candidate run again…"
        >
          {(loaded) => (
            <Player playback={loaded} scenario={scenario}>
              <ServicePicker playback={loaded} onSelect={(name) => location.assign(getServiceUrl(name))} />
            </Player>
          )}
        </Loaded>
      </div>
      {verdict.notes?.map((note) => (
        <Notice severity="info">{note.message}</Notice>
      ))}
      <div class="columns">
        {verdict.interactions.length > 0 && <Interactions interactions={verdict.interactions} />}
        {verdict.result === "fail" && playback && (
          <AblationTable
            key={playback.has_machines}
            rehearsalId={rehearsalId}
            scenarioName={scenario.name}
            hasMachines={playback.has_machines}
          />
        )}
        {playback && <CausalChain playback={playback} />}
        <Violations verdict={verdict} {...links} />
        {playback && <AffectedServices playback={playback} {...links} />}
        <Weaknesses verdict={verdict} {...links} />
      </div>
      <p class="secondary">
        The change is {scenario.change ?? "deployed"} in this scenario. The verdict used {formatCount(verdict.replicates, "pair")}{" "}
        of runs; this page shows the first, with trace digest <code>{formatDigest(verdict.trace_digest)}</code>.
      </p>
    </>
  );
}

export function ScenarioPage({
  rehearsalId,
  scenarioName,
  service,
}: {
  rehearsalId: string;
  scenarioName: string;
  service: string;
}) {
  return (
    <Loaded resource={useRehearsal(rehearsalId)}>
      {({ rehearsal, input }) => {
        const scenario = input.scenarios.find((entry) => entry.name === scenarioName);
        const verdict = rehearsal.verdicts.find((entry) => entry.scenario === scenarioName);
        if (!scenario) return <Notice severity="error">The rehearsal has no scenario {scenarioName}.</Notice>;
        return (
          <>
            <PageHeader
              title={scenario.name}
              status={verdict?.result}
              description={
                <>
                  <code>{formatChange(input.change)}</code> {scenario.description}
                </>
              }
              breadcrumbs={[
                { title: "Rehearsals", url: "#/" },
                { title: formatChangeName(rehearsal), url: getRehearsalUrl(rehearsalId) },
              ]}
            />
            {verdict ? (
              <VerdictDetails
                rehearsalId={rehearsalId}
                scenario={scenario}
                change={input.change}
                verdict={verdict}
                service={service}
              />
            ) : (
              <p class="empty">
                {hasEnded(rehearsal) ? "The rehearsal ended without a verdict for this scenario." : "Waiting for the verdict…"}
              </p>
            )}
          </>
        );
      }}
    </Loaded>
  );
}
