version: "2"
run:
  tests: true
linters:
  default: standard
  enable:
    - bodyclose
    - copyloopvar
    - depguard
    - durationcheck
    - errorlint
    - misspell
    - nilerr
    - nolintlint
    - unconvert
    - wastedassign
  settings:
    depguard:
      rules:
        node:
          files: ["!$test", "!**/internal/lab/**", "!**/cmd/splicelab/**", "!**/internal/cli/clitest/**"]
          deny:
            - pkg: harborlane.example/spliced/internal/lab
              desc: the node never imports the lab
        check:
          files: ["**/check/*.go", "**/check/*/*.go"]
          deny:
            - pkg: harborlane.example/spliced/internal
              desc: the outside check shares no code with the node or the lab
            - pkg: harborlane.example/spliced/phone
              desc: the outside check shares no code with the node or the lab
        checked:
          files: ["**/internal/**", "**/cmd/**", "**/phone/**"]
          deny:
            - pkg: harborlane.example/spliced/check
              desc: the outside check shares no code with the node or the lab
  exclusions:
    generated: strict
    presets:
      - std-error-handling
formatters:
  enable:
    - gofmt
