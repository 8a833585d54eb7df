# A host name with a trailing dot wrote to another bucket

**Found by** an independent check of clients and connectors.

**Symptom.** `PUT /hosts/17/disk.img` to `acme.DOMAIN.` replaced `17/disk.img` in the bucket `hosts`.

**Cause.** The dot was removed from `--domain`, but not from the host, so the request was parsed as path style.

**Fix.** `findHostBucket` removes it. The intake's guess of the tenant uses the same function.

**Test.** `TestHostSelectsBucket`.
