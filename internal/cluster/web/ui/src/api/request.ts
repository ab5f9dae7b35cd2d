const TOKEN_KEY = "twin-token";

/** The name of the window event that follows a change of the stored token in this tab. */
export const TOKEN_EVENT = "twin-token-change";

/** An error with one of the HTTP API's codes. */
export class ApiError extends Error {
  constructor(
    readonly code: string,
    message: string,
  ) {
    super(message);
  }

  get isRetryable(): boolean {
    return this.code === "unavailable" || this.code === "overloaded";
  }
}

export function loadToken(): string | null {
  return localStorage.getItem(TOKEN_KEY);
}

/** Stores the token, or signs out if it is null. Unlike a cookie, local storage is private to the server's port. */
export function storeToken(token: string | null): void {
  if (token === null) localStorage.removeItem(TOKEN_KEY);
  else localStorage.setItem(TOKEN_KEY, token);
  dispatchEvent(new Event(TOKEN_EVENT));
}

/** A template tag that percent-encodes the substitutions of a URL. */
export function encodeUrl(parts: TemplateStringsArray, ...values: (string | number)[]): string {
  return String.raw(parts, ...values.map(encodeURIComponent));
}

interface RequestOptions {
  /** A body makes the request a POST. */
  body?: object;
  signal?: AbortSignal;
  token?: string | null;
}

/** Sends one API request. Every failure is an ApiError. If the server rejects the stored token, the user is signed out. */
export async function sendRequest<Document>(
  path: string,
  { body, signal, token = loadToken() }: RequestOptions = {},
): Promise<Document> {
  let response, document;
  try {
    const headers = { "Content-Type": "application/json", ...(token && { Authorization: `Bearer ${token}` }) };
    response = await fetch(path, { method: body ? "POST" : "GET", headers, body: JSON.stringify(body), signal });
    document = await response.json();
  } catch {
    throw new ApiError("unavailable", `server ${location.host} does not answer`);
  }
  if (response.ok) return document;
  if (response.status === 401 && token !== null && token === loadToken()) storeToken(null);
  throw new ApiError(document.error?.code ?? "unavailable", document.error?.message ?? `HTTP status ${response.status}`);
}
