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
        # A layer imports only those after it. docs/internals/architecture.md says what each is for.
        below-lab:
          files: ["!$test", "!**/internal/lab/**", "!**/cmd/splicelab/**", "!**/clitest/**", "!**/keepertest/**", "!**/postgrestest/**"]
          deny: [{pkg: harborlane.example/spliced/internal/lab/, desc: a layer imports only those below it}]
        below-app:
          files: ["!$test", "!**/keepertest/**", "**/internal/{groups,protocol,keeper,groupkit,cluster,network,money,contract,bolt,chain,base,crypto,sys}/**"]
          deny: [{pkg: harborlane.example/spliced/internal/app/, desc: a layer imports only those below it}]
        below-groups:
          files: ["!$test", "**/internal/{protocol,keeper,groupkit,cluster,network,money,contract,bolt,chain,base,crypto,sys}/**"]
          deny: [{pkg: harborlane.example/spliced/internal/groups/, desc: a layer imports only those below it}]
        below-protocol:
          files: ["!$test", "**/internal/{keeper,groupkit,cluster,network,money,contract,bolt,chain,base,crypto,sys}/**"]
          deny: [{pkg: harborlane.example/spliced/internal/protocol/, desc: a layer imports only those below it}]
        below-keeper:
          files: ["!$test", "**/internal/{groupkit,cluster,network,money,contract,bolt,chain,base,crypto,sys}/**"]
          deny: [{pkg: harborlane.example/spliced/internal/keeper/, desc: a layer imports only those below it}]
        below-groupkit:
          files: ["!$test", "**/internal/{cluster,network,money,contract,bolt,chain,base,crypto,sys}/**"]
          deny: [{pkg: harborlane.example/spliced/internal/groupkit/, desc: a layer imports only those below it}]
        below-cluster:
          files: ["!$test", "**/internal/{network,money,contract,bolt,chain,base,crypto,sys}/**"]
          deny: [{pkg: harborlane.example/spliced/internal/cluster/, desc: a layer imports only those below it}]
        below-network:
          files: ["!$test", "**/internal/{money,contract,bolt,chain,base,crypto,sys}/**"]
          deny: [{pkg: harborlane.example/spliced/internal/network/, desc: a layer imports only those below it}]
        below-money:
          files: ["!$test", "**/internal/{contract,bolt,chain,base,crypto,sys}/**"]
          deny: [{pkg: harborlane.example/spliced/internal/money/, desc: a layer imports only those below it}]
        below-contract:
          files: ["!$test", "**/internal/{bolt,chain,base,crypto,sys}/**"]
          deny: [{pkg: harborlane.example/spliced/internal/contract/, desc: a layer imports only those below it}]
        below-bolt:
          files: ["!$test", "**/internal/{chain,base,crypto,sys}/**"]
          deny: [{pkg: harborlane.example/spliced/internal/bolt/, desc: a layer imports only those below it}]
        below-chain:
          files: ["!$test", "**/internal/{base,crypto,sys}/**"]
          deny: [{pkg: harborlane.example/spliced/internal/chain, desc: a layer imports only those below it}]
        below-base:
          files: ["!$test", "**/internal/{crypto,sys}/**"]
          deny: [{pkg: harborlane.example/spliced/internal/base/, desc: a layer imports only those below it}]
        below-crypto:
          files: ["!$test", "**/internal/sys/**"]
          deny: [{pkg: harborlane.example/spliced/internal/crypto/, desc: a layer imports only those below it}]
        channel:
          files: ["**/internal/protocol/channel/*.go", "**/internal/protocol/channel/**/*.go"]
          deny:
            - pkg: harborlane.example/spliced/internal/protocol/htlcswitch
              desc: a channel raises events, and shares types through htlc, letters and splice
            - pkg: harborlane.example/spliced/internal/protocol/settlement
              desc: a channel raises events, and shares types through htlc, letters and splice
            - pkg: harborlane.example/spliced/internal/groupkit/mail
              desc: a channel raises events, and shares types through htlc, letters and splice
        channel-parts:
          files: ["!$test", "**/internal/protocol/channel/*/*.go"]
          deny:
            - pkg: harborlane.example/spliced/internal/protocol/channel$
              desc: a part names what it needs of the channel in its Host interface
            - pkg: harborlane.example/spliced/internal/protocol/channel/splicing
              desc: only the channel joins splicing to its other parts
            - pkg: harborlane.example/spliced/internal/protocol/channel/closing
              desc: only the channel joins closing to its other parts
        claims:
          files: ["!$test", "**/internal/money/claim/*.go", "**/internal/money/sweep/*.go"]
          deny:
            - pkg: harborlane.example/spliced/internal/protocol/onchain$
              desc: a watchtower uses these with no Monitor
            - pkg: harborlane.example/spliced/internal/protocol/channel
              desc: a watchtower uses these with no channel
            - pkg: harborlane.example/spliced/internal/protocol/wallet
              desc: a watchtower uses these with no wallet
        rejoin:
          files: ["**/replica/core/rejoin/*.go", "**/replica/core/quorum/*.go", "**/replica/core/terms/*.go"]
          deny:
            - pkg: harborlane.example/spliced/internal/cluster/store
              desc: the restart rule takes reports, and returns decisions
            - pkg: harborlane.example/spliced/internal/cluster/wal
              desc: the restart rule takes reports, and returns decisions
            - pkg: harborlane.example/spliced/internal/groups
              desc: the restart rule knows nothing of what a group holds
        recovery:
          files: ["**/internal/money/recovery/*.go"]
          deny:
            - pkg: harborlane.example/spliced/internal/protocol/channel
              desc: it takes values, and returns decisions
        switch-parts:
          files: ["**/internal/protocol/{switchkit,invoices,payments,recovery}/**"]
          deny:
            - {pkg: harborlane.example/spliced/internal/protocol/htlcswitch, desc: a part names what it needs of the switch in its Config or Host}
            - {pkg: harborlane.example/spliced/internal/protocol/invoices, desc: only the switch joins its parts}
            - {pkg: harborlane.example/spliced/internal/protocol/payments, desc: only the switch joins its parts}
            - {pkg: harborlane.example/spliced/internal/protocol/recovery/losthtlcs, desc: only the switch has a door to the recovery of HTLCs}
            - {pkg: harborlane.example/spliced/internal/protocol/channel, desc: a part names what it needs of the channels in its Channels interface}
        recovery-channels:
          files: ["**/internal/groups/recovery/channels/*.go"]
          deny:
            - pkg: harborlane.example/spliced/internal/groups/shard$
              desc: it reaches the shard only through its Host
            - pkg: harborlane.example/spliced/internal/groups/shard/paging
              desc: it reaches the shard only through its Host
        payment-path:
          files: ["**/internal/**/*.go", "!**/internal/groups/shard/*.go", "!**/internal/app/machine/*.go"]
          deny:
            - pkg: harborlane.example/spliced/internal/groups/recovery/channels
              desc: only a shard has a door to the recovery of channels
        shard:
          files: ["**/internal/groups/shard/*.go", "**/internal/groups/shard/**/*.go"]
          deny:
            - pkg: harborlane.example/spliced/internal/groups/control
              desc: groups know each other only by their letters
            - pkg: harborlane.example/spliced/internal/protocol/settlement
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
