import { type ComponentChildren, createContext } from "preact";
import { useContext, useEffect, useRef, useState } from "preact/hooks";
import { type ApiError, encodeUrl, sendRequest } from "../api/request";
import { refreshResources, useResource } from "../api/resource";
import type { Halt } from "../api/rollout";
import { RoleHint } from "../components/ActionButton";
import { Notice } from "../components/feedback";
import { IdentityContext, useHasRole } from "../identity";

const RETRY_MILLISECONDS = 500;
const ATTEMPT_TIMEOUT_MILLISECONDS = 5000;
/** No attempt starts later, because a halt that arrives after the incident would stop rollouts that someone has resumed. */
const RETRY_PERIOD_MILLISECONDS = 8000;
/** A click this soon after the previous one is part of a double click. */
const DOUBLE_CLICK_MILLISECONDS = 1000;
const SECOND_TAP_MILLISECONDS = 10_000;

/** A halt that is not known to be committed. */
interface UnconfirmedHalt {
  id: string;
  isSending: boolean;
  error?: ApiError;
}

/** The keys of halts, and the argument of sendHalt, are rollout IDs. The empty one stands for all rollouts. */
const HaltContext = createContext({ halts: {} as Record<string, UnconfirmedHalt | undefined>, sendHalt: (_scope: string) => {} });

/** Returns the last error, or undefined once the halt is committed. Retries repeat the halt's ID, so they act once. */
async function deliverHalt(id: string, scope: string, onRetry: (error: ApiError) => void): Promise<ApiError | undefined> {
  const body = { id, ...(scope ? { rollout: scope } : { all: true }) };
  const deadline = Date.now() + RETRY_PERIOD_MILLISECONDS;
  for (;;) {
    const error = await sendRequest("/v1/halts", { body, signal: AbortSignal.timeout(ATTEMPT_TIMEOUT_MILLISECONDS) }).then(
      () => undefined,
      (cause: ApiError) => cause,
    );
    if (!error?.isRetryable) return error;
    onRetry(error);
    await new Promise((resolve) => setTimeout(resolve, RETRY_MILLISECONDS));
    if (Date.now() > deadline) return error;
  }
}

/** A server keeps proposing a halt that it has received, so the notice follows it until a resume clears it. */
function HaltNotice({ scope, halt, onDismiss }: { scope: string; halt: UnconfirmedHalt; onDismiss: () => void }) {
  const { id, isSending, error } = halt;
  const current = useResource<Halt>(isSending ? undefined : encodeUrl`/v1/halts/${id}?limit=0`, { intervalMilliseconds: 2000 });
  const isCleared = current.data?.cleared;
  useEffect(() => void (isCleared && onDismiss()), [isCleared]);
  const subject = `The halt of ${scope ? `rollout ${scope}` : "all rollouts"}`;
  const dismissButton = !isSending && <button onClick={onDismiss}>Dismiss</button>;
  if (current.data?.committed && current.error) {
    return (
      <Notice severity="error">
        {subject} may have been resumed: {current.error.message}. {dismissButton}
      </Notice>
    );
  }
  return current.data?.committed ? (
    <Notice severity="success">
      {subject} has committed. {dismissButton}
    </Notice>
  ) : (
    <Notice severity="error">
      {subject} is not confirmed: {error?.message}. {isSending ? "Retrying." : "This page no longer sends it."}{" "}
      <code>twin halt</code> tries every server. {dismissButton}
    </Notice>
  );
}

/** Sends the halts of the HaltButtons inside it, and shows the unconfirmed ones above every page. */
export function HaltProvider({ children }: { children: ComponentChildren }) {
  const [halts, setHalts] = useState<Record<string, UnconfirmedHalt | undefined>>({});
  const clickTimes = useRef(new Map<string, number>());
  const updateHalt = (scope: string, halt?: UnconfirmedHalt) => setHalts((previous) => ({ ...previous, [scope]: halt }));
  const sendHalt = async (scope: string) => {
    if (performance.now() - (clickTimes.current.get(scope) ?? -Infinity) < DOUBLE_CLICK_MILLISECONDS) return;
    clickTimes.current.set(scope, performance.now());
    const id = crypto.randomUUID();
    updateHalt(scope, { id, isSending: true });
    const error = await deliverHalt(id, scope, (cause) => updateHalt(scope, { id, isSending: true, error: cause }));
    updateHalt(scope, error && { id, isSending: false, error });
    refreshResources();
  };
  return (
    <HaltContext.Provider value={{ halts, sendHalt }}>
      <div class="banner">
        {Object.entries(halts).map(
          ([scope, halt]) =>
            halt?.error && <HaltNotice key={halt.id} scope={scope} halt={halt} onDismiss={() => updateHalt(scope)} />,
        )}
      </div>
      {children}
    </HaltContext.Provider>
  );
}

/** Halts one rollout, or all of them without rolloutId. It asks for no confirmation: a halt is urgent, and a resume undoes it. */
export function HaltButton({ rolloutId = "" }: { rolloutId?: string }) {
  const [identity, hasRole] = [useContext(IdentityContext), useHasRole("proposer")];
  const { halts, sendHalt } = useContext(HaltContext);
  const isSending = halts[rolloutId]?.isSending;
  // A second halt by the same user would need a second resume, and stop nothing more unless a revert has overridden the first.
  // A server without a majority can list a halt that was resumed, so this guard ends after SECOND_TAP_MILLISECONDS.
  const [isRecent, setIsRecent] = useState(false);
  const requestHalt = () => {
    setIsRecent(true);
    setTimeout(() => setIsRecent(false), SECOND_TAP_MILLISECONDS);
    sendHalt(rolloutId);
  };
  const inForce = useResource<{ halts: Halt[] }>(isRecent ? "/v1/halts" : undefined, { intervalMilliseconds: 500 });
  const isOwnHalt = (halt: Halt) =>
    halt.committed && !halt.overridden && (halt.rollout ?? "") === rolloutId && halt.created_by === identity?.name;
  const isHalted = !inForce.error && inForce.data?.halts.some(isOwnHalt);
  const label = rolloutId ? "Halt rollout" : "Halt all rollouts";
  return (
    <>
      <button
        class="danger"
        disabled={!hasRole}
        aria-disabled={isSending || isHalted}
        onClick={() => isSending || isHalted || requestHalt()}
      >
        {isSending ? "Halting…" : isHalted ? "Halted by you" : label}
      </button>
      <RoleHint requiredRole="proposer" />
    </>
  );
}
