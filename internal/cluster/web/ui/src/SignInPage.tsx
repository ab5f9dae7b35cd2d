import { useLayoutEffect, useState } from "preact/hooks";
import { getSignOutCause, sendRequest, storeToken } from "./api/request";
import { Message, Notice } from "./components/feedback";

/** Signs in with the code of a link from `twin console`, or with a token that the user enters. */
export function SignInPage({ code }: { code?: string }) {
  const [enteredToken, setEnteredToken] = useState("");
  const [error, setError] = useState<Error | undefined>(getSignOutCause);
  const completeSignIn = (token: string) => {
    storeToken(token);
    if (code !== undefined) location.replace("#/");
  };
  useLayoutEffect(() => {
    document.title = "Sign in · twin";
    if (code)
      sendRequest<{ token: string }>("/v1/sign-in", { body: { code }, token: null }).then(
        ({ token }) => completeSignIn(token),
        setError,
      );
  }, [code]);
  const submitToken = (event: Event) => {
    event.preventDefault();
    const token = enteredToken.trim();
    // A browser refuses to send a header with a curly quote, which would look like a network failure.
    const [invalidCharacter] = token.match(/[^\w-]/u) ?? [];
    if (invalidCharacter) setError(new Error(`A token cannot contain the character "${invalidCharacter}". Copy only the token.`));
    else sendRequest("/v1/identity", { token }).then(() => completeSignIn(token), setError);
  };
  return (
    <form class="sign-in panel" onSubmit={submitToken}>
      <h1 class="brand">
        <img src="/assets/icon.svg" alt="" />
        Sign in to twin
      </h1>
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
      <button class="primary">Sign in</button>
      {error && (
        <Notice severity="error">
          <Message text={error.message} />
        </Notice>
      )}
    </form>
  );
}
