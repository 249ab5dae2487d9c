# unanswered-ids-hold-up-lookups

Status: fixed
Rank: 3

Hundreds of ids that a lookup service answers with 503, a closed connection or a timeout delay the lookups of healthy items, which stay hidden meanwhile.

## Who found it, and how it showed

An independent tester, a model that wrote none of the code, on real processes. Beside 300 such ids, 10 of 40 healthy ones took over 5 s, and the slowest 37 s. 0.3.0 has it too.

## The cause

Failed retries counted against the one breaker in `Endpoint`, kept it open and took its trial requests. A first try that met the open breaker became one retry among the 300. Retries that hung also held every place for a request, and in a batch they failed the healthy ids beside them.

## The fix

An id that was sent twice and got no answer is a suspect, as a refused one is, and shares no batch with others. New questions, retries and suspects each have a breaker, and any answer closes all three. Retries that go unanswered leave a quarter of the places free.
The slowest healthy item of the case now takes 0.3 s, with 503, a closed connection, a timeout, or 502 for a batch.

Keeping a question that was never sent a first try was weighed and dropped: the stuck ids that the breaker turned away would stand among the new ones. A first draft let retries go only while a quarter of all places was free, which steady edits would never have allowed.

What remains: until the stuck ids have been sent twice, a healthy item's retry stands among them.

## The test

`EndpointTest.failingRetriesDoNotCloseTheServerToAFirstTry` and `hangingRetriesLeaveRoomForAFirstTry`, and `ResolverLimitsTest.idsThatStayUnansweredShareNoBatch`

## The cost

A server that is down gets up to three times as many trial requests: 72 a second from a node.
