/** The fields of the API's documents that hold a config value, or a map of them. */
const CONFIG_FIELDS = new Set(["set", "value", "old", "new", "desired", "held"]);

const { rawJSON } = JSON as { rawJSON?: (text: string) => unknown };

/** Whether this browser lets parseDocument keep the digits of numbers. */
export const KEEPS_DIGITS = rawJSON !== undefined;

/** Copies the config fields of exact, a second parse of the same text, into document. */
function copyConfigFields(document: Record<string, any>, exact: Record<string, any>): void {
  for (const [key, value] of Object.entries(document)) {
    if (CONFIG_FIELDS.has(key)) document[key] = exact[key];
    else if (value && typeof value === "object") copyConfigFields(value, exact[key]);
  }
}

/**
 * Parses a response. A config value such as the version 1.10, or a 64-bit ID, must keep its digits when it is shown or
 * submitted, so such a number becomes an object that JSON.stringify writes as it was read.
 */
export function parseDocument(text: string): any {
  const document = JSON.parse(text);
  if (rawJSON && [...CONFIG_FIELDS].some((field) => text.includes(`"${field}":`))) {
    const keepDigits = (_key: string, value: unknown, context?: { source?: string }) =>
      typeof value === "number" && context?.source ? rawJSON(context.source) : value;
    copyConfigFields(document, JSON.parse(text, keepDigits));
  }
  return document;
}
