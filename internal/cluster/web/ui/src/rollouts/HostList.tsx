import { formatNumber } from "../format";

export const LISTED_HOST_COUNT = 500;

export function HostList({ title, hosts = [], totalCount }: { title: string; hosts?: string[]; totalCount: number }) {
  return (
    <div>
      <h3>
        {title} ({formatNumber(totalCount)})
      </h3>
      <ul class="hosts" aria-label={title} tabIndex={0}>
        {hosts.map((host) => (
          <li>
            <code>{host}</code>
          </li>
        ))}
        {totalCount > hosts.length && <li>and {formatNumber(totalCount - hosts.length)} more</li>}
      </ul>
    </div>
  );
}
