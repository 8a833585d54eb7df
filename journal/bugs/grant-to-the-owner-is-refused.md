# A grant of full control to the owner got 501

**Found by** an independent tester.

**Symptom.** A grant of full control to the owner gets 501. A request with `x-amz-grant-full-control` and the owner's ID is refused, although it changes nothing. A copy by the SDK for Java 1 can send such a grant.

**Cause.** Every `x-amz-grant-` header is refused, whatever its value.

**Open.** No fix has been tried. Shown by `TestKnownIssueGrantOfFullControlToTheOwnerIsRefused`.
