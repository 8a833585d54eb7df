# DeleteObjects wrote a delete marker for a generated object

**Found by** an independent tester.

**Symptom.** DeleteObjects adds a delete marker to a generated object. Veeam's `system.xml` or `capacity.xml` is reported as deleted, and ListObjectVersions then shows a delete marker. The object stays readable.

**Cause.** Only the key in a request's path is compared with the generated names, and not the keys in its body.

**Fix.** Such an item without a version ID gets `AccessDenied`, as DeleteObject does. The other items of the request are executed. It costs nothing measurable.

**Test.** `TestDeleteObjectsRefusesOnlyTheGeneratedObjects`.
