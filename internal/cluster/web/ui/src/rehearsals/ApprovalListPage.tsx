import type { PendingApproval } from "../api/rehearsal";
import { useResource } from "../api/resource";
import { Loaded } from "../components/feedback";
import { Lines, PageHeader, Panel } from "../components/layout";
import { type Column, Table } from "../components/Table";
import { formatChangeName, formatTimestamp } from "../format";
import { getRehearsalUrl, useUrlParameter } from "../routing";

const COLUMNS: Column<PendingApproval>[] = [
  { title: "Change", renderCell: ({ rehearsal }) => <a href={getRehearsalUrl(rehearsal.id)}>{formatChangeName(rehearsal)}</a> },
  { title: "Author", renderCell: ({ rehearsal }) => rehearsal.author ?? rehearsal.submitter },
  { title: "Waits for", renderCell: (row) => row.awaited_teams.join(", ") },
  {
    title: "Why",
    renderCell: (row) => <Lines lines={row.scope ?? ["It changes several teams' services."]} />,
    isSecondary: true,
  },
  { title: "Submitted", renderCell: ({ rehearsal }) => formatTimestamp(rehearsal.submitted_at) },
];

export function ApprovalListPage() {
  const [includesAll, setIncludesAll] = useUrlParameter("all");
  const list = useResource<{ approvals: PendingApproval[] }>(`/v1/approvals?all=${Boolean(includesAll)}`, {
    intervalMilliseconds: 15_000,
  });
  return (
    <>
      <PageHeader title="Approvals">
        <button onClick={() => setIncludesAll(includesAll ? "" : "true")}>
          {includesAll ? "Show only mine" : "Show everyone's"}
        </button>
      </PageHeader>
      <Panel title={includesAll ? "Waiting for anyone" : "Waiting for you"} detail="passed changes of the last week">
        <Loaded resource={list}>
          {({ approvals }) => <Table columns={COLUMNS} rows={approvals} emptyText="No change waits for an approval." />}
        </Loaded>
      </Panel>
    </>
  );
}
