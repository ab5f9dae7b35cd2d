// The top of a rehearsal's page. Its sentences are the server's summary, which the CLI prints too.
import type { RehearsalOverview, SummarySection } from "../api/rehearsal";
import { Badge, Notice } from "../components/feedback";
import { Lines, Panel } from "../components/layout";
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

function renderSection({ title, lines }: Pick<SummarySection, "title" | "lines">) {
  return (
    <div>
      <h3>{title}</h3>
      <Lines lines={lines} />
    </div>
  );
}

const listEdits = ({ input, overview }: AnswerProps) =>
  selectSections(overview, "edits")[0]?.lines ?? [formatChange(input.change)];

function Edits(props: AnswerProps) {
  const { rehearsal, overview } = props;
  const services = [...new Set(rehearsal.edits?.map(({ service }) => service))].filter(Boolean);
  return (
    <Panel title="What changes">
      <Lines lines={listEdits(props)} />
      {overview.acceptances && renderSection({ title: "Harm that it accepts", lines: overview.acceptances })}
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
          {selectSections(overview, "other_failures").map(({ title, lines }) => (
            <Panel title={title}>
              <Lines lines={lines} />
            </Panel>
          ))}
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
            {rehearsal.other_failures ? (
              <Notice severity="error">
                This change cannot be pushed: it has failed required scenarios. A rehearsal of all scenarios explains them.
              </Notice>
            ) : (
              <>
                {selectSections(overview, "missing").map(renderSection)}
                <RolloutStart rehearsal={rehearsal} edits={listEdits(props)} />
              </>
            )}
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
