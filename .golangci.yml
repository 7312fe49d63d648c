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
    - exhaustive
    - gochecksumtype
    - misspell
    - nilerr
    - nolintlint
    - unconvert
    - wastedassign
  settings:
    exhaustive:
      # Most switches on a constant pick out a few values. Those that must know them all say so.
      explicit-exhaustive: true
    gochecksumtype:
      default-signifies-exhaustive: false
    depguard:
      rules:
        node:
          files: ["!$test", "!**/internal/lab/**", "!**/cmd/splicelab/**", "!**/internal/app/cli/clitest/**"]
          deny:
            - pkg: harborlane.example/spliced/internal/lab
              desc: the node never imports the lab
        channel:
          files: ["**/internal/channel/*.go", "**/internal/channel/**/*.go"]
          deny:
            - pkg: harborlane.example/spliced/internal/htlcswitch
              desc: a channel raises events, and shares types through htlc, letters and splice
            - pkg: harborlane.example/spliced/internal/settlement
              desc: a channel raises events, and shares types through htlc, letters and splice
            - pkg: harborlane.example/spliced/internal/groups/mail
              desc: a channel raises events, and shares types through htlc, letters and splice
        channel-parts:
          files: ["!$test", "**/internal/channel/*/*.go"]
          deny:
            - pkg: harborlane.example/spliced/internal/channel$
              desc: a part names what it needs of the channel in its Host interface
            - pkg: harborlane.example/spliced/internal/channel/splicing
              desc: only the channel joins splicing to its other parts
            - pkg: harborlane.example/spliced/internal/channel/closing
              desc: only the channel joins closing to its other parts
        recovery:
          files: ["**/internal/recovery/*.go"]
          deny:
            - pkg: harborlane.example/spliced/internal/channel
              desc: it takes values, and returns decisions
        shard:
          files: ["**/internal/groups/shard/*.go", "**/internal/groups/shard/**/*.go"]
          deny:
            - pkg: harborlane.example/spliced/internal/groups/control
              desc: groups know each other only by their letters
            - pkg: harborlane.example/spliced/internal/settlement
              desc: groups know each other only by their letters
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
