version: "2"
linters:
  default: standard
  enable: [bodyclose, copyloopvar, depguard, errorlint, gocritic, misspell, nolintlint, revive, unconvert, unparam, usestdlibvars]
  settings:
    # The layers of docs/architecture.md: a package imports only from its own layer or a lower one.
    depguard:
      rules:
        services:
          files: ["**/internal/{gateway,metadata,storage,controller}/**", "!$test"]
          deny: &interfaces
            - {pkg: github.com/rangestore/rangestore/internal/s3api, desc: interface layer}
            - {pkg: github.com/rangestore/rangestore/internal/auth, desc: interface layer}
            - {pkg: github.com/rangestore/rangestore/internal/admin, desc: interface layer}
            - {pkg: github.com/rangestore/rangestore/internal/devcluster, desc: interface layer}
            - {pkg: github.com/rangestore/rangestore/internal/bench, desc: interface layer}
            - {pkg: github.com/rangestore/rangestore/internal/node, desc: interface layer}
        clients-and-below:
          files: ["**/internal/{metadataclient,volume,membership,replica,objectstate,systemstate,volumefile,object,keys,clock,checksum,crc32c,md5lanes,statemachine,buffer,rpc,pb}/**", "!$test"]
          deny: *interfaces
        no-services:
          files: ["**/internal/{metadataclient,volume,membership,replica,objectstate,systemstate,volumefile,object,keys,clock,checksum,crc32c,md5lanes,statemachine,buffer,rpc,pb}/**", "!$test"]
          deny:
            - {pkg: github.com/rangestore/rangestore/internal/gateway, desc: service layer}
            - {pkg: github.com/rangestore/rangestore/internal/metadata$, desc: service layer}
            - {pkg: github.com/rangestore/rangestore/internal/metadata/, desc: service layer}
            - {pkg: github.com/rangestore/rangestore/internal/storage, desc: service layer}
            - {pkg: github.com/rangestore/rangestore/internal/controller, desc: service layer}
        no-clients:
          files: ["**/internal/{replica,objectstate,systemstate,volumefile,object,keys,clock,checksum,crc32c,md5lanes,statemachine,buffer,rpc,pb}/**", "!$test"]
          deny:
            - {pkg: github.com/rangestore/rangestore/internal/metadataclient, desc: client layer}
            - {pkg: github.com/rangestore/rangestore/internal/volume$, desc: client layer}
            - {pkg: github.com/rangestore/rangestore/internal/membership, desc: client layer}
        no-engines:
          files: ["**/internal/{object,keys,clock,checksum,crc32c,md5lanes,statemachine,buffer,rpc,pb}/**", "!$test"]
          deny:
            - {pkg: github.com/rangestore/rangestore/internal/replica, desc: engine layer}
            - {pkg: github.com/rangestore/rangestore/internal/objectstate, desc: engine layer}
            - {pkg: github.com/rangestore/rangestore/internal/systemstate, desc: engine layer}
            - {pkg: github.com/rangestore/rangestore/internal/volumefile, desc: engine layer}
  exclusions:
    presets: [std-error-handling]
formatters:
  enable: [gofmt]
issues:
  max-issues-per-linter: 0
  max-same-issues: 0
