# chunked-upload-counts-as-head

Status: fixed
Rank: 3

The body of a chunked upload could be weighed as headers, so a small node closed most of the connections that had sent one.

## Who found it

An independent tester, a model that wrote none of the code, on real processes.

## How it showed

Of 150 kept connections to a node of 256 MB, 64 were closed. It came with the bound on request heads, and was never released.

## The cause

A call of the decoder that gave no output was taken to wait for the rest of a line. Netty also gives none when it has only consumed the end of a chunk.

## The fix

Only a call that consumes nothing waits for a line.

## The test

`HeadDecoderTest`.

## The cost

None.
