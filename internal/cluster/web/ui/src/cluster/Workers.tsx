import { useMemo } from "preact/hooks";
import type { Worker } from "../api/cluster";
import { Badge, ProgressBar } from "../components/feedback";
import { FilterInput, Panel } from "../components/layout";
import { type Column, Table } from "../components/Table";
import { formatNumber, formatPercent } from "../format";
import { useFilterParameter, useUrlParameter } from "../routing";

const PAGE_SIZE = 15;

function getState(worker: Worker) {
  if (worker.disk_stalled) return "disk_stalled";
  if (worker.incompatible) return "incompatible";
  return worker.draining ? "draining" : "ready";
}

const COLUMNS: Column<Worker>[] = [
  { title: "Address", renderCell: (row) => row.address },
  { title: "State", renderCell: (row) => <Badge status={getState(row)} /> },
  {
    title: "Load",
    renderCell: (row) => <ProgressBar value={row.load} max={1} label={formatPercent(row.load)} />,
  },
  { title: "Cores", renderCell: (row) => row.cores, isNumeric: true },
  { title: "Tasks", renderCell: (row) => row.running_tasks, isNumeric: true },
  { title: "Partitions", renderCell: (row) => row.running_partitions, isNumeric: true },
  { title: "Memory", renderCell: (row) => `${formatNumber(Math.round(row.memory_bytes / 2 ** 20))} MiB`, isNumeric: true },
  { title: "Slowdown", renderCell: (row) => `${formatNumber(row.slowdown)}×`, isNumeric: true },
];

/** Workers are sorted by descending key. The server lists them by address. */
const SORT_KEYS: Record<string, (worker: Worker) => number> = {
  address: () => 0,
  load: (worker) => worker.load,
  memory: (worker) => worker.memory_bytes,
  slowdown: (worker) => worker.slowdown,
};

function renderHeatMap(workers: Worker[], onSelect: (address: string) => void) {
  return (
    <div class="heat-map" onClick={(event) => onSelect((event.target as HTMLElement).title)}>
      {workers.map((worker) => (
        <i title={worker.address} data-load={Math.ceil(3 * Math.min(1, worker.load))} />
      ))}
    </div>
  );
}

/** A table of workers and, if that has several pages, a heat map of every worker's load. */
export function Workers({ workers }: { workers: Worker[] }) {
  const [filter, setFilter] = useFilterParameter("q");
  const [requestedOrder, setOrder] = useUrlParameter("sort");
  const order = Object.hasOwn(SORT_KEYS, requestedOrder) ? requestedOrder : "address";
  const heatMap = useMemo(() => workers.length > PAGE_SIZE && renderHeatMap(workers, setFilter), [workers]);
  const getKey = SORT_KEYS[order]!;
  const rows = workers
    .filter((worker) => `${worker.address} ${getState(worker)}`.includes(filter))
    .sort((a, b) => getKey(b) - getKey(a));
  const controls = (
    <>
      <FilterInput label="Address or state" value={filter} onChange={setFilter} />{" "}
      <select aria-label="Sort order" value={order} onChange={(event) => setOrder(event.currentTarget.value)}>
        {Object.keys(SORT_KEYS).map((name) => (
          <option value={name}>Sort by {name}</option>
        ))}
      </select>
    </>
  );
  return (
    <Panel title="Workers" detail={controls}>
      {heatMap}
      <Table
        columns={COLUMNS}
        rows={rows}
        pageSize={PAGE_SIZE}
        emptyText={filter ? "No worker matches the filter." : "No worker is connected."}
      />
    </Panel>
  );
}
