version: "2"
run:
  allow-parallel-runners: true
issues:
  max-issues-per-linter: 0
  max-same-issues: 0
formatters:
  enable: [gofmt]
linters:
  default: standard
  enable: [bodyclose, copyloopvar, depguard, errorlint, funlen, misspell, nolintlint, revive, unconvert, wastedassign]
  settings:
    funlen:
      lines: 70
      statements: -1
    revive:
      rules:
        - name: exported
          arguments: [disable-stuttering-check]
        - name: package-comments
        - name: error-strings
        - name: error-naming
        - name: receiver-naming
        - name: indent-error-flow
        - name: unreachable-code
    # Import direction, as drawn in docs/internals/architecture.md. test/lint holds the determinism rules.
    depguard:
      rules:
        kernel:
          files: ["**/internal/sim/**", "!$test"]
          list-mode: lax
          allow: [github.com/kobaltline/twin/internal/sim]
          deny:
            - {pkg: github.com/kobaltline/twin, desc: the kernel knows nothing of fleets or of the cluster}
            - {pkg: net, desc: the kernel reaches the network only through its Network interface}
        controller-contract:
          files: ["**/controller/**", "!$test"]
          deny:
            - {pkg: github.com/kobaltline/twin/internal, desc: the public contract imports nothing internal}
        deterministic:
          files:
            - "**/internal/{model,model/traffic,rehearsal/verdict,rehearsal/scenario,base/fixed}/*.go"
            - "**/internal/model/controllers/{autoscaler,repair,pusher}/*.go"
            - "!$test"
          list-mode: lax
          allow: [github.com/kobaltline/twin/internal/sim/wire]
          deny:
            - {pkg: github.com/kobaltline/twin/internal/sim/, desc: the model knows nothing of engines or partitions}
            - {pkg: github.com/kobaltline/twin/internal/rehearsal$, desc: rehearsal is built on the model}
        below-the-cluster:
          files:
            - "**/internal/{fleet,model,rehearsal}/**"
            - "!$test"
          deny:
            - {pkg: github.com/kobaltline/twin/internal/rpc, desc: simulation and inputs do not depend on the cluster}
            - {pkg: github.com/kobaltline/twin/internal/cluster/worker, desc: simulation and inputs do not depend on the cluster}
            - {pkg: github.com/kobaltline/twin/internal/cluster/scheduler, desc: simulation and inputs do not depend on the cluster}
            - {pkg: github.com/kobaltline/twin/internal/store/ledger, desc: simulation and inputs do not depend on the cluster}
            - {pkg: github.com/kobaltline/twin/internal/cluster/server, desc: simulation and inputs do not depend on the cluster}
        store:
          files: ["**/internal/store/**", "!$test"]
          deny:
            - {pkg: github.com/kobaltline/twin/internal/push, desc: the ledger stores the live push's records without knowing their rules}
        below-the-server:
          files: ["**/internal/{store,rpc,push,cluster/scheduler,cluster/worker}/**", "!$test"]
          deny:
            - {pkg: github.com/kobaltline/twin/internal/cluster/server, desc: the server is built on this package}
            - {pkg: github.com/kobaltline/twin/internal/cli$, desc: the CLI is built on this package}
  exclusions:
    presets: [std-error-handling]
