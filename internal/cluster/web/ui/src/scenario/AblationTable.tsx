import type { Ablation } from "../api/rehearsal";
import { encodeUrl } from "../api/request";
import { type Resource, useResource } from "../api/resource";
import { Badge } from "../components/feedback";
import { Panel } from "../components/layout";
import { type Column, Table } from "../components/Table";
import { formatViolation } from "../format";
import { listControllers } from "../controllers";

type Row = Resource<Ablation> & { frozen: string[] };

const COLUMNS: Column<Row>[] = [
  {
    title: "Frozen",
    renderCell: ({ frozen }) =>
      frozen.length > 1 ? <b>{frozen.length > 3 ? "all four" : "all three"}</b> : <b class={frozen[0]}>{frozen[0]}</b>,
  },
  { title: "Verdict", renderCell: ({ data, error }) => <Badge status={data?.result ?? (error ? "no verdict" : "running")} /> },
  { title: "Original failure", renderCell: ({ data }) => data && (data.removes_failure ? "gone" : "remains") },
  {
    title: "Worst violation",
    renderCell: ({ data, error }) =>
      error?.message ?? (data && (data.violations[0] ? formatViolation(data.violations[0]) : "none")),
  },
];

function summarizeAblations(rows: Row[]): string {
  if (rows.some(({ data }) => !data)) return "Each row is a new verdict, which a worker computes.";
  const necessary = rows.filter(({ data, frozen }) => data?.removes_failure && frozen.length === 1);
  if (necessary.length > 0)
    return `Necessary for the failure in this scenario: ${necessary.map(({ frozen }) => frozen[0]).join(", ")}.`;
  return rows.at(-1)?.data?.removes_failure
    ? "In this scenario, the controllers cause the failure in more than one way: freezing one is not enough."
    : "In this scenario, the change does harm even without any controller.";
}

interface AblationTableProps {
  rehearsalId: string;
  scenarioName: string;
  /** The count of hooks depends on it, so it must not change for one `key`. */
  hasMachines?: boolean;
}

export function AblationTable({ rehearsalId, scenarioName, hasMachines }: AblationTableProps) {
  const controllers = listControllers(hasMachines);
  const rows = [...controllers.map((controller) => [controller]), controllers].map((frozen) => ({
    frozen,
    ...useResource<Ablation>(encodeUrl`/v1/rehearsals/${rehearsalId}/ablation?scenario=${scenarioName}&frozen=${frozen.join()}`),
  }));
  return (
    <Panel title="Ablation" detail="the scenario again, with some controllers frozen: they take no action">
      <Table columns={COLUMNS} rows={rows} emptyText="" />
      <p class="conclusion">{summarizeAblations(rows)}</p>
    </Panel>
  );
}
