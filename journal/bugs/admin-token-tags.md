# The admin token could read a bucket's tags

**Found by** an independent check of the operator's tools.

**Symptom.** A forwarded query with `includes_tags` returned them, although no command of the token shows tags.

**Cause.** The filter checked only the operation of a query.

**Fix.** It refuses every other field, so a later option is refused too.

**Test.** `TestAdminTokenReadsButChangesNothing`.
