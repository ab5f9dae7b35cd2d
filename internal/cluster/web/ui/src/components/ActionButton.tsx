import type { ComponentChildren } from "preact";
import { useEffect, useLayoutEffect, useRef, useState } from "preact/hooks";
import type { Role } from "../api/cluster";
import { type ApiError, sendRequest } from "../api/request";
import { refreshResources } from "../api/resource";
import { useHasRole } from "../identity";
import { Message, Notice } from "./feedback";

interface ActionButtonProps<Document> {
  label: string;
  requiredRole: Role;
  path: string;
  body?: object;
  isPrimary?: boolean;
  /** Returns the page to open after a success. */
  getNextUrl?: (document: Document) => string;
  /** The content of a confirmation dialog. Its named inputs are added to body. */
  children?: ComponentChildren;
}

interface ConfirmationProps {
  label: string;
  onConfirm: (fields: object) => void;
  onClose: () => void;
  children: ComponentChildren;
}

function ConfirmationDialog({ label, onConfirm, onClose, children }: ConfirmationProps) {
  const dialog = useRef<HTMLDialogElement>(null);
  useLayoutEffect(() => dialog.current!.showModal(), []);
  const submitForm = (event: SubmitEvent) => {
    event.preventDefault();
    onConfirm(Object.fromEntries(new FormData(event.target as HTMLFormElement)));
    dialog.current!.close();
  };
  return (
    <dialog ref={dialog} aria-label={label} onClose={onClose}>
      <form class="panel" onSubmit={submitForm}>
        <h2>{label}?</h2>
        {children}
        <div class="toolbar">
          <button type="button" onClick={() => dialog.current!.close()}>
            Go back
          </button>
          <button class="primary">Confirm</button>
        </div>
      </form>
    </dialog>
  );
}

/** A button that sends one POST request, and shows its error. */
export function ActionButton<Document>(props: ActionButtonProps<Document>) {
  const { label, requiredRole, path, body = {}, isPrimary, getNextUrl, children } = props;
  const hasRole = useHasRole(requiredRole);
  // The body and the text are fixed when the dialog opens, so that a confirmation covers only what the user saw.
  const [unconfirmed, setUnconfirmed] = useState<ActionButtonProps<Document>>();
  const [isSending, setIsSending] = useState(false);
  const [error, setError] = useState<ApiError>();
  const requestId = useRef(crypto.randomUUID());
  const isMounted = useRef(true);
  useEffect(() => () => void (isMounted.current = false), []);
  const sendAction = async (requestBody: object) => {
    setIsSending(true);
    setError(undefined);
    let failure: ApiError | undefined;
    try {
      const document = await sendRequest<Document>(path, { body: requestBody, requestId: requestId.current });
      if (getNextUrl && isMounted.current) location.assign(getNextUrl(document));
    } catch (cause) {
      failure = cause as ApiError;
    }
    // A request without an answer may have taken effect, so the next attempt repeats its ID.
    if (!failure?.isRetryable) requestId.current = crypto.randomUUID();
    setError(failure);
    setIsSending(false);
    refreshResources();
  };
  return (
    <>
      <button
        class={isPrimary ? "primary" : undefined}
        disabled={!hasRole || isSending}
        title={hasRole ? undefined : `This needs the ${requiredRole} role`}
        onClick={() => (children ? setUnconfirmed(props) : sendAction(body))}
      >
        {label}
        {isSending && "…"}
      </button>
      {error && (
        <Notice severity="error">
          <Message text={error.message} />
          {error.code === "unavailable" && ". The request may have taken effect; it is safe to repeat."}
        </Notice>
      )}
      {unconfirmed && (
        <ConfirmationDialog
          label={label}
          onConfirm={(fields) => sendAction({ ...unconfirmed.body, ...fields })}
          onClose={() => setUnconfirmed(undefined)}
        >
          {unconfirmed.children}
        </ConfirmationDialog>
      )}
    </>
  );
}
