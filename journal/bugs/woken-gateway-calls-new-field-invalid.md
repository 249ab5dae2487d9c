# woken-gateway-calls-new-field-invalid

Status: fixed
Rank: 2

A gateway that had missed a change of configuration answered a good takedown `invalid`, which is final.

## Who found it

An independent tester, a model that wrote none of the code, on real processes. The same mistake is `stale-gateway-calls-a-valid-fence-invalid`.

## How it showed

After a pause of 3 s, a write to a new group was refused as of an unknown group, and a fence from after a split as incomplete.

## The cause

The gateway judged by its own map, however old that was.

## The fix

Before a write or a search is refused as invalid, `MapProof` reads the map from the control group, in one read that concurrent requests share. If that
fails, or the configuration or the number of shards has changed, the answer is `unavailable`, with the same reason.

## The test

`MapProofTest`. It tests the new class, so only the cases' scripts were seen to fail before.

## The cost

A refusal takes one round trip more. Without a majority of the control group, a line that really is invalid is `unavailable` until the group is back.
