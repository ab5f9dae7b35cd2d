import { createContext } from "preact";
import { useContext } from "preact/hooks";
import type { Identity, Role } from "./api/cluster";
import { encodeUrl } from "./api/request";
import { useResource } from "./api/resource";

const ROLES_BY_RANK: Role[] = ["viewer", "proposer", "operator"];

/** The signed-in user, once loaded. It only selects the buttons to enable: the server checks every request. */
export const IdentityContext = createContext<Identity | undefined>(undefined);

/** An owner is an operator or a team's proposer. The server knows whether the team owns the service. */
export type RequiredRole = Role | "owner";

/** Reports whether the user has at least the required role. It is true until the identity has loaded. */
export function useHasRole(required: RequiredRole): boolean {
  const identity = useContext(IdentityContext);
  const leastRole = required !== "owner" ? required : identity?.teams ? "proposer" : "operator";
  return !identity || ROLES_BY_RANK.indexOf(identity.role) >= ROLES_BY_RANK.indexOf(leastRole);
}

/** Returns the teams that own a rollout if the user is a proposer of another team, and otherwise undefined. */
export function useOtherOwners(rolloutId?: string): string[] | undefined {
  const identity = useContext(IdentityContext);
  const isNeeded = rolloutId && identity?.role === "proposer" && identity.teams;
  const path = isNeeded ? encodeUrl`/v1/rollouts/${rolloutId}/ownership` : undefined;
  const { data } = useResource<{ teams: string[]; is_owner: boolean }>(path, { intervalMilliseconds: 10_000 });
  return data && !data.is_owner ? data.teams : undefined;
}
