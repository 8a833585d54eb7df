# Webhook filters and records differed from those of S3

- **Found by** independent testers.
- **Symptom.** The prefix `host%3D7/` selected nothing. Records lacked `userIdentity`, `requestParameters`, `responseElements` and `ownerIdentity`, which strict parsers require.
- **Cause.** Filters were compared without decoding, and records had only the fields that the feed has values for.
- **Fix.** A filter matches decoded or literally. The missing fields have placeholders, and a reset record has a size, an ETag and a sequencer too.
- **Rejected.** Only decoding would silence stored rules such as `c++/`. The access key is no `principalId`, because the feed shows it only to root keys.
- **Cost.** A filter with `+` or `%` can select both spellings. A record is about 220 bytes longer. No real parser was run against the records.
- **Tests.** `TestFilterMatchesEncodedAndLiteralValues`, `TestRecordsHaveAllFieldsOfS3`.
