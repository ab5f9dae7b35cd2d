import { encodeUrl } from "../api/request";
import { useResource } from "../api/resource";
import type { Suggestions } from "../api/search";
import { ActionButton } from "../components/ActionButton";
import { Loaded } from "../components/feedback";
import { ProposedChange } from "../components/ProposedChange";
import { formatCount } from "../format";

/** Part of the description of an alternative from which the server has removed secret keys. */
const SECRET_KEYS_NOTICE = "add the secret keys again";

function describeSearch({ status, suggestions, rehearsed_count: rehearsedCount, error }: Suggestions): string {
  const rehearsed = formatCount(rehearsedCount, "rehearsed alternative");
  if (status === "running") return `Searching: ${rehearsed} so far…`;
  const result = `Of ${rehearsed}, ${suggestions.length > 0 ? "these pass every scenario" : "none passes"}.`;
  return error ? `${result} There may be others: ${error.message}.` : result;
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
          {search.suggestions.map(({ description, change, evidence }) => (
            <div class="stack suggestion" key={description}>
              <h3>{description}</h3>
              {evidence === "unverified" && <p class="secondary">It is unverified, so it needs an approval.</p>}
              <ProposedChange change={change} lacksSecrets={description.includes(SECRET_KEYS_NOTICE)} />
            </div>
          ))}
          {search.status === "incomplete" && searchButton}
        </>
      )}
    </Loaded>
  );
}
