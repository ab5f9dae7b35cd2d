import type { ComponentChildren } from "preact";
import { useState } from "preact/hooks";
import { formatNumber } from "../format";

export interface Column<Row> {
  title: string;
  renderCell: (row: Row) => ComponentChildren;
  isNumeric?: boolean;
}

interface TableProps<Row> {
  columns: Column<Row>[];
  rows: Row[];
  emptyText: string;
  pageSize?: number;
}

/** A table that renders one page of rows at a time. */
export function Table<Row>({ columns, rows, emptyText, pageSize = 25 }: TableProps<Row>) {
  const [requestedPage, setPage] = useState(0);
  if (rows.length === 0) return <p class="empty">{emptyText}</p>;
  const lastPage = Math.ceil(rows.length / pageSize) - 1;
  const page = Math.min(requestedPage, lastPage);
  const start = page * pageSize;
  const end = Math.min(start + pageSize, rows.length);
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
          {rows.slice(start, end).map((row) => (
            <tr>
              {columns.map((column) => (
                <td class={getClass(column)}>{column.renderCell(row)}</td>
              ))}
            </tr>
          ))}
        </tbody>
      </table>
      {lastPage > 0 && (
        <footer>
          {formatNumber(start + 1)}–{formatNumber(end)} of {formatNumber(rows.length)}
          <button disabled={page === 0} onClick={() => setPage(page - 1)}>
            Previous
          </button>
          <button disabled={page === lastPage} onClick={() => setPage(page + 1)}>
            Next
          </button>
        </footer>
      )}
    </div>
  );
}
