import type { Change } from "../api/rehearsal";
import { encodeUrl } from "../api/request";
import { useResource } from "../api/resource";
import type { Suggestions } from "../api/search";
import { ActionButton } from "../components/ActionButton";
import { Loaded } from "../components/feedback";
import { Lines } from "../components/layout";
import { ProposedChange } from "../components/ProposedChange";
import { formatCount, formatViolation } from "../format";

/** Part of the description of an alternative from which the server has removed secret keys. */
const SECRET_KEYS_NOTICE = "add the secret keys again";

const MAX_NAME_PREFIX_LENGTH = 40;

function describeSearch({ status, suggestions, rehearsed_count: rehearsedCount, error }: Suggestions): string {
  const rehearsed = formatCount(rehearsedCount, "rehearsed alternative");
  if (status === "running") return `Searching: ${rehearsed} so far…`;
  const result = `Of ${rehearsed}, ${suggestions.length > 0 ? "these pass every scenario" : "none passes"}.`;
  return error ? `${result} There may be others: ${error.message}.` : result;
}

/** The lists of rehearsals and rollouts must distinguish an alternative from the failed change. */
function renameAlternative(change: Change, index: number): Change {
  return change.name
    ? { ...change, name: `${[...change.name].slice(0, MAX_NAME_PREFIX_LENGTH).join("")}-alternative-${index + 1}` }
    : change;
}

/** The passing alternatives to a failed change. The search uses workers, so only a button starts it. */
export function SuggestionList({ rehearsalId }: { rehearsalId: string }) {
  const path = encodeUrl`/v1/rehearsals/${rehearsalId}/suggestions`;
  const resource = useResource<Suggestions>(path, {
    intervalMilliseconds: 1500,
    isSettled: ({ status }) => status === "complete",
  });
  const searchButton = (
    <div class="toolbar">
      <ActionButton label="Find alternatives" requiredRole="proposer" isPrimary path={path} />
    </div>
  );
  if (resource.error?.code === "not_found") {
    return (
      <>
        <p>This change cannot be pushed. twin can search for values, further settings or stages with which it passes.</p>
        {searchButton}
      </>
    );
  }
  return (
    <Loaded resource={resource}>
      {(search) => (
        <>
          <p role="status">{describeSearch(search)}</p>
          {search.suggestions.map(({ description, change, evidence, omitted }, index) => (
            <div class="stack suggestion" key={description}>
              <h3>{description}</h3>
              {evidence === "unverified" && <p class="secondary">It is unverified, so it needs an approval.</p>}
              {omitted && (
                <details>
                  <summary>Why it omits {formatCount(omitted.length, "service")}</summary>
                  <Lines lines={omitted.map((row) => `${row.service}, in ${row.scenario}: ${formatViolation(row.violation)}`)} />
                </details>
              )}
              <ProposedChange change={renameAlternative(change, index)} lacksSecrets={description.includes(SECRET_KEYS_NOTICE)} />
            </div>
          ))}
          {search.status === "complete" && search.suggestions.length === 0 && (
            <p>
              Open a failed scenario: its sequence of events and its ablation show which controller turns the change into harm.
              Then change that controller's settings together with it, or split the change and rehearse each part. Deliberate harm
              goes under <code>accept</code>, and needs an approval.
            </p>
          )}
          {search.status === "incomplete" && searchButton}
        </>
      )}
    </Loaded>
  );
}
