import { parseDocument } from "./json";

const STORAGE_KEY = "twin-cookie-key";
const SIGN_OUT_RETRY_MILLISECONDS = 2000;

// Release 0.4.0 kept the token itself here.
localStorage.removeItem("twin-token");

/** The name of the window event that follows a sign-in or a sign-out in this tab. */
export const SIGN_IN_EVENT = "twin-sign-in";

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

/** Returns the key of the cookie that holds the token, or null while signed out. Neither works without the other. */
export const loadCookieKey = () => localStorage.getItem(STORAGE_KEY);

function storeCookieKey(key: string | null, cause?: ApiError): void {
  signOutCause = cause;
  if (key === null) localStorage.removeItem(STORAGE_KEY);
  else localStorage.setItem(STORAGE_KEY, key);
  dispatchEvent(new Event(SIGN_IN_EVENT));
}

/** Repeats the request until a server has revoked the sign-in, or the tab is closed. */
function revokeSignIn(cookieKey: string): void {
  sendRequest("/v1/sign-out", { body: {}, cookieKey }).catch((error: ApiError) => {
    if (error.isRetryable) setTimeout(revokeSignIn, SIGN_OUT_RETRY_MILLISECONDS, cookieKey);
  });
}

/** Signs out at once, also if no server answers. */
export function signOut(cause?: ApiError): void {
  const cookieKey = loadCookieKey();
  if (cookieKey) revokeSignIn(cookieKey);
  storeCookieKey(null, cause);
}

/** Exchanges the body of POST /v1/sign-in for a cookie. */
export async function signIn(body: object): Promise<void> {
  const cookieKey = crypto.randomUUID();
  await sendRequest("/v1/sign-in", { body, cookieKey });
  signOut();
  storeCookieKey(cookieKey);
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
  cookieKey?: string | null;
}

/** Sends one API request. Every failure is an ApiError. If the server rejects the stored token, the user is signed out. */
export async function sendRequest<Document>(
  path: string,
  { body, requestId, signal, cookieKey = loadCookieKey() }: RequestOptions = {},
): Promise<Document> {
  let response, document;
  try {
    const headers = {
      "Content-Type": "application/json",
      ...(cookieKey && { "Twin-Cookie-Key": cookieKey }),
      ...(requestId && { "Idempotency-Key": requestId }),
    };
    response = await fetch(path, { method: body ? "POST" : "GET", headers, body: JSON.stringify(body), signal });
    document = parseDocument(await response.text());
  } catch {
    throw new ApiError("unavailable", `server ${location.host} does not answer`);
  }
  if (response.ok) return document;
  const error = new ApiError(document.error?.code ?? "unavailable", document.error?.message ?? `HTTP status ${response.status}`);
  if (response.status === 401 && cookieKey !== null && cookieKey === loadCookieKey()) signOut(error);
  throw error;
}
