# The manual promised a request token that older clients do not send

- **Found by** an independent tester, with older clients behind a proxy that drops the first response of each write. CI installs only the newest AWS CLI.
- **Symptom.** The AWS CLI 2.34.24 stored two versions for one upload, and its `--if-match` write got `412` from its own first attempt. 2.36.47 got the original outcomes. The SDK for Ruby with `aws-sdk-core` 3.168 also stored two versions.
- **Cause.** Neither sends `amz-sdk-invocation-id`. [Version 2 of the CLI got it](https://github.com/aws/aws-cli/pull/10399) in June 2026.
- **No fix in the server is possible.** Such a retry has the bytes of an equal new call, as for [any client without a token](../../docs/use/clients.md#clients-without-a-token). The manual now lists these releases there.
- **Test.** None for the old releases, because nothing in this repository can change their result. `TestAWSCLIRetriesAfterLostResponses` covers the current CLI.
