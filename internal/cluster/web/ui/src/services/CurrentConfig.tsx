import type { Config } from "../api/service";
import { Badge } from "../components/feedback";
import { HostDifferenceNotices } from "../components/HostDifferenceNotices";
import { FilterInput, Panel } from "../components/layout";
import { Table } from "../components/Table";
import { matchesFilter } from "../filter";
import { formatNames, formatValue } from "../format";
import { getRolloutUrl, useFilterParameter } from "../routing";

/** The origins in display order. */
const ORIGIN_DESCRIPTIONS: Record<string, string> = {
  pushed: "by a rollout or an adoption",
  found: "on the hosts, when a rollout started",
  given: "in fleet.yaml",
  imported: "by twin fleet import",
  inferred: "from the recording",
  default: "nothing states it",
};
const ORIGINS = Object.keys(ORIGIN_DESCRIPTIONS);

function renderOrigin({ origin }: { origin: string }) {
  return (
    <>
      <Badge status={origin} /> <span class="secondary">{ORIGIN_DESCRIPTIONS[origin]}</span>
    </>
  );
}

function renderOverrideOrigin({ rollout }: { rollout?: string }) {
  if (rollout) return <a href={getRolloutUrl(rollout)}>rollout {rollout}</a>;
  return "found on hosts";
}

export function CurrentConfig({ config, service }: { config: Config; service: string }) {
  const [filter, setFilter] = useFilterParameter("q");
  const rows = Object.entries(config.services[service] ?? {})
    .map(([key, entry]) => ({ key, ...entry }))
    .filter(({ key, origin }) => matchesFilter(filter, key, origin))
    .sort((a, b) => ORIGINS.indexOf(a.origin) - ORIGINS.indexOf(b.origin));
  return (
    <>
      <HostDifferenceNotices differences={config} />
      {config.overrides && (
        <Panel title="Further values of managed keys">
          <Table
            rows={config.overrides}
            emptyText=""
            columns={[
              { title: "Key", renderCell: (row) => row.key },
              { title: "Value", renderCell: (row) => <code class="value">{formatValue(row.value)}</code> },
              { title: "Where", renderCell: (row) => (row.hosts ? formatNames(row.hosts) : (row.zone ?? "all hosts")) },
              { title: "Origin", renderCell: renderOverrideOrigin },
            ]}
          />
        </Panel>
      )}
      <Panel title="Current config" detail={<FilterInput label="Key or origin" value={filter} onChange={setFilter} />}>
        <Table
          rows={rows}
          emptyText="No match."
          columns={[
            { title: "Key", renderCell: (row) => row.key },
            { title: "Value", renderCell: (row) => <code class="value">{formatValue(row.value)}</code> },
            { title: "Origin", renderCell: renderOrigin },
          ]}
        />
      </Panel>
    </>
  );
}
