import { useResource } from "../api/resource";
import type { ServiceSummary } from "../api/service";
import { Loaded } from "../components/feedback";
import { FilterInput, PageHeader, Panel } from "../components/layout";
import { type Column, Table } from "../components/Table";
import { matchesFilter } from "../filter";
import { formatNumber } from "../format";
import { getServiceUrl, useFilterParameter } from "../routing";

const COLUMNS: Column<ServiceSummary>[] = [
  { title: "Service", renderCell: (row) => <a href={getServiceUrl(row.name)}>{row.name}</a> },
  { title: "Hosts", renderCell: (row) => formatNumber(row.host_count), isNumeric: true },
  { title: "Callers", renderCell: (row) => formatNumber(row.caller_count), isNumeric: true },
];

export function ServiceListPage() {
  const list = useResource<{ services: ServiceSummary[] }>("/v1/services", { intervalMilliseconds: 5000 });
  const [filter, setFilter] = useFilterParameter("q");
  return (
    <>
      <PageHeader title="Services">
        <FilterInput label="Service name" value={filter} onChange={setFilter} />
      </PageHeader>
      <Panel title="In the newest recording" detail="largest first">
        <Loaded resource={list}>
          {({ services }) => (
            <Table
              columns={COLUMNS}
              rows={services.filter(({ name }) => matchesFilter(filter, name)).sort((a, b) => b.host_count - a.host_count)}
              emptyText="No match."
            />
          )}
        </Loaded>
      </Panel>
    </>
  );
}
