import type { Status } from "../api/cluster";
import { Message, Notice } from "../components/feedback";
import { HostDifferenceNotices } from "../components/HostDifferenceNotices";

/** Everything in the cluster's status that needs an operator's attention. `twin status` prints the same sentences. */
export function Warnings({ status }: { status: Status }) {
  return (
    <>
      {status.error && <Notice severity="error">{status.error.message}</Notice>}
      {status.warnings?.map(({ kind, error: isError, message, detail }) => (
        <Notice severity={isError ? "error" : "warning"}>
          <b>{kind === "halted" ? <a href="#/rollouts">HALTED</a> : kind.toUpperCase()}</b>: <Message text={message} />
          {detail && `. ${detail}.`}
        </Notice>
      ))}
      <HostDifferenceNotices differences={status} />
    </>
  );
}
