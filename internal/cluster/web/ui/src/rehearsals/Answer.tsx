// The top of a rehearsal's page. Its sentences are the server's summary, which the CLI prints too.
import type { RehearsalOverview, SummarySection } from "../api/rehearsal";
import { Badge, Notice } from "../components/feedback";
import { Panel } from "../components/layout";
import { formatChange, formatComingStages, formatDuration, formatTimestamp } from "../format";
import { getScenarioUrl, getServiceUrl } from "../routing";
import { Interactions } from "../scenario/Interactions";
import { RolloutStart } from "./RolloutStart";
import { SuggestionList } from "./SuggestionList";
import type { RehearsalDocuments } from "./useRehearsal";

const LINKED_SERVICE_COUNT = 6;

type AnswerProps = RehearsalDocuments & { overview: RehearsalOverview };

const selectSections = (overview: RehearsalOverview, kind: SummarySection["kind"]) =>
  overview.sections.filter((section) => section.kind === kind);

function Lines({ lines }: { lines: string[] }) {
  return (
    <ul class="lines">
      {lines.map((line) => (
        <li>{line}</li>
      ))}
    </ul>
  );
}

function renderSection({ title, lines }: SummarySection) {
  return (
    <div>
      <h3>{title}</h3>
      <Lines lines={lines} />
    </div>
  );
}

function Edits({ rehearsal, input, overview }: AnswerProps) {
  const [edits] = selectSections(overview, "edits");
  const services = [...new Set(rehearsal.edits?.map(({ service }) => service))].filter(Boolean);
  const accepted = input.change.accept?.map(
    ({ service, check, up_to: limit, scenarios }) =>
      `${service ?? "fleet"}: ${check} up to ${limit} in ${scenarios?.join(", ") ?? "every scenario"}`,
  );
  return (
    <Panel title="What changes">
      <Lines lines={edits?.lines ?? [formatChange(input.change)]} />
      {accepted && <p>It accepts harm: {accepted.join("; ")}.</p>}
      {overview.coming_stages && (
        <p class="secondary">Stages under the present policy: {formatComingStages(overview.coming_stages)}.</p>
      )}
      {services.length > 0 && services.length <= LINKED_SERVICE_COUNT && (
        <p class="secondary toolbar">
          Current config:
          {services.map((service) => (
            <a href={getServiceUrl(service)}>{service}</a>
          ))}
        </p>
      )}
    </Panel>
  );
}

function Evidence({ rehearsal, overview }: AnswerProps) {
  const recordingEnd = overview.recording_end;
  const ageSeconds = recordingEnd ? (Date.now() - Date.parse(recordingEnd)) / 1000 : 0;
  return (
    <Panel
      title="What the answer rests on"
      detail={rehearsal.evidence === "unverified" && <Badge status="unverified" severity="warning" />}
    >
      {selectSections(overview, "evidence").map(renderSection)}
      <p class="secondary">
        {recordingEnd
          ? `The recording ended ${formatDuration(Math.max(0, Math.round(ageSeconds)))} ago, on ${formatTimestamp(recordingEnd)}.`
          : "The recording has been deleted."}
      </p>
    </Panel>
  );
}

export function Answer(props: AnswerProps) {
  const { rehearsal, overview } = props;
  const worstScenario = overview.worst_scenario;
  const scenarioLink = worstScenario && (
    <a href={getScenarioUrl(rehearsal.id, worstScenario)}>Watch it happen in {worstScenario}</a>
  );
  return (
    <>
      {selectSections(overview, "error").map(({ title, lines }) => (
        <Notice severity="warning">
          {title}: {lines.join(" ")}
        </Notice>
      ))}
      <div class="columns answer">
        <div class="stack">
          <Edits {...props} />
          {selectSections(overview, "harm").map(({ title, lines }) => (
            <Panel title={title}>
              <Lines lines={lines} />
              {!overview.cause && <p>{scenarioLink}</p>}
            </Panel>
          ))}
          {overview.cause && <Interactions interactions={[overview.cause]}>{scenarioLink}</Interactions>}
          {rehearsal.status === "pass" && <Evidence {...props} />}
        </div>
        {rehearsal.status === "pass" && (
          <Panel title="What to do">
            {selectSections(overview, "missing").map(renderSection)}
            <RolloutStart rehearsal={rehearsal} />
          </Panel>
        )}
        {rehearsal.status === "fail" && (
          <div class="stack">
            <Panel title="What to do">
              <SuggestionList rehearsalId={rehearsal.id} />
              {selectSections(overview, "remedy").map(({ title, lines }) => (
                <details>
                  <summary>{title}</summary>
                  <Lines lines={lines} />
                </details>
              ))}
            </Panel>
            <Evidence {...props} />
          </div>
        )}
      </div>
    </>
  );
}
