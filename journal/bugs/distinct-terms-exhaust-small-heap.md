# distinct-terms-exhaust-small-heap

Status: open
Rank: 2

Tens of millions of distinct words or keywords can exhaust a heap of 256 MB or less before the node throttles.

## Who found it

A model that filled nodes with [several shapes of data](../heap-shares.md#full-nodes).

## How it showed

With 128 MB, nodes died at about 200,000 items of 50 keywords or 100 words. With 256 MB, one died at 568,000 items, and another lived until its run ended at 895,000.

## The cause

It is not proved, since no run with a stack trace died. The live heap reached 180 of 256 MB, and arrays of longs were its largest part.
Each merge held a piece of its table of terms, of up to 8 MB, and a growing list of samples. The collector needs neighbouring free regions for such arrays.

## The fix

That piece now lies outside the heap, and the samples are packed in pages. No run has reached the limit of room with this data since.

## What remains

Run `testbed/open-bugs/answers/distinct-terms-exhaust-small-heap` with a larger `SECONDS`. If the node dies, take a stack trace with `-XX:+CrashOnOutOfMemoryError`.
