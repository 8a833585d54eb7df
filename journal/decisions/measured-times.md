# Never infer a time that no node has measured

## Problem

`bucket rollback --to` converted a true time to a cluster time across stops and steps. Three known issues remained after seven fixes, and two exited with 0 at the wrong moment.
`TestTimeBetweenTwoStopsIsRefused` shows why none could work: a restart with wrong clocks and one with another downtime leave equal samples.

A fourth had the same cause. After 35 s without a heartbeat, a leader took the sender's time for the present.

## Rollback

| Option | Result |
|---|---|
| Bounds from the steps, with clock conflicts (before) | Wrong if an error ends in a stop; 251 lines in `clock`, and a special case for each release |
| Always take `--to` as a cluster time | Wrong without notice whenever the operator means the true time |
| Refuse a true time before the last stop or step | Chosen. `--cluster-time` and `--period` name any other moment exactly |

- Every stop ends a period, however short. So the limit of 16 is reached sooner. Dropping the oldest would lose times within the 30 days, so neighbors are joined across the shortest step
  forward, which leaves every time unique.
- The lead of the cluster time over the operator's clock is measured in the status call. Only the part that the call's duration cannot explain widens the bounds. The whole interval
  would make keys uncertain on a correct cluster.
- `--to` also refuses a time of the current period that an earlier period has had. The operator may have copied it from a `LastModified`.
- Earlier releases listed no short stop, but counted it in the epoch. If the epoch exceeds the periods, the ledger begins with a new period.
- A recovery can lose a step back. The storage nodes have its retired dates, and the periods that may hold it then accept no time.

`TestTrueTimeIsLocatedOrRefused` runs about 5,000 histories with wrong clocks, and detects four seeded omissions.

## A leader without a time

| Option | Result |
|---|---|
| Refuse for 35 s, then use the sender's time (before) | A delayed write is backdated |
| Refuse without a limit | An outage if a range's quorum is cut from the controller; an earlier entry has both cases |
| Challenge the gateway in the response, and take the time from its retry | Needs state in the client, and in both the single and the batched call |
| Ask other nodes in a round trip | Chosen. One RPC. Half of the storage nodes reach the controller whenever a gateway serves, and the contacts file names them |

Found on the way: a leader that *had* a time kept it forever, also across a `clock confirm`. Its dates were then in no period. From cluster version 5, a time is valid for 4.5 s after the
controller confirmed it, as a gateway's configuration is, and a borrowed one inherits that deadline. The cost: writes in flight wait out a longer outage of the controller, as new requests
already did. At cluster version 4 an old time is still used, because the previous release grants none. A leader without any time waits there until it reaches the controller or an upgraded node.

## Lines

Deleted: `clock/position.go` (204), `clock/correction.go` (47), the recording of stops, conflicts and merges in the controller (about 110 of the 276 lines of its rules, whose rest moved to `clustertime`),
and `maxTimeWait` (15). Added: `timeline.go` (179), `period.go` (135) and the time source (175). With the dates, the commit deleted 847 lines of source and added 1,383.
