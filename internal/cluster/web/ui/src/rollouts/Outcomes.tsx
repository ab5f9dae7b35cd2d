// Predictions against later recordings: of one rollout, and of the fleet.
import type { Comparison, MeanError, Outcome, OutcomeList, ServiceOutcome } from "../api/outcome";
import { encodeUrl } from "../api/request";
import { useResource } from "../api/resource";
import { Badge, Loaded } from "../components/feedback";
import { Lines, PageHeader, Panel, Statistics } from "../components/layout";
import { type Column, Table } from "../components/Table";
import { formatCount, formatIdentifier, formatNumber, formatPercent, formatTimestamp } from "../format";
import { getRolloutUrl, getServiceUrl } from "../routing";

const POLLING = { intervalMilliseconds: 10_000 };
const LIST_LIMIT = 1000;
const SEVERITIES = { pending: "info", no_harm: "success", harmed: "error" } as const;

const renderStatus = ({ status }: Outcome) => <Badge status={formatIdentifier(status)} severity={SEVERITIES[status]} />;

function formatComparison(comparison: Comparison | undefined, formatValue: (value: number) => string): string {
  return comparison ? `${formatValue(comparison.predicted)} / ${formatValue(comparison.recorded)}` : "unknown";
}

const SERVICE_COLUMNS: Column<ServiceOutcome>[] = [
  { title: "Service", renderCell: (row) => <a href={getServiceUrl(row.service)}>{row.service}</a> },
  { title: "Demand", renderCell: (row) => (row.demand_factor ? `${row.demand_factor.toFixed(2)}×` : "unknown"), isNumeric: true },
  { title: "Utilization", renderCell: (row) => formatComparison(row.utilization, formatPercent), isNumeric: true },
  { title: "Errors", renderCell: (row) => formatComparison(row.error_rate, formatPercent), isNumeric: true },
  { title: "Restarts", renderCell: (row) => formatComparison(row.restarts, formatNumber), isNumeric: true },
  { title: "Hosts", renderCell: (row) => formatComparison(row.hosts, formatNumber), isNumeric: true },
];

export function OutcomePanel({ rolloutId }: { rolloutId: string }) {
  const resource = useResource<Outcome>(encodeUrl`/v1/outcomes/${rolloutId}`, POLLING);
  const comparedUntil = resource.data?.compared_until;
  return (
    <Panel title="Outcome" detail={comparedUntil && `predicted / recorded, until ${formatTimestamp(comparedUntil)}`}>
      <Loaded resource={resource}>
        {({ harms, services = [], precision }) => (
          <>
            {harms && <Lines lines={harms.map((harm) => `Harm: ${harm.description}`)} />}
            <Table
              columns={SERVICE_COLUMNS}
              rows={services}
              pageSize={10}
              emptyText="No recording has 15 minutes after the completion without another rollout of the same services."
            />
            {precision.service_count > services.length && (
              <p class="secondary">The least precise of {formatCount(precision.service_count, "service")}.</p>
            )}
          </>
        )}
      </Loaded>
    </Panel>
  );
}

const OUTCOME_COLUMNS: Column<Outcome>[] = [
  { title: "Change", renderCell: (row) => <a href={getRolloutUrl(row.rollout)}>{row.change_name || row.rollout}</a> },
  { title: "Outcome", renderCell: renderStatus },
  { title: "Completed", renderCell: (row) => formatTimestamp(row.completed_at) },
  { title: "Harm", renderCell: (row) => row.harms?.[0]?.description },
  {
    title: "Compared services",
    renderCell: (row) => formatNumber(row.precision.service_count),
    isNumeric: true,
    isSecondary: true,
  },
];

const formatError = ({ mean, count }: MeanError, formatMean: (mean: number) => string) =>
  count > 0 ? formatMean(mean) : "unknown";
const formatPoints = (fraction: number) => `${(100 * fraction).toFixed(2)} points`;

export function OutcomeListPage() {
  const resource = useResource<OutcomeList>(`/v1/outcomes?limit=${LIST_LIMIT}`, POLLING);
  const comparisons = resource.data && formatCount(resource.data.precision.service_count, "comparison");
  return (
    <>
      <PageHeader
        title="Outcomes"
        description={
          comparisons &&
          `The mean error of twin's predictions on this fleet, in ${comparisons} of a service with a later recording.`
        }
        breadcrumbs={[{ title: "Rollouts", url: "#/rollouts" }]}
      />
      <Loaded resource={resource}>
        {({ precision, outcomes }) => (
          <>
            <Statistics
              values={{
                Utilization: formatError(precision.utilization, formatPoints),
                Errors: formatError(precision.error_rate, formatPoints),
                "Restarts per host and hour": formatError(precision.restarts, (mean) => mean.toFixed(3)),
                Hosts: formatError(precision.hosts, formatPercent),
              }}
            />
            <Panel title="Completed rollouts" detail="newest first">
              <Table columns={OUTCOME_COLUMNS} rows={outcomes} emptyText="No rollout has completed." />
            </Panel>
          </>
        )}
      </Loaded>
    </>
  );
}
