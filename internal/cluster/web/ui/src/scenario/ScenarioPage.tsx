import { useRef } from "preact/hooks";
import { hasEnded, type Playback, type Scenario, type Verdict } from "../api/rehearsal";
import { encodeUrl } from "../api/request";
import { useResource } from "../api/resource";
import { Loaded, Notice } from "../components/feedback";
import { PageHeader } from "../components/layout";
import { formatChange, formatChangeName, formatCount, formatDigest } from "../format";
import { useRehearsal } from "../rehearsals/useRehearsal";
import { getRehearsalUrl, getScenarioUrl } from "../routing";
import { AblationTable } from "./AblationTable";
import { CausalGraph } from "./CausalGraph";
import { AffectedServices, CausalChain, Violations, Weaknesses } from "./findings";
import { Player } from "./Player";
import { ServicePicker } from "./ServicePicker";

interface VerdictDetailsProps {
  rehearsalId: string;
  scenario: Scenario;
  verdict: Verdict;
  service: string;
}

function VerdictDetails({ rehearsalId, scenario, verdict, service }: VerdictDetailsProps) {
  const requested = useResource<Playback>(
    encodeUrl`/v1/rehearsals/${rehearsalId}/playback?scenario=${scenario.name}&service=${service}`,
  );
  // The previous service stays visible while the next one loads.
  const shown = useRef(requested.data);
  const playback = (shown.current = requested.data ?? shown.current);
  const isLoading = !requested.data && !requested.error;
  const getServiceUrl = (name: string) => getScenarioUrl(rehearsalId, scenario.name, name);
  return (
    <>
      <div class="player" aria-busy={isLoading}>
        <Loaded
          resource={{ data: playback, error: requested.error }}
          loadingText="A worker is executing the control and the candidate run again…"
        >
          {(loaded) => (
            <Player playback={loaded} scenario={scenario}>
              <ServicePicker playback={loaded} onSelect={(name) => location.assign(getServiceUrl(name))} />
            </Player>
          )}
        </Loaded>
      </div>
      <div class="columns">
        {verdict.interactions.length > 0 && <CausalGraph interactions={verdict.interactions} />}
        {verdict.result === "fail" && playback && <AblationTable rehearsalId={rehearsalId} scenarioName={scenario.name} />}
        {playback && <CausalChain playback={playback} />}
        <Violations verdict={verdict} getServiceUrl={getServiceUrl} />
        {playback && <AffectedServices playback={playback} getServiceUrl={getServiceUrl} />}
        <Weaknesses verdict={verdict} getServiceUrl={getServiceUrl} />
      </div>
      {verdict.notes?.map((note) => (
        <Notice severity="info">{note.message}</Notice>
      ))}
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
              <VerdictDetails rehearsalId={rehearsalId} scenario={scenario} verdict={verdict} service={service} />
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
