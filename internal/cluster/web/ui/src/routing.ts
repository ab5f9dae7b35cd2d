import { useLayoutEffect, useState } from "preact/hooks";
import { encodeUrl } from "./api/request";

export const getRehearsalUrl = (id: string) => encodeUrl`#/rehearsals/${id}`;
export const getRolloutUrl = (id: string) => encodeUrl`#/rollouts/${id}`;
export const getScenarioUrl = (id: string, scenario: string, service = "") =>
  encodeUrl`#/rehearsals/${id}/${scenario}/${service}`;

/** Returns the result of readValue, and renders again when one of the window events changes it. */
export function useWindowValue<Value>(readValue: () => Value, ...eventNames: string[]): Value {
  const [value, setValue] = useState(readValue);
  useLayoutEffect(() => {
    const updateValue = () => setValue(readValue());
    eventNames.forEach((name) => addEventListener(name, updateValue));
    return () => eventNames.forEach((name) => removeEventListener(name, updateValue));
  }, []);
  return value;
}

/** Returns the decoded segments of the path in the URL's fragment. */
export function useRoute(): string[] {
  const segments = useWindowValue(() => location.hash, "hashchange")
    .split("/")
    .slice(1);
  try {
    return segments.map(decodeURIComponent);
  } catch {
    return segments;
  }
}
