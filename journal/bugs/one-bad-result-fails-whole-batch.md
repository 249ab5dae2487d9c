# one-bad-result-fails-whole-batch

Status: fixed
Rank: 2

One `NaN` in a deriver's reply failed its whole batch, so good inputs stayed pending for minutes.

## Found by

An independent tester, a model that wrote none of the code.

## How it showed

200 of 4,750 good items were still pending after 90 s.

## Cause

A reply that could not be read counted as the server's failure, so the batch was not halved, and was tried again with
the same bad inputs.

## Fix

Such a reply, also one that is too large, is a refusal, and is halved. An input that fails alone is from then on kept
out of the others' batches.

## Test

`ResolverLimitsTest.resultThatSpoilsItsReplyFailsAlone`. A first test, with one bad input among 300, passed without
the fix, since jitter soon parts the retries.

## Cost

A service whose every reply is unreadable gets about twice as many requests as there are items, at first.
