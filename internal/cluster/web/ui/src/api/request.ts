import { parseDocument } from "./json";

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

let signOutCause: ApiError | undefined;

/** Returns the server's rejection of the stored token, if that is why the user is signed out. */
export const getSignOutCause = () => signOutCause;

export function loadToken(): string | null {
  return localStorage.getItem(TOKEN_KEY);
}

/** Stores the token, or signs out if it is null. Unlike a cookie, local storage is private to the server's port. */
export function storeToken(token: string | null, cause?: ApiError): void {
  signOutCause = cause;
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
  /** Requests with the same ID act once. */
  requestId?: string;
  signal?: AbortSignal;
  token?: string | null;
}

/** Sends one API request. Every failure is an ApiError. If the server rejects the stored token, the user is signed out. */
export async function sendRequest<Document>(
  path: string,
  { body, requestId, signal, token = loadToken() }: RequestOptions = {},
): Promise<Document> {
  let response, document;
  try {
    const headers = {
      "Content-Type": "application/json",
      ...(token && { Authorization: `Bearer ${token}` }),
      ...(requestId && { "Idempotency-Key": requestId }),
    };
    response = await fetch(path, { method: body ? "POST" : "GET", headers, body: JSON.stringify(body), signal });
    document = parseDocument(await response.text());
  } catch {
    throw new ApiError("unavailable", `server ${location.host} does not answer`);
  }
  if (response.ok) return document;
  const error = new ApiError(document.error?.code ?? "unavailable", document.error?.message ?? `HTTP status ${response.status}`);
  if (response.status === 401 && token !== null && token === loadToken()) storeToken(null, error);
  throw error;
}
