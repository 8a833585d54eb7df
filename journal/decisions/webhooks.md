# Webhooks

Catalogs that are written for S3 expect event notifications, and have no client for the change feed.

| Question | Choice | Alternative |
|---|---|---|
| Where do events wait? | In the feed. A webhook is one position in the control record, so a dead receiver costs no memory, and loses events only with the feed's retention, as a reset event | A queue per target would store each event again, and need its own limits, splits and recovery |
| Who names the URL? | An operator, for one bucket | A tenant's URL would let it make metadata nodes call any internal address |
| Where is the configuration? | In the bucket's configuration, so that reconciliation after a recovery keeps the newest, and rules and feed are enabled in one change. Every read decodes that record, hence the limit of 8 KiB | Only in the control record: a recovered system range takes the configuration from the ranges' copies, and would have dropped the webhooks |
| How many events per request? | Up to 100 | One, as S3 sends in practice. Requests are sequential to keep the order, so a receiver at 20 ms would get 50 events a second |
| Who resumes after a failover? | The leader looks for webhooks that are behind every 5 s, in ranges where one was, and requests a round | Polling every bucket with a webhook |

"Behind" compares with the last segment that has a change. Comparing with the end of the feed would loop: the check requests a round, whose empty
segment puts the webhook behind again.

A copy is reported as `ObjectCreated:Put`, because its command does not differ from a PUT's. So only the two wildcard events can be selected; a narrower one gets 501.
