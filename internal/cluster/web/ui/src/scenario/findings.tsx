// The tables of the scenario page.
import type { Playback, Verdict, Violation } from "../api/rehearsal";
import { Badge } from "../components/feedback";
import { Panel } from "../components/layout";
import { type Column, Table } from "../components/Table";
import {
  describeCheck,
  formatCount,
  formatMeasure,
  formatNumber,
  formatPercent,
  formatVirtualTime,
  parseDuration,
} from "../format";
import { splitActionKind } from "../controllers";

const PAGE_SIZE = 10;

interface ServiceLinks {
  getServiceUrl: (service: string) => string;
  /** Says whether the change edits a service, or the service calls one that it edits. */
  getRelation: (service: string) => "changed" | "caller" | undefined;
}

const CHECK_COLUMN: Column<{ check: string }> = {
  title: "Check",
  renderCell: ({ check }) => (
    <>
      {check}
      <p class="secondary">{describeCheck(check)}</p>
    </>
  ),
};

function buildServiceColumn({ getServiceUrl, getRelation }: ServiceLinks): Column<{ service: string }> {
  const scrollToCharts = () => scrollTo({ top: 0, behavior: "smooth" });
  const renderCell = ({ service }: { service: string }) => {
    if (!service) return "fleet";
    const relation = getRelation(service);
    return (
      <>
        <a href={getServiceUrl(service)} onClick={scrollToCharts}>
          {service}
        </a>{" "}
        {relation && <Badge status={relation} />}
      </>
    );
  };
  return { title: "Service", renderCell };
}

const describeTruncation = (rows: unknown[], totalCount: number) =>
  totalCount > rows.length && `the worst ${rows.length} of ${formatNumber(totalCount)}`;

function renderCandidate({ check, candidate, replicate }: Violation) {
  return (
    <>
      <b class="candidate">{formatMeasure(check, candidate)}</b>
      {replicate && <p class="secondary">in pair {replicate + 1}</p>}
    </>
  );
}

export function Violations({ verdict, ...links }: ServiceLinks & { verdict: Verdict }) {
  return (
    <Panel title="Violations" detail={describeTruncation(verdict.violations, verdict.violation_count)}>
      <Table
        rows={verdict.violations}
        pageSize={PAGE_SIZE}
        emptyText={
          verdict.notes
            ? "No violation counts against the change. The notes above qualify that."
            : "No violation counts against the change."
        }
        columns={[
          buildServiceColumn(links),
          CHECK_COLUMN,
          { title: "Control", renderCell: (row) => formatMeasure(row.check, row.control), isNumeric: true },
          { title: "Limit", renderCell: (row) => formatMeasure(row.check, row.limit), isNumeric: true },
          {
            title: "Candidate",
            renderCell: renderCandidate,
            isNumeric: true,
          },
        ]}
      />
      {verdict.violations.some(({ check }) => check === "error_spike") && (
        <p class="secondary">
          error_spike ranks the 5-minute periods of each run by error rate, and compares the 3 worst rank by rank. A row has the
          rank with the largest increase, so its values can be below the peaks of the chart.
        </p>
      )}
    </Panel>
  );
}

export function Weaknesses({ verdict, ...links }: ServiceLinks & { verdict: Verdict }) {
  return (
    <Panel
      title="Weaknesses without the change"
      detail={describeTruncation(verdict.weaknesses ?? [], verdict.weakness_count ?? 0)}
    >
      <p class="secondary">A weakness is a problem of the control run. It does not block the change.</p>
      <Table
        rows={verdict.weaknesses ?? []}
        emptyText="The control run has no weakness."
        columns={[
          buildServiceColumn(links),
          CHECK_COLUMN,
          { title: "Control", renderCell: (row) => formatMeasure(row.check, row.control), isNumeric: true },
        ]}
      />
    </Panel>
  );
}

export function AffectedServices({ playback, ...links }: ServiceLinks & { playback: Playback }) {
  return (
    <Panel title="Affected services" detail={describeTruncation(playback.affected_services, playback.affected_service_count)}>
      <Table
        rows={playback.affected_services}
        pageSize={PAGE_SIZE}
        emptyText="No service behaves differently."
        columns={[
          buildServiceColumn(links),
          { title: "Control errors", renderCell: (row) => formatPercent(row.control_error_rate), isNumeric: true },
          { title: "Candidate errors", renderCell: (row) => formatPercent(row.candidate_error_rate), isNumeric: true },
        ]}
      />
    </Panel>
  );
}

export function CausalChain({ playback: { first_divergence: divergence, timeline } }: { playback: Playback }) {
  const renderTime = (time: string) => <time>{formatVirtualTime(parseDuration(time))}</time>;
  return (
    <Panel title="Sequence of events">
      {divergence ? (
        <ol class="events">
          <li>
            {renderTime(divergence.time)}
            <div>
              <b>First divergence</b> in {divergence.service}
              <p class="secondary">candidate: {divergence.candidate}</p>
              <p class="secondary">control: {divergence.control}</p>
            </div>
          </li>
          {timeline.map((action) => (
            <li>
              {renderTime(action.time)}
              <div>
                <b class={splitActionKind(action.kind).controller}>{action.kind}</b> on {formatCount(action.hosts, "host")} of{" "}
                {action.service}
                <p class="secondary">{action.observation}</p>
              </div>
            </li>
          ))}
        </ol>
      ) : (
        <p class="empty">The change alters no controller action, host transition or error count.</p>
      )}
    </Panel>
  );
}
