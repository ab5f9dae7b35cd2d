import { type ComponentChildren, createContext } from "preact";
import { useContext, useEffect, useLayoutEffect, useRef, useState } from "preact/hooks";
import { type ApiError, sendRequest } from "../api/request";
import { refreshResources } from "../api/resource";
import { IdentityContext, type RequiredRole, useHasRole, useOtherOwners } from "../identity";
import { Message, Notice } from "./feedback";

interface Action<Document = any> {
  label: string;
  requiredRole: RequiredRole;
  /** The rollout that the user must own. */
  rolloutId?: string;
  path: string;
  body?: object;
  isPrimary?: boolean;
  /** Returns the page to open after a success. */
  getNextUrl?: (document: Document) => string;
  /** The content of a confirmation dialog. Its named inputs are added to body. */
  children?: ComponentChildren;
}

const ActionContext = createContext({ sendingLabels: [] as string[], startAction: (_action: Action) => {} });

function ErrorMessage({ error }: { error: ApiError }) {
  return (
    <>
      <Message text={error.message} />
      {error.code === "unavailable" && ". The request may have taken effect; it is safe to repeat."}
    </>
  );
}

interface ConfirmationProps {
  action: Action;
  /** Returns the error, if the request can be repeated. */
  onConfirm: (fields: object) => Promise<ApiError | undefined>;
  onClose: () => void;
}

/** The dialog stays open, with its inputs, until the server has answered. */
function ConfirmationDialog({ action: { label, children }, onConfirm, onClose }: ConfirmationProps) {
  const dialog = useRef<HTMLDialogElement>(null);
  const [isSending, setIsSending] = useState(false);
  const [error, setError] = useState<ApiError>();
  useLayoutEffect(() => {
    dialog.current!.showModal();
    // The focused control is at the end, and the text to confirm at the start.
    dialog.current!.scrollTop = 0;
  }, []);
  const submitForm = async (event: SubmitEvent) => {
    event.preventDefault();
    if (isSending) return;
    setIsSending(true);
    const failure = await onConfirm(Object.fromEntries(new FormData(event.target as HTMLFormElement)));
    setError(failure);
    setIsSending(false);
    if (!failure) dialog.current?.close();
  };
  return (
    <dialog ref={dialog} aria-label={label} onClose={onClose}>
      <form class="panel" onSubmit={submitForm}>
        <h2>{label}?</h2>
        {children}
        {error && (
          <Notice severity="error">
            <ErrorMessage error={error} />
          </Notice>
        )}
        <div class="toolbar">
          <button type="button" onClick={() => dialog.current!.close()}>
            {isSending ? "Hide" : "Go back"}
          </button>
          <button class="primary" aria-disabled={isSending}>
            {isSending ? "Sending…" : "Confirm"}
          </button>
        </div>
      </form>
    </dialog>
  );
}

/**
 * Sends the requests of one page's ActionButtons. It holds their dialog and their refusal, because a change of state, which
 * is the usual cause of a refusal, can remove the button.
 */
export function ActionProvider({ children }: { children: ComponentChildren }) {
  // The request and the text are fixed when the dialog opens, so that a confirmation covers only what the user saw.
  const [unconfirmed, setUnconfirmed] = useState<Action>();
  const [sendingLabels, setSendingLabels] = useState<string[]>([]);
  const [failure, setFailure] = useState<{ label: string; error: ApiError }>();
  // A request without an answer may have taken effect, so its repetition has the same ID.
  const unansweredIds = useRef(new Map<string, string>());
  const isMounted = useRef(true);
  useEffect(() => () => void (isMounted.current = false), []);
  const sendAction = async ({ label, path, body: fixedFields, getNextUrl }: Action, fields = {}) => {
    const body = { ...fixedFields, ...fields };
    const requestKey = JSON.stringify([path, body]);
    const requestId = unansweredIds.current.get(requestKey) ?? crypto.randomUUID();
    unansweredIds.current.set(requestKey, requestId);
    setFailure(undefined);
    setSendingLabels((labels) => [...labels, label]);
    let error: ApiError | undefined;
    try {
      const document = await sendRequest(path, { body, requestId });
      if (getNextUrl && isMounted.current) location.assign(getNextUrl(document));
    } catch (cause) {
      error = cause as ApiError;
      setFailure({ label, error });
    }
    if (!error?.isRetryable) unansweredIds.current.delete(requestKey);
    setSendingLabels((labels) => labels.filter((other) => other !== label));
    refreshResources();
    return error?.isRetryable ? error : undefined;
  };
  const startAction = (action: Action) => (action.children ? setUnconfirmed(action) : void sendAction(action));
  return (
    <ActionContext.Provider value={{ sendingLabels, startAction }}>
      {failure && !unconfirmed && (
        <div class="banner">
          <Notice severity="error">
            {failure.label}: <ErrorMessage error={failure.error} /> <button onClick={() => setFailure(undefined)}>Dismiss</button>
          </Notice>
        </div>
      )}
      {children}
      {unconfirmed && (
        <ConfirmationDialog
          action={unconfirmed}
          onConfirm={(fields) => sendAction(unconfirmed, fields)}
          onClose={() => setUnconfirmed(undefined)}
        />
      )}
    </ActionContext.Provider>
  );
}

/** Says why the button before it is disabled. */
export function RoleHint({ requiredRole }: { requiredRole: RequiredRole }) {
  const [identity, hasRole] = [useContext(IdentityContext), useHasRole(requiredRole)];
  const text = requiredRole === "owner" ? "needs the operator role or the service's team" : `needs the ${requiredRole} role`;
  return identity && !hasRole ? <span class="secondary">{text}</span> : null;
}

/** A button that sends one POST request. While it does, it keeps the focus and ignores clicks. */
export function ActionButton<Document>(action: Action<Document>) {
  const { label, requiredRole, isPrimary } = action;
  const { sendingLabels, startAction } = useContext(ActionContext);
  const [hasRole, otherOwners] = [useHasRole(requiredRole), useOtherOwners(action.rolloutId)];
  const isSending = sendingLabels.includes(label);
  return (
    <>
      <button
        class={isPrimary ? "primary" : undefined}
        disabled={!hasRole || otherOwners !== undefined}
        aria-disabled={isSending}
        onClick={() => isSending || startAction(action)}
      >
        {label}
        {isSending && "…"}
      </button>
      <RoleHint requiredRole={requiredRole} />
      {otherOwners && <span class="secondary">needs its owners: {otherOwners.join(", ")}</span>}
    </>
  );
}
