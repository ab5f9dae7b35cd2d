import { hasEnded, type Rehearsal, type RehearsalInput } from "../api/rehearsal";
import { encodeUrl } from "../api/request";
import { type Resource, useResource } from "../api/resource";

export interface RehearsalDocuments {
  rehearsal: Rehearsal;
  input: RehearsalInput;
}

/** Loads a rehearsal's input, and polls its result, which a new policy or another rehearsal can change after its end. */
export function useRehearsal(id: string): Resource<RehearsalDocuments> {
  const result = useResource<Rehearsal>(encodeUrl`/v1/rehearsals/${id}`, { intervalMilliseconds: 500, isSettled: hasEnded });
  const input = useResource<RehearsalInput>(encodeUrl`/v1/rehearsals/${id}/input`);
  return { data: result.data && input.data && { rehearsal: result.data, input: input.data }, error: result.error ?? input.error };
}
