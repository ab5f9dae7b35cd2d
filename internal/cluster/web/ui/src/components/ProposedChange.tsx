import { KEEPS_DIGITS } from "../api/json";
import type { Change, Rehearsal } from "../api/rehearsal";
import { getRehearsalUrl } from "../routing";
import { ActionButton } from "./ActionButton";

/** A change that twin has found, with a button that submits it unless it lacks secret keys. */
export function ProposedChange({ change, lacksSecrets }: { change: Change; lacksSecrets?: boolean }) {
  if (!KEEPS_DIGITS) return <p class="secondary">This browser would round numbers in the change file. Get it from the CLI.</p>;
  const text = JSON.stringify(change, null, 2);
  return (
    <>
      <details>
        <summary>Change file</summary>
        <pre tabIndex={0}>{text}</pre>
      </details>
      {lacksSecrets ? (
        <p class="secondary">Put the secret values back into this file, then rehearse it.</p>
      ) : (
        <div class="toolbar">
          <ActionButton<Rehearsal>
            label="Rehearse this change"
            requiredRole="proposer"
            path="/v1/rehearsals"
            body={{ change }}
            getNextUrl={({ id }) => getRehearsalUrl(id)}
          />
        </div>
      )}
    </>
  );
}
