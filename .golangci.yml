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
    # Boundaries that the layers do not imply. test/lint checks the layers and the determinism rules.
    depguard:
      rules:
        kernel:
          files: ["**/internal/sim/**", "!$test"]
          list-mode: lax
          allow: [github.com/kobaltline/twin/internal/sim]
          deny:
            - {pkg: github.com/kobaltline/twin, desc: the kernel knows nothing of fleets or of the cluster}
            - {pkg: net, desc: the kernel reaches the network only through its Network interface}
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
            - {pkg: github.com/kobaltline/twin/internal/store/ledger, desc: simulation and inputs do not depend on the cluster}
  exclusions:
    presets: [std-error-handling]
