// Components that arrange a page.
import { type ComponentChildren, createContext } from "preact";
import { useEffect } from "preact/hooks";
import { Badge } from "./feedback";

const UNSCROLLED_LINE_COUNT = 40;

interface PageHeaderProps {
  title: string;
  status?: string;
  description?: ComponentChildren;
  /** The ancestor pages, outermost first. */
  breadcrumbs?: { title: string; url: string }[];
  /** The page's buttons. */
  children?: ComponentChildren;
}

export function PageHeader({ title, status, description, breadcrumbs = [], children }: PageHeaderProps) {
  useEffect(() => {
    document.title = `${title} · twin`;
  }, [title]);
  return (
    <header class="page-header">
      <div>
        <div class="title">
          {breadcrumbs.map((page) => (
            <a href={page.url}>{page.title}</a>
          ))}
          <h1>{title}</h1>
          {status && <Badge status={status} />}
        </div>
        {description && <p class="secondary">{description}</p>}
      </div>
      <div class="toolbar actions">{children}</div>
    </header>
  );
}

/** The title of the enclosing Panel. */
export const PanelContext = createContext("");

export function Panel({ title, detail, children }: { title: string; detail?: ComponentChildren; children: ComponentChildren }) {
  return (
    <section class="panel" aria-label={title}>
      <header>
        <h2>{title}</h2>
        <div class="secondary">{detail}</div>
      </header>
      <PanelContext.Provider value={title}>{children}</PanelContext.Provider>
    </section>
  );
}

export function Statistics({ values }: { values: Record<string, ComponentChildren> }) {
  return (
    <dl class="statistics">
      {Object.entries(values).map(([label, value]) => (
        <div class="panel">
          <dt>{label}</dt>
          <dd>{value}</dd>
        </div>
      ))}
    </dl>
  );
}

export function FilterInput({ label, value, onChange }: { label: string; value: string; onChange: (value: string) => void }) {
  return (
    <input
      type="search"
      aria-label={label}
      placeholder={label}
      value={value}
      onInput={(event) => onChange(event.currentTarget.value)}
    />
  );
}

/** A list that is never cut. A long one scrolls. */
export function Lines({ lines }: { lines: string[] }) {
  const isLong = lines.length > UNSCROLLED_LINE_COUNT;
  return (
    <>
      {isLong && <p class="secondary">{lines.length} entries:</p>}
      <ul class={isLong ? "lines long" : "lines"} tabIndex={isLong ? 0 : undefined}>
        {lines.map((line) => (
          <li>{line}</li>
        ))}
      </ul>
    </>
  );
}

/** Selects one of statuses, or all of them with the empty value. */
export function StatusSelect({
  statuses,
  value,
  onChange,
}: {
  statuses: string[];
  value: string;
  onChange: (value: string) => void;
}) {
  return (
    <select aria-label="Status" value={value} onChange={(event) => onChange(event.currentTarget.value)}>
      <option value="">Any status</option>
      {statuses.map((status) => (
        <option value={status}>{status}</option>
      ))}
    </select>
  );
}
