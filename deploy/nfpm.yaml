name: rangestore
arch: ${GOARCH}
version: ${VERSION}
section: net
maintainer: Rangestore maintainers <maintainers@rangestore.example>
description: Distributed S3-compatible object store
depends: ["systemd | systemd-sysusers"]
contents:
  - {src: dist/package/rangestore, dst: /usr/bin/rangestore}
  - {src: deploy/systemd/rangestore@.service, dst: /lib/systemd/system/rangestore@.service}
  - {src: deploy/systemd/rangestore.sysusers, dst: /usr/lib/sysusers.d/rangestore.conf}
  - {src: deploy/config, dst: /usr/share/rangestore/config}
  - {src: deploy/monitoring, dst: /usr/share/rangestore/monitoring}
  - {src: docs, dst: /usr/share/doc/rangestore/docs}
  - {src: README.md, dst: /usr/share/doc/rangestore/README.md}
  - {src: CHANGELOG.md, dst: /usr/share/doc/rangestore/CHANGELOG.md}
  - {src: changelog.d, dst: /usr/share/doc/rangestore/changelog.d}
  - {dst: /etc/rangestore, type: dir}
scripts:
  postinstall: deploy/postinstall
