# DeleteObjects wrote a delete marker for a generated object

**Found by** an independent tester.

**Symptom.** DeleteObjects adds a delete marker to a generated object. Veeam's `system.xml` or `capacity.xml` is reported as deleted, and ListObjectVersions then shows a delete marker. The object stays readable.

**Cause.** Only the key in a request's path is compared with the generated names, and not the keys in its body.

**Open.** No fix has been tried. Shown by `TestKnownIssueDeleteObjectsAddsAMarkerToAGeneratedObject`.
