// The authorization code flow of OpenID Connect. The servers talk to the provider, and this tab keeps the flow's state.
import { sendRequest, signIn } from "./request";

const STORAGE_KEY = "twin-authorization";

interface Authorization {
  url: string;
  state: string;
}

/** Leaves the console for the identity provider, which returns to the current page. */
export async function beginAuthorization(): Promise<void> {
  const authorization = await sendRequest<Authorization>("/v1/sign-in/authorizations", {
    body: { redirect_uri: `${location.origin}/` },
  });
  const hash = location.hash.startsWith("#/sign-in") ? "" : location.hash;
  sessionStorage.setItem(STORAGE_KEY, JSON.stringify({ authorization, hash }));
  location.assign(authorization.url);
}

/** Signs in if the provider has redirected to this page. */
export async function finishAuthorization(): Promise<void> {
  const [query, stored] = [new URLSearchParams(location.search), sessionStorage.getItem(STORAGE_KEY)];
  if (!query.has("state")) return;
  const { authorization, hash = "" }: { authorization?: Authorization; hash?: string } = JSON.parse(stored ?? "{}");
  sessionStorage.removeItem(STORAGE_KEY);
  history.replaceState(null, "", "/");
  location.replace(hash || "#/");
  if (authorization?.state !== query.get("state")) throw new Error("This tab did not start that sign-in. Sign in again.");
  const code = query.get("code");
  if (!code) throw new Error(`The identity provider refused: ${query.get("error_description") ?? query.get("error")}`);
  await signIn({ authorization: { ...authorization, code } });
}
