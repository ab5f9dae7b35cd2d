import { hasEnded, type Rehearsal, type Scenario } from "../api/rehearsal";
import { Badge, ProgressBar } from "../components/feedback";
import { formatCount, formatViolation } from "../format";
import { getScenarioUrl } from "../routing";
import type { RehearsalDocuments } from "./useRehearsal";

function describeScenario(rehearsal: Rehearsal, scenario: Scenario) {
  const verdict = rehearsal.verdicts.find((entry) => entry.scenario === scenario.name);
  const pending = rehearsal.pending?.find((entry) => entry.scenario === scenario.name);
  if (rehearsal.provisional_failures?.includes(scenario.name)) {
    return { status: "fitting", detail: "twin tries a narrower envelope or smaller stages." };
  }
  if (verdict?.violations[0]) {
    const loopSuffix = verdict.interactions.some((interaction) => interaction.cyclic) ? ", controller loop" : "";
    return {
      status: verdict.result,
      detail: `${formatViolation(verdict.violations[0])} (${formatCount(verdict.violation_count, "violation")}${loopSuffix})`,
    };
  }
  if (pending?.worker) {
    return {
      status: "running",
      detail: <ProgressBar value={pending.gvt_fraction} max={1} label={`run ${pending.runs_completed + 1}`} />,
    };
  }
  return { status: verdict?.result ?? (hasEnded(rehearsal) ? "no verdict" : "queued"), detail: scenario.description };
}

/** One card per scenario. The order is fixed, so that a card does not move when a verdict arrives. */
export function ScenarioGrid({ rehearsal, input, estimates }: RehearsalDocuments & { estimates?: Record<string, string> }) {
  return (
    <div class="scenario-grid">
      {input.scenarios.map((scenario) => {
        const { status, detail } = describeScenario(rehearsal, scenario);
        return (
          <a class="panel" data-status={status} href={getScenarioUrl(rehearsal.id, scenario.name)} title={scenario.description}>
            <header>
              <h2>{scenario.name}</h2>
              <Badge status={status} />
            </header>
            <div class="secondary">{detail}</div>
            {estimates?.[scenario.name] && <p class="estimate">{estimates[scenario.name]}</p>}
          </a>
        );
      })}
    </div>
  );
}
