# The styles of values

A value is JSON text. So the plain `no` of a YAML file, `!ENV X` and an unquoted `${VARIABLE}` equalled their strings, and three bugs gave hosts another type:
[an adoption](bugs/adopted-yaml-boolean-becomes-string.md), [a push](bugs/pushed-string-stays-unquoted.md) and [a join](bugs/catch-up-removes-quotes-of-placeholder.md).

| Option | Result |
|---|---|
| Report `no` as false | Wrong for readers of YAML 1.2, and no help for tags or dates. On paper only. |
| A reserved prefix in the value | Every comparison would be right. But each upgraded agent would show drift, an agent of 0.5.0 would write the prefix, and it would reach exports and rehearsals. On paper only. |
| The YAML text beside the value | It doubles large lists, and is a second copy of secrets. On paper only. |
| `revision.Styles` beside the value (chosen) | It names nodes by index, and is empty for nearly all values. Earlier releases ignore it. |

No comparison of values reads a style, so an upgrade changes no host, and an edit of only quotes is still no drift. `plan/styles.go` has the rules:

1. A start and a completion store the style that most hosts with the value from the same rollout have. A permit of a running rollout carries that; any other has
   the style of a sample of 64 hosts' current reports, because [the stored one gets stale](bugs/new-host-gets-corrected-plain-value.md).
   A count over all hosts would cost each join time in the size of its service (on paper only).
2. A start refuses a value that a host has with another type. A write would be invisible in its reports, and so would the revert.
3. A pushed value that a new file has in another style counts as missing until the agent has written it. [Sources](value-sources.md) extend this to hosts that were away.
