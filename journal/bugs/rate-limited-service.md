# rate-limited-service

Status: open
Rank: 3

Behind a rate limit that answers 503 with no `Retry-After`, the lookups and derivations of a large burst are paid several times more slowly than in 0.3.0.

## Who found it

An independent tester, a model that wrote none of the code, on real processes. 0.3.0 is right.

## How it showed

A service took 10 requests a second. Of 10,000 derivations, 7,916 were done after 200 s with status 429, where 0.3.0 needs 49 s for all. With 503, a burst of lookups took 30 s against 16 s.

## The cause

Since [unanswered-ids-hold-up-lookups](unanswered-ids-hold-up-lookups.md), an id that is turned away twice is a suspect, and the suspects' batches halve at each failure. A rate limit turns most requests away, so they shrink to about three ids.

## The attempt

A 429 now counts against no id and no batch size, which mends that status. A 503 may be for an id's sake, so it still does. The earlier fix stays, since without it stuck ids keep healthy items hidden.

Left to try: keep the size that was last taken until many requests in a row have failed. That would slow healthy suspects among truly bad ones.

## The test

`EndpointTest.rateLimitMakesNoSuspects`, and `testbed/open-bugs/rate-limited-service` for the rest.

## The cost

None.
