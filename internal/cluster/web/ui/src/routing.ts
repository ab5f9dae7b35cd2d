import { useLayoutEffect, useState } from "preact/hooks";
import { encodeUrl } from "./api/request";

/** The name of the window event that follows a change of a URL parameter by this page. */
const PARAMETER_EVENT = "twin-parameter-change";

export const getRehearsalUrl = (id: string) => encodeUrl`#/rehearsals/${id}`;
export const getRolloutUrl = (id: string) => encodeUrl`#/rollouts/${id}`;
export const getServiceUrl = (name: string) => encodeUrl`#/services/${name}`;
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

/** Splits the URL's fragment into its path and its query. A query that is not empty starts with "?". */
export function splitFragment(): { path: string; query: string } {
  const path = location.hash.split("?")[0]!;
  return { path: path || "#/", query: location.hash.slice(path.length) };
}

/** Returns the decoded segments of the path in the URL's fragment. */
export function useRoute(): string[] {
  const segments = useWindowValue(() => splitFragment().path, "hashchange")
    .split("/")
    .slice(1);
  try {
    return segments.map(decodeURIComponent);
  } catch {
    return segments;
  }
}

/** State that lives in the query of the URL's fragment, so that links and the back button restore it. */
export function useUrlParameter(name: string): [string, (value: string) => void] {
  const query = useWindowValue(() => splitFragment().query, "hashchange", PARAMETER_EVENT);
  const setValue = (value: string) => {
    const parameters = new URLSearchParams(splitFragment().query);
    if (value === (parameters.get(name) ?? "")) return;
    if (value) parameters.set(name, value);
    else parameters.delete(name);
    history.replaceState(null, "", splitFragment().path + (parameters.size > 0 ? `?${parameters}` : ""));
    dispatchEvent(new Event(PARAMETER_EVENT));
  };
  return [new URLSearchParams(query).get(name) ?? "", setValue];
}

/** A URL parameter that selects rows. A new value returns every table to its first page. */
export function useFilterParameter(name: string): [string, (value: string) => void] {
  const [value, setValue] = useUrlParameter(name);
  const setFilter = (next: string) => {
    const { path, query } = splitFragment();
    const kept = [...new URLSearchParams(query)].filter(([key]) => !key.endsWith("page") && key !== "before");
    history.replaceState(null, "", `${path}?${new URLSearchParams(kept)}`);
    setValue(next);
  };
  return [value, setFilter];
}
