import { useLayoutEffect, useState } from "preact/hooks";
import { beginAuthorization, finishAuthorization } from "./api/authorization";
import { getSignOutCause, signIn } from "./api/request";
import { useResource } from "./api/resource";
import { Message, Notice } from "./components/feedback";

/** Signs in through the identity provider, with the code of a link from `twin console`, or with a token that the user enters. */
export function SignInPage({ code }: { code?: string }) {
  const [enteredToken, setEnteredToken] = useState("");
  const [error, setError] = useState<Error | undefined>(getSignOutCause);
  const issuer = useResource<{ issuer?: string }>("/v1/sign-in").data?.issuer;
  const submitCredential = (body: object) => signIn(body).then(() => code !== undefined && location.replace("#/"), setError);
  useLayoutEffect(() => {
    document.title = "Sign in · twin";
    if (code) void submitCredential({ code });
    else finishAuthorization().catch(setError);
  }, [code]);
  const submitToken = (event: Event) => {
    event.preventDefault();
    const token = enteredToken.trim();
    const [invalidCharacter] = token.match(/[^\w-]/u) ?? [];
    if (invalidCharacter) setError(new Error(`A token cannot contain the character "${invalidCharacter}". Copy only the token.`));
    else void submitCredential({ token });
  };
  return (
    <form class="sign-in panel" onSubmit={submitToken}>
      <h1 class="brand">
        <img src="/assets/icon.svg" alt="" />
        Sign in to twin
      </h1>
      {issuer && (
        <button type="button" class="primary" onClick={() => beginAuthorization().catch(setError)}>
          Sign in with {new URL(issuer).host}
        </button>
      )}
      <p>
        Run <code>twin console</code> and open the link that it prints, or enter a token.
      </p>
      <input
        type="password"
        aria-label="Token"
        placeholder="twin_…"
        required
        autofocus
        value={enteredToken}
        onInput={(event) => setEnteredToken(event.currentTarget.value)}
      />
      <button class={issuer ? undefined : "primary"}>Sign in</button>
      {error && (
        <Notice severity="error">
          <Message text={error.message} />
        </Notice>
      )}
    </form>
  );
}
