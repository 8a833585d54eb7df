version: "2"
linters:
  default: standard
  enable: [bodyclose, copyloopvar, depguard, errorlint, gocritic, misspell, nolintlint, revive, unconvert, unparam, usestdlibvars]
  settings:
    # The layers of docs/internals/architecture.md: a package imports only from its own layer or a lower one.
    # Each rule names the packages that may import a layer, so an unlisted package is in the base layer.
    depguard:
      rules:
        interfaces:
          files: ["**/internal/**", "!**/internal/{s3api,accountapi,auth,admin,devcluster,bench,node}/**", "!$test"]
          deny:
            - {pkg: github.com/rangestore/rangestore/internal/s3api, desc: interface layer}
            - {pkg: github.com/rangestore/rangestore/internal/auth$, desc: interface layer}
            - {pkg: github.com/rangestore/rangestore/internal/accountapi, desc: interface layer}
            - {pkg: github.com/rangestore/rangestore/internal/admin, desc: interface layer}
            - {pkg: github.com/rangestore/rangestore/internal/devcluster, desc: interface layer}
            - {pkg: github.com/rangestore/rangestore/internal/bench, desc: interface layer}
            - {pkg: github.com/rangestore/rangestore/internal/node, desc: interface layer}
        services:
          files: ["**/internal/**", "!**/internal/{s3api,accountapi,auth,admin,devcluster,bench,node,gateway,metadata,storage,controller,site}/**", "!$test"]
          deny:
            - {pkg: github.com/rangestore/rangestore/internal/gateway, desc: service layer}
            - {pkg: github.com/rangestore/rangestore/internal/metadata$, desc: service layer}
            - {pkg: github.com/rangestore/rangestore/internal/metadata/, desc: service layer}
            - {pkg: github.com/rangestore/rangestore/internal/storage, desc: service layer}
            - {pkg: github.com/rangestore/rangestore/internal/controller, desc: service layer}
            - {pkg: github.com/rangestore/rangestore/internal/site, desc: service layer}
        clients:
          files: ["**/internal/**", "!**/internal/{s3api,accountapi,auth,admin,devcluster,bench,node,gateway,metadata,storage,controller,site,metadataclient,volume,archivestore,keyring,membership}/**", "!$test"]
          deny:
            - {pkg: github.com/rangestore/rangestore/internal/metadataclient, desc: client layer}
            - {pkg: github.com/rangestore/rangestore/internal/volume$, desc: client layer}
            - {pkg: github.com/rangestore/rangestore/internal/volume/, desc: client layer}
            - {pkg: github.com/rangestore/rangestore/internal/membership, desc: client layer}
            - {pkg: github.com/rangestore/rangestore/internal/keyring, desc: client layer}
            - {pkg: github.com/rangestore/rangestore/internal/archivestore, desc: client layer}
        engines:
          files: ["**/internal/**", "!**/internal/{s3api,accountapi,auth,admin,devcluster,bench,node,gateway,metadata,storage,controller,site,metadataclient,volume,archivestore,keyring,membership,replica,objectstate,systemstate,volumefile}/**", "!$test"]
          deny:
            - {pkg: github.com/rangestore/rangestore/internal/replica, desc: engine layer}
            - {pkg: github.com/rangestore/rangestore/internal/objectstate, desc: engine layer}
            - {pkg: github.com/rangestore/rangestore/internal/systemstate, desc: engine layer}
            - {pkg: github.com/rangestore/rangestore/internal/volumefile, desc: engine layer}
        # The services of the controller, in the order of its package comment. Each rule names the packages that may import one.
        controller-directory:
          files: ["**/internal/controller/*/**", "!**/internal/controller/{directory,timeline,lease,nodes,credentials,upgrade,buckets,accounts,recovery,sites,health}/**", "!$test"]
          deny: [{pkg: github.com/rangestore/rangestore/internal/controller/directory, desc: later service}]
        controller-timeline:
          files: ["**/internal/controller/*/**", "!**/internal/controller/{timeline,lease,nodes,credentials,upgrade,buckets,accounts,recovery,sites,health}/**", "!$test"]
          deny: [{pkg: github.com/rangestore/rangestore/internal/controller/timeline, desc: later service}]
        controller-lease:
          files: ["**/internal/controller/*/**", "!**/internal/controller/{lease,nodes,credentials,upgrade,buckets,accounts,recovery,sites,health}/**", "!$test"]
          deny: [{pkg: github.com/rangestore/rangestore/internal/controller/lease, desc: later service}]
        controller-nodes:
          files: ["**/internal/controller/*/**", "!**/internal/controller/{nodes,credentials,upgrade,buckets,accounts,recovery,sites,health}/**", "!$test"]
          deny: [{pkg: github.com/rangestore/rangestore/internal/controller/nodes, desc: later service}]
        controller-credentials:
          files: ["**/internal/controller/*/**", "!**/internal/controller/{credentials,upgrade,buckets,accounts,recovery,sites,health}/**", "!$test"]
          deny: [{pkg: github.com/rangestore/rangestore/internal/controller/credentials, desc: later service}]
        controller-upgrade:
          files: ["**/internal/controller/*/**", "!**/internal/controller/{upgrade,buckets,accounts,recovery,sites,health}/**", "!$test"]
          deny: [{pkg: github.com/rangestore/rangestore/internal/controller/upgrade, desc: later service}]
        controller-buckets:
          files: ["**/internal/controller/*/**", "!**/internal/controller/{buckets,accounts,recovery,sites,health}/**", "!$test"]
          deny: [{pkg: github.com/rangestore/rangestore/internal/controller/buckets, desc: later service}]
        controller-accounts:
          files: ["**/internal/controller/*/**", "!**/internal/controller/{accounts,recovery,sites,health}/**", "!$test"]
          deny: [{pkg: github.com/rangestore/rangestore/internal/controller/accounts, desc: later service}]
        controller-recovery:
          files: ["**/internal/controller/*/**", "!**/internal/controller/{recovery,sites,health}/**", "!$test"]
          deny: [{pkg: github.com/rangestore/rangestore/internal/controller/recovery, desc: later service}]
        controller-sites:
          files: ["**/internal/controller/*/**", "!**/internal/controller/{sites,health}/**", "!$test"]
          deny: [{pkg: github.com/rangestore/rangestore/internal/controller/sites, desc: later service}]
        controller-health:
          files: ["**/internal/controller/*/**", "!**/internal/controller/health/**", "!$test"]
          deny: [{pkg: github.com/rangestore/rangestore/internal/controller/health, desc: later service}]
        # The other subpackages with their own state.
        gateway-subpackages:
          files: ["**/internal/gateway/*/**", "!$test"]
          deny:
            - {pkg: github.com/rangestore/rangestore/internal/gateway$, desc: parent package}
            - {pkg: github.com/rangestore/rangestore/internal/gateway/upload, desc: write pipeline}
        admin-subpackages:
          files: ["**/internal/admin/*/**", "!$test"]
          deny: [{pkg: github.com/rangestore/rangestore/internal/admin/, desc: sibling package}]
        replica-subpackages:
          files: ["**/internal/replica/*/**", "!$test"]
          deny: [{pkg: github.com/rangestore/rangestore/internal/replica, desc: parent or sibling package}]
        tests:
          files: ["**/internal/**", "**/cmd/rangestore/**", "!$test"]
          deny:
            - {pkg: github.com/rangestore/rangestore/test/, desc: test code}
        black-box:
          files: ["**/test/fault/**"]
          deny:
            - {pkg: github.com/rangestore/rangestore/internal/, desc: the fault suite shares no code with the product}
  exclusions:
    presets: [std-error-handling]
formatters:
  enable: [gofmt]
issues:
  max-issues-per-linter: 0
  max-same-issues: 0
