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
    # Import direction, as drawn in docs/architecture.md. internal/lint holds the determinism rules.
    depguard:
      rules:
        kernel:
          files: ["**/internal/sim/**", "!$test"]
          list-mode: lax
          allow: [github.com/kobaltline/twin/internal/sim, github.com/kobaltline/twin/internal/prefetch, github.com/kobaltline/twin/internal/wakeup]
          deny:
            - {pkg: github.com/kobaltline/twin, desc: the kernel knows nothing of fleets or of the cluster}
            - {pkg: net, desc: the kernel reaches the network only through its Link interface}
        controller-contract:
          files: ["**/controller/**", "!$test"]
          deny:
            - {pkg: github.com/kobaltline/twin/internal, desc: the public contract imports nothing internal}
        deterministic:
          files:
            - "**/internal/{model,verdict,scenario,fixed}/*.go"
            - "**/internal/controllers/{autoscaler,repair,pusher}/*.go"
            - "!$test"
          deny:
            - {pkg: github.com/kobaltline/twin/internal/sim/, desc: the model knows nothing of engines or partitions}
            - {pkg: github.com/kobaltline/twin/internal/rehearsal, desc: rehearsal is built on the model}
        below-the-cluster:
          files:
            - "**/internal/{spec,telemetry,snapshot,generator,model,controllers,scenario,verdict,rehearsal,explain}/**"
            - "!$test"
          deny:
            - {pkg: github.com/kobaltline/twin/internal/transport, desc: simulation and inputs do not depend on the cluster}
            - {pkg: github.com/kobaltline/twin/internal/worker, desc: simulation and inputs do not depend on the cluster}
            - {pkg: github.com/kobaltline/twin/internal/scheduler, desc: simulation and inputs do not depend on the cluster}
            - {pkg: github.com/kobaltline/twin/internal/ledger, desc: simulation and inputs do not depend on the cluster}
            - {pkg: github.com/kobaltline/twin/internal/server, desc: simulation and inputs do not depend on the cluster}
        below-the-server:
          files: ["**/internal/{ledger,blobstore,scheduler,transport,worker,rollout,relay,agent}/**", "!$test"]
          deny:
            - {pkg: github.com/kobaltline/twin/internal/server, desc: the server is built on this package}
            - {pkg: github.com/kobaltline/twin/internal/cli$, desc: the CLI is built on this package}
  exclusions:
    presets: [std-error-handling]
