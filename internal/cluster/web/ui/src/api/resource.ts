import { useLayoutEffect, useState } from "preact/hooks";
import { ApiError, sendRequest } from "./request";

const RETRY_MILLISECONDS = 1000;
const POLL_TIMEOUT_MILLISECONDS = 15_000;
const SETTLED_INTERVAL_MILLISECONDS = 10_000;
/** A poll without an answer after this time marks the previous document as out of date. */
const STALE_MILLISECONDS = 4000;
const REFRESH_EVENT = "twin-refresh";

/** Makes every polled resource load at once, as after a request that changed something. */
export const refreshResources = () => dispatchEvent(new Event(REFRESH_EVENT));

/** The latest document of an API path, and the error of the latest request. Both are unset until the first response. */
export interface Resource<Document> {
  data?: Document;
  error?: ApiError;
}

interface Polling<Document> {
  intervalMilliseconds: number;
  /** A document for which this returns true changes rarely, and is polled at SETTLED_INTERVAL_MILLISECONDS. */
  isSettled?: (document: Document) => boolean;
}

/** Loads path if it is defined, retries transient errors, and polls while the tab is visible. Unmounting aborts the request. */
export function useResource<Document>(path: string | undefined, polling?: Polling<Document>): Resource<Document> {
  const [state, setState] = useState<Resource<Document> & { path?: string }>({});
  const [refreshCount, setRefreshCount] = useState(0);
  useLayoutEffect(() => {
    if (!path) return;
    const controller = new AbortController();
    if (polling) addEventListener(REFRESH_EVENT, () => setRefreshCount(refreshCount + 1), { signal: controller.signal });
    // A page in the back-forward cache keeps its requests open, and with them the workers' runs.
    const suspendRequests = () => {
      controller.abort();
      addEventListener("pageshow", () => setRefreshCount(refreshCount + 1), { once: true });
    };
    addEventListener("pagehide", suspendRequests, { signal: controller.signal });
    let timer: number | undefined;
    const scheduleLoad = (delay: number) => {
      timer = setTimeout(() => (document.hidden ? scheduleLoad(delay) : loadDocument()), delay);
    };
    const loadDocument = async () => {
      const signal = polling
        ? AbortSignal.any([controller.signal, AbortSignal.timeout(POLL_TIMEOUT_MILLISECONDS)])
        : controller.signal;
      const error = new ApiError("unavailable", `server ${location.host} is slow to answer`);
      const markStale = () => setState((previous) => (previous.data && !previous.error ? { ...previous, error } : previous));
      if (polling) timer = setTimeout(markStale, STALE_MILLISECONDS);
      const result: Resource<Document> = await sendRequest<Document>(path, { signal }).then(
        (data) => ({ data }),
        (error) => ({ error }),
      );
      clearTimeout(timer);
      if (controller.signal.aborted) return;
      setState((previous) => ({ path, data: previous.path === path ? previous.data : undefined, ...result }));
      if (result.error?.isRetryable) scheduleLoad(RETRY_MILLISECONDS);
      else if (result.data && polling?.isSettled?.(result.data)) scheduleLoad(SETTLED_INTERVAL_MILLISECONDS);
      else if (polling) scheduleLoad(polling.intervalMilliseconds);
    };
    void loadDocument();
    return () => {
      controller.abort();
      clearTimeout(timer);
    };
  }, [path, refreshCount]);
  return state.path === path ? state : {};
}
