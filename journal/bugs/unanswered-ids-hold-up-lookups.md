# unanswered-ids-hold-up-lookups

Status: open
Rank: 3

Hundreds of ids that a lookup service answers with 503, a closed connection or a timeout delay the lookups of healthy items, which stay hidden meanwhile.

## Who found it, and how it showed

An independent tester, a model that wrote none of the code, on real processes. Beside 300 such ids, 10 of 40 healthy ones took over 5 s, and the slowest 37 s. 0.3.0 has it too.

## The cause

By the tester's reading: failed retries count against the one breaker in `Endpoint.request`, keep it open and take its trial request. A first try that meets the open breaker becomes one retry among the 300.

## The attempt

None: it was found too late to change and test the breaker. Left to try: give retries a breaker of their own, and keep a question that was never sent a first try.

## The test

`testbed/open-bugs/unanswered-ids-hold-up-lookups`

## The cost

None.
