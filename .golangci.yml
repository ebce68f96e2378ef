version: "2"

linters:
  default: standard
  enable:
    - bodyclose
    - copyloopvar
    - depguard
    - durationcheck
    - errorlint
    - gocritic
    - intrange
    - misspell
    - nilerr
    - nolintlint
    - revive
    - unconvert
    - unparam
    - usestdlibvars
    - wastedassign
  settings:
    depguard:
      rules:
        # The two servers meet only in api/.
        ledger:
          list-mode: lax
          files: ["${config-path}/internal/ledger/**", "!$test"]
          deny:
            - pkg: github.com/vuong-health-commons/fedfence/internal/aggregation
        aggregation:
          list-mode: lax
          files: ["${config-path}/internal/aggregation/**", "!$test"]
          deny:
            - pkg: github.com/vuong-health-commons/fedfence/internal/ledger
        # A read or an archiver can neither apply a command nor stop the store.
        readers:
          list-mode: lax
          files: ["${config-path}/internal/ledger/{reader,archive,schema}/**", "!$test"]
          deny:
            - pkg: github.com/vuong-health-commons/fedfence/internal/ledger/statemachine
            - pkg: github.com/vuong-health-commons/fedfence/internal/ledger/replica
            - pkg: github.com/vuong-health-commons/fedfence/internal/ledger/server
        # No server, and nothing that servers share, depends on a tool.
        servers:
          list-mode: lax
          files: ["${config-path}/internal/{ledger,aggregation,witness,audit,node}/**", "!$test"]
          deny:
            - pkg: github.com/vuong-health-commons/fedfence/internal/cli
            - pkg: github.com/vuong-health-commons/fedfence/internal/harness
            - pkg: github.com/vuong-health-commons/fedfence/internal/localcluster
            - pkg: github.com/vuong-health-commons/fedfence/internal/training
            - pkg: github.com/vuong-health-commons/fedfence/internal/web
            - pkg: github.com/vuong-health-commons/fedfence/test
        # A checker must not inherit a fault from the code that it checks.
        checkers:
          list-mode: lax
          files: ["${config-path}/internal/harness/checker/**", "${config-path}/test/promisecheck/{rules,trace,workload}/**", "!$test"]
          allow:
            - github.com/vuong-health-commons/fedfence/internal/consent/privacy
            - github.com/vuong-health-commons/fedfence/internal/harness/history
          deny:
            - pkg: github.com/vuong-health-commons/fedfence/internal
            - pkg: github.com/vuong-health-commons/fedfence/model
        # A device links no server code.
        public:
          list-mode: lax
          files: ["${config-path}/{api,protocol,client,model,internal/consent}/**", "!$test"]
          allow:
            - github.com/vuong-health-commons/fedfence/internal/base
            - github.com/vuong-health-commons/fedfence/internal/consent
          deny:
            - pkg: github.com/vuong-health-commons/fedfence/internal
        # The phone library adds only the built-in models.
        mobile:
          list-mode: lax
          files: ["${config-path}/mobile/**", "!$test"]
          allow:
            - github.com/vuong-health-commons/fedfence/internal/base
            - github.com/vuong-health-commons/fedfence/internal/training
          deny:
            - pkg: github.com/vuong-health-commons/fedfence/internal
        # An example compiles outside this module.
        examples:
          list-mode: lax
          files: ["${config-path}/examples/**", "!$test"]
          deny:
            - pkg: github.com/vuong-health-commons/fedfence/internal
        # base knows nothing of fedfence.
        base:
          list-mode: lax
          files: ["${config-path}/internal/base/**", "!$test"]
          allow:
            - github.com/vuong-health-commons/fedfence/internal/base
          deny:
            - pkg: github.com/vuong-health-commons/fedfence/
    revive:
      rules:
        - name: blank-imports
        - name: context-as-argument
          arguments:
            - allowTypesBefore: "*testing.T,*testing.B,testing.TB"
        - name: context-keys-type
        - name: dot-imports
        - name: error-naming
        - name: error-return
        - name: error-strings
        - name: errorf
        - name: increment-decrement
        - name: indent-error-flow
        - name: package-comments
        - name: range
        - name: receiver-naming
        - name: redefines-builtin-id
        - name: time-naming
        - name: unreachable-code
        - name: unused-parameter
        - name: var-declaration
  exclusions:
    presets:
      - std-error-handling

formatters:
  enable:
    - gofmt
    - goimports

issues:
  max-issues-per-linter: 0
  max-same-issues: 0
