# The intake's SlowDown had no request ID, and answered HEAD with a body

**Found by** an independent check with stress and bad input.

**Symptom.** About half of the responses of an overloaded gateway lacked `x-amz-request-id` and `Date`.

**Cause.** The intake sent one fixed text.

**Fix.** It formats each refusal, with the fields of any other response, and reads the method from the bytes that it peeks anyway.

**Tests.** `TestIntakeRefusalHasCommonFieldsAndNoBodyForHead`, `TestRefusedConnectionGetsRequestIDAndDate`.
