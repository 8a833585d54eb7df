# ListParts wrote invalid XML for a key with a control character

**Found by** an independent check of clients and connectors.

**Symptom.** SDKs could not parse the response, so they could not resume the upload. They cannot ask for `encoding-type=url` in this call.

**Cause.** The key, which the response only echoes, was written as `&#1;`.

**Fix.** It is replaced as in the responses of CreateMultipartUpload and Complete.

**Test.** `TestListPartsIsValidXMLForAnyKey`.
