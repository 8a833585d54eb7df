# The Debian package lacked the changelog

**Found by** an independent check of the release. The upgrade steps say to read `CHANGELOG.md` first, but `deploy/nfpm.yaml` listed only `docs/`.

**Fix.** `/usr/share/doc/rangestore` has the layout of the archive: `README.md`, `CHANGELOG.md` and `docs/`. Checked with `dpkg-deb --contents` on the output of `scripts/build-release`.
