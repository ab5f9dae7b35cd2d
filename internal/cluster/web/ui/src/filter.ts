/** Reports whether each word of filter occurs in one of fields, in any letter case. */
export function matchesFilter(filter: string, ...fields: string[]): boolean {
  const text = fields.join(" ").toLowerCase();
  return filter
    .toLowerCase()
    .split(/\s+/)
    .every((word) => text.includes(word));
}
