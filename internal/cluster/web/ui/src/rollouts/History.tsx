import { encodeUrl } from "../api/request";
import { useResource } from "../api/resource";
import type { HistoryEvent } from "../api/rollout";
import { Loaded } from "../components/feedback";
import { Panel } from "../components/layout";
import { type Column, Table } from "../components/Table";
import { formatIdentifier, formatTimestamp } from "../format";
import { getRehearsalUrl, getRolloutUrl } from "../routing";

const EVENT_LIMIT = 200;

function renderSubject({ rollout, rehearsal, action }: HistoryEvent) {
  if (rollout) return <a href={getRolloutUrl(rollout)}>rollout {rollout}</a>;
  if (rehearsal) return <a href={getRehearsalUrl(rehearsal)}>rehearsal {rehearsal}</a>;
  return (action === "halted" || action === "resumed") && "all rollouts";
}

const COLUMNS: Column<HistoryEvent>[] = [
  { title: "Action", renderCell: (row) => formatIdentifier(row.action) },
  { title: "By", renderCell: (row) => row.actor },
  { title: "Time", renderCell: (row) => formatTimestamp(row.time) },
  { title: "Subject", renderCell: renderSubject },
  { title: "Detail", renderCell: (row) => row.detail },
];

/** Who did what to one rollout, or to the cluster without rolloutId. */
export function History({ rolloutId = "" }: { rolloutId?: string }) {
  const history = useResource<{ events: HistoryEvent[] }>(encodeUrl`/v1/history?rollout=${rolloutId}&limit=${EVENT_LIMIT}`, {
    intervalMilliseconds: 2000,
  });
  return (
    <Panel title="History" detail={history.data?.events.length === EVENT_LIMIT ? `the newest ${EVENT_LIMIT}` : "newest first"}>
      <Loaded resource={history}>
        {({ events }) => <Table columns={COLUMNS} rows={events} pageSize={10} emptyText="No event was recorded." />}
      </Loaded>
    </Panel>
  );
}
