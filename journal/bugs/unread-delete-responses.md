# Unread DeleteObjects responses exceeded the memory bound

**Found by** an independent check with stress, as a lead.

**Symptom.** 1,500 concurrent DeleteObjects of 1 MB, whose clients read no response, took a node to 1.96 GiB. Another tenant's DeleteObjects then got `SlowDown`.

**Cause.** The tenant's share was checked before the waits for the body and for a slot. All requests passed it before the first response was charged, and that charge cannot be refused.

**Fix.** After the waits, and before any deletion, a request reserves twice its body's size. The same load reached 686 MiB, and the other tenant was served.

**Test.** `TestDeleteObjectsIsRefusedIfOnlyItsBodyFitsTheShare`.

**Cost.** The reservation counts beside the response until the call ends. 200 such calls at once, whose clients read, all succeeded.
Escapes and error messages can make a response larger than its reservation, so the batches that run at one time can still exceed the share.
