// Components that show state: badges, progress, notices and loading.
import type { ComponentChildren } from "preact";
import { useLayoutEffect, useState } from "preact/hooks";
import type { Resource } from "../api/resource";
import { formatNumber } from "../format";

type Severity = "success" | "info" | "warning" | "error" | "neutral";

const STATUS_SEVERITIES: Record<string, Severity> = {
  pass: "success",
  complete: "success",
  leader: "success",
  ready: "success",
  running: "info",
  follower: "info",
  current: "info",
  pushed: "info",
  "partial pass": "warning",
  "needs approval": "warning",
  fitting: "info",
  refused: "error",
  waiting: "warning",
  "rolling back": "error",
  "rollback waiting": "error",
  "rollback halted": "error",
  "catching up": "info",
  "catch-up waiting": "warning",
  "catch-up halted": "warning",
  "catch-up failed": "error",
  "failed elsewhere": "error",
  outdated: "warning",
  stalled: "error",
  incomplete: "warning",
  halted: "warning",
  reverted: "warning",
  candidate: "warning",
  recovering: "warning",
  draining: "warning",
  fail: "error",
  aborted: "error",
  unreachable: "error",
  stopped: "error",
  disk_full: "error",
  disk_stalled: "error",
  incompatible: "error",
};

export function Badge({ status, severity = STATUS_SEVERITIES[status] ?? "neutral" }: { status: string; severity?: Severity }) {
  return <span class={`badge ${severity}`}>{status}</span>;
}

export function ProgressBar({ value, max, label }: { value: number; max: number; label?: string }) {
  return (
    <label class="progress">
      <progress value={value} max={max || 1} />
      <span>{label ?? `${formatNumber(value)} of ${formatNumber(max)}`}</span>
    </label>
  );
}

/** Renders a message of the server, in which backticks enclose commands. */
export function Message({ text }: { text: string }) {
  return <>{text.split(/`([^`]+)`/).map((part, index) => (index % 2 === 1 ? <code>{part}</code> : part))}</>;
}

export function Notice({ severity, children }: { severity: Severity; children: ComponentChildren }) {
  return (
    <div class={`notice ${severity}`} role={severity === "error" ? "alert" : "status"}>
      {children}
    </div>
  );
}

/** The mounted UniqueErrors, oldest first. */
const mountedErrors = new Set<{ text: string; setIsFirst: (isFirst: boolean) => void }>();

function selectFirstErrors(): void {
  const texts = new Set<string>();
  for (const { text, setIsFirst } of mountedErrors) {
    setIsFirst(!texts.has(text));
    texts.add(text);
  }
}

/** An error notice, unless another one has the same text, as when a page's only server is lost. */
function UniqueError({ text }: { text: string }) {
  const [isFirst, setIsFirst] = useState(false);
  useLayoutEffect(() => {
    const entry = { text, setIsFirst };
    mountedErrors.add(entry);
    selectFirstErrors();
    return () => {
      mountedErrors.delete(entry);
      selectFirstErrors();
    };
  }, [text]);
  return isFirst ? (
    <Notice severity="error">
      <Message text={text} />
    </Notice>
  ) : null;
}

interface LoadedProps<Document> {
  resource: Resource<Document>;
  loadingText?: string;
  /** The error is that of a request for another document than the one shown. */
  isErrorUnrelated?: boolean;
  children: (document: Document) => ComponentChildren;
}

/** Renders a resource's document. After an error it keeps the last document, and says that it is out of date. */
export function Loaded<Document>({
  resource: { data, error },
  loadingText = "Loading…",
  isErrorUnrelated,
  children,
}: LoadedProps<Document>) {
  return (
    <>
      {error && (
        <UniqueError
          text={`${data && !isErrorUnrelated ? "This view is out of date: " : ""}${error.message}${error.isRetryable ? ". Retrying…" : ""}`}
        />
      )}
      {data ? children(data) : !error && <p class="empty loading">{loadingText}</p>}
    </>
  );
}
