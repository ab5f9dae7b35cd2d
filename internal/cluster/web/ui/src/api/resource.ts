import { useLayoutEffect, useState } from "preact/hooks";
import { type ApiError, sendRequest } from "./request";

const RETRY_MILLISECONDS = 1000;
const POLL_TIMEOUT_MILLISECONDS = 15_000;

/** The latest document of an API path, and the error of the latest request. Both are unset until the first response. */
export interface Resource<Document> {
  data?: Document;
  error?: ApiError;
}

interface Polling<Document> {
  intervalMilliseconds: number;
  /** Polling stops at a document for which this returns true. */
  isFinal?: (document: Document) => boolean;
}

/** Loads path, retries transient errors, and polls while the tab is visible. Unmounting aborts the request. */
export function useResource<Document>(path: string, polling?: Polling<Document>): Resource<Document> {
  const [state, setState] = useState<Resource<Document> & { path?: string }>({});
  useLayoutEffect(() => {
    const controller = new AbortController();
    let timer: number | undefined;
    const scheduleLoad = (delay: number) => {
      timer = setTimeout(() => (document.hidden ? scheduleLoad(delay) : loadDocument()), delay);
    };
    const loadDocument = async () => {
      const signal = polling
        ? AbortSignal.any([controller.signal, AbortSignal.timeout(POLL_TIMEOUT_MILLISECONDS)])
        : controller.signal;
      const result: Resource<Document> = await sendRequest<Document>(path, { signal }).then(
        (data) => ({ data }),
        (error) => ({ error }),
      );
      if (controller.signal.aborted) return;
      setState((previous) => ({ path, data: previous.path === path ? previous.data : undefined, ...result }));
      if (result.error?.isRetryable) scheduleLoad(RETRY_MILLISECONDS);
      else if (polling && !(result.data && polling.isFinal?.(result.data))) scheduleLoad(polling.intervalMilliseconds);
    };
    void loadDocument();
    return () => {
      controller.abort();
      clearTimeout(timer);
    };
  }, [path]);
  return state.path === path ? state : {};
}
