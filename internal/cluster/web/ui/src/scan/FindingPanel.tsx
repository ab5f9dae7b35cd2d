import type { Finding } from "../api/search";
import { CausalGraph } from "../components/CausalGraph";
import { Panel } from "../components/layout";
import { ProposedChange } from "../components/ProposedChange";
import { formatCount, formatDuration, formatIdentifier, formatNames } from "../format";
import { getServiceUrl } from "../routing";

const FIX_STATUS_DESCRIPTIONS = {
  pass: "It passes the required scenarios.",
  fail: "It ends the loop, but its rehearsal shows other harm.",
  incomplete: "It ends the loop, but has not been rehearsed in the required scenarios.",
};

function describeHarm({ harm }: Finding): string {
  const duration = formatDuration(harm.duration_seconds);
  const phrases = [
    harm.recovers ? `It recovers ${duration} after the fault ends` : `It has not recovered after ${duration}`,
    harm.outage_seconds > 0 && `as many requests fail as in an outage of ${formatDuration(harm.outage_seconds)}`,
    harm.repair_count > 0 && formatCount(harm.repair_count, "repair"),
    harm.reversal_count > 0 && formatCount(harm.reversal_count, "scaling reversal"),
    harm.affected_service_count > 1 && formatCount(harm.affected_service_count - 1, "failing caller"),
  ];
  return `${phrases.filter(Boolean).join("; ")}.`;
}

export function FindingPanel({ finding, rank, isSearching }: { finding: Finding; rank: number; isSearching: boolean }) {
  const { service, chain, reasons, fix } = finding;
  return (
    <Panel title={`${rank}. ${formatNames(finding.services)}`} detail={<a href={getServiceUrl(service)}>Current config</a>}>
      <div class="columns finding">
        <dl class="definitions">
          <dt>Trigger</dt>
          <dd class="stack">
            {finding.scenario.description}
            <details>
              <summary>Scenario for the policy</summary>
              <pre tabIndex={0}>{JSON.stringify(finding.scenario, null, 2)}</pre>
            </details>
          </dd>
          <dt>Harm</dt>
          <dd>{describeHarm(finding)}</dd>
          <dt>Conditions</dt>
          <dd>{reasons?.map(formatIdentifier).join(", ") || "none recorded"}</dd>
          <dt>Fix</dt>
          <dd class="stack">
            {fix && `${finding.fix_description}. ${FIX_STATUS_DESCRIPTIONS[finding.fix_status ?? "incomplete"]}`}
            {finding.fix_failure && <span class="secondary">{finding.fix_failure}</span>}
            {fix && <ProposedChange change={fix} />}
            {!fix && (isSearching ? "None found yet." : "None found.")}
          </dd>
        </dl>
        {chain && chain.length > 0 && <CausalGraph chain={chain} isCyclic={finding.cyclic} />}
      </div>
    </Panel>
  );
}
