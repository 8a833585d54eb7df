# XML attributes and ETag lists exceeded the memory bound

**Found by** an independent check with stress and bad input.

**Symptom.** 64 Completes of 800,000 attributes each, or 3,000 PUTs with 30,000 commas in `If-None-Match`, took a gateway to 2 GiB.

**Cause.** `encoding/xml` builds all attributes of an element, at 48 bytes each, before it returns. `parseETags` kept a string for every empty entry.

**Fix.** The equals signs between two `<` are counted before decoding. Entries of an ETag list that are too short to match are dropped; the first stays, so that a condition never vanishes.

**Tests.** `TestAttributesOfAnElementAreLimited`, `TestETagListKeepsOnlyEntriesThatCanMatch`.
