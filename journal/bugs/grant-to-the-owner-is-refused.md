# A grant of full control to the owner got 501

**Found by** an independent tester.

**Symptom.** A grant of full control to the owner gets 501. A request with `x-amz-grant-full-control` and the owner's ID is refused, although it changes nothing. A copy by the SDK for Java 1 can send such a grant.

**Cause.** Every `x-amz-grant-` header is refused, whatever its value.

**Fix.** The header is accepted if every grantee is the owner's ID. That is checked after the authorization, which determines the owner. Other grants still get 501.

**Cost.** One comparison for each `x-amz-` header.

**Test.** `TestOnlyTheOwnerCanBeGrantedFullControl`.
