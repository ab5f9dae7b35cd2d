import type { ComponentChildren } from "preact";
import { useContext } from "preact/hooks";
import { formatNumber } from "../format";
import { useUrlParameter } from "../routing";
import { PanelContext } from "./layout";

export interface Column<Row> {
  title: string;
  renderCell: (row: Row) => ComponentChildren;
  isNumeric?: boolean;
  /** A narrow screen omits a secondary column. */
  isSecondary?: boolean;
}

interface TableProps<Row> {
  columns: Column<Row>[];
  rows: Row[];
  emptyText: string;
  pageSize?: number;
}

/** Selects one page of rows. The page number is in the URL, under the title of the enclosing Panel. */
export function usePagination<Row>(rows: Row[], pageSize: number) {
  const parameterName = `${useContext(PanelContext)} page`.trim().toLowerCase().replaceAll(" ", "-");
  const [requestedPage, setRequestedPage] = useUrlParameter(parameterName);
  const pageCount = Math.ceil(rows.length / pageSize);
  const page = Math.max(1, Math.min(parseInt(requestedPage) || 1, pageCount));
  const start = (page - 1) * pageSize;
  const pageRows = rows.slice(start, start + pageSize);
  const footer = pageCount > 1 && (
    <footer class="pagination">
      {formatNumber(start + 1)}–{formatNumber(start + pageRows.length)} of {formatNumber(rows.length)}
      <button disabled={page === 1} onClick={() => setRequestedPage(String(page - 1))}>
        Previous
      </button>
      <button disabled={page === pageCount} onClick={() => setRequestedPage(String(page + 1))}>
        Next
      </button>
    </footer>
  );
  return { pageRows, footer };
}

/** A table that renders one page of rows at a time. */
export function Table<Row>({ columns, rows, emptyText, pageSize = 25 }: TableProps<Row>) {
  const { pageRows, footer } = usePagination(rows, pageSize);
  if (rows.length === 0) return <p class="empty">{emptyText}</p>;
  const getClass = (column: Column<Row>) => (column.isNumeric ? "numeric" : undefined);
  return (
    <div class="table">
      <table>
        <thead>
          <tr>
            {columns.map((column) => (
              <th class={getClass(column)}>{column.title}</th>
            ))}
          </tr>
        </thead>
        <tbody>
          {pageRows.map((row) => (
            <tr>
              {columns.map((column) => (
                <td class={getClass(column)} data-label={column.title} data-secondary={column.isSecondary}>
                  <div>{column.renderCell(row)}</div>
                </td>
              ))}
            </tr>
          ))}
        </tbody>
      </table>
      {footer}
    </div>
  );
}
