import { useContext, useState } from "preact/hooks";
import { type ApiError, sendRequest } from "../api/request";
import { Notice } from "../components/feedback";
import { IdentityContext } from "../identity";

const RETRY_MILLISECONDS = 500;
const ATTEMPT_TIMEOUT_MILLISECONDS = 5000;

/** Halts one rollout, or all of them without rolloutId. It asks for no confirmation: a halt is urgent, and a resume undoes it. */
export function HaltButton({ rolloutId }: { rolloutId?: string }) {
  const isViewer = useContext(IdentityContext)?.role === "viewer";
  const [isSending, setIsSending] = useState(false);
  const [error, setError] = useState<ApiError>();
  // Retries repeat the halt's ID, so they act once.
  const sendHalt = async (id: string) => {
    setIsSending(true);
    const body = rolloutId ? { id, rollout: rolloutId } : { id, all: true };
    const failure = await sendRequest("/v1/halts", { body, signal: AbortSignal.timeout(ATTEMPT_TIMEOUT_MILLISECONDS) }).then(
      () => undefined,
      (cause: ApiError) => cause,
    );
    setError(failure);
    if (failure?.isRetryable) setTimeout(() => sendHalt(id), RETRY_MILLISECONDS);
    else setIsSending(false);
  };
  return (
    <>
      {error && (
        <Notice severity="error">
          The halt is not committed: {error.message}.
          {error.isRetryable && (
            <>
              {" "}
              Retrying; <code>twin halt</code> also reaches the other servers.
            </>
          )}
        </Notice>
      )}
      <button
        class="danger"
        disabled={isViewer || isSending}
        title={isViewer ? "Halting needs the proposer role" : undefined}
        onClick={() => sendHalt(crypto.randomUUID())}
      >
        {isSending ? "Halting…" : rolloutId ? "Halt rollout" : "Halt all rollouts"}
      </button>
    </>
  );
}
