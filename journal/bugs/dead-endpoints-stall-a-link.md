# A few dead endpoints of a peer stalled its links

- **Found by** an independent tester, with sites that name their storage nodes as endpoints. Earlier loads had one proxy as the only endpoint.
- **Symptom.** 3 of a site's 8 nodes were down, and it served every S3 request.

  | Fault | Before | After |
  |---|---|---|
  | Paused at the primary | Median lag 22 s, maximum 50 s | 1 s, and 11 s at first |
  | Killed at the primary, with an object that takes 40 s | Copied after 73 s in one run. In another, `blocked` and absent after 180 s | 41 s |
  | Paused at the secondary | The primary reported `unreachable` in 5 of 35 samples | In 0 of 44 |

  One of 4 gateways that was cut off from its own cluster, but answered the peer with 503, also blocked such an object.

- **Cause.** A request tried two endpoints, which were neighbors in the list, as the nodes of a rack are. A failed endpoint got real requests again after 10 s, which is as long as one request waits for it.
  The exchange of states ends after 3 s, and so marked no endpoint. A failed request ends the puller's session, and with it every running fetch.
- **Fix.** An endpoint is avoided until it answers, and meanwhile gets only probes. A failure probes all endpoints at once. A request continues while some endpoint is not avoided, and an expired deadline counts as a failure.
  A probe is an empty request, which every release refuses, so the protocol is unchanged.
  After a 503 the request tries one other endpoint. Its cause may be the bucket, so only a probe decides whether the endpoint is avoided.
- **Cost.** At most one probe per endpoint and node in 10 s, and none while no request fails. A 503 that every endpoint gives takes two attempts. Requests wait up to 1 s for the first answer after a failure. Each node still loses one timeout to discover a hung endpoint.
- **Wrong guess.** The first fix took a 503 for an answer, because an idle link had survived the partitioned gateway. A busy one had not.
- **Rejected.** A longer avoidance only makes the stalls rarer. Waiting for the probes without a bound would delay the fence after an outage of the whole site.
- **Tests.** `TestFailedEndpointsDelayOnlyOneRequest`, `TestRequestsWithAShortDeadlineAvoidFailedEndpoints`.

## An endpoint that passes probes, but fails requests

- **Found by** an independent tester of that fix, with one of 4 endpoints that dropped large packets, or could not reach its storage nodes.
- **Cause.** The probe that follows a failure is small and reads no bytes. It ended the avoidance at once, where the previous release had waited 10 s.
- **Fix.** After a failed request, an endpoint is the last choice among those that answer: for 10 s, and twice as long after each relapse, up to 5 minutes.
  The median lag, in one run each, was 4 s with the previous release, 9.5 and 11.5 s with the first fix, and is now 1 s.
- **Cost.** A recovered endpoint can stay unused for that long while others work. Each node still loses one timeout per backoff.
- **Rejected.** Delaying the probes would leave no known working endpoint when the others fail.
- **Tests.** `TestEndpointThatAnswersOnlyProbesDelaysFewRequests` had 71 stalls in 20 minutes, and now has under 10. `TestEndpointInBackoffServesOnceTheOthersFail` covers the fallback.
