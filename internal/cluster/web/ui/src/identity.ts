import { createContext } from "preact";
import { useContext } from "preact/hooks";
import type { Identity, Role } from "./api/cluster";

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
