# short-headers-exhaust-heap

Status: fixed
Rank: 1

About 1,300 connections with legal headers, and no key, ran a node out of heap.

## Who found it

An independent tester, a model that wrote none of the code.

## How it showed

Each connection sent 31 KB as 6,200 short headers and did not finish. A node of 1 GB died.

## The cause

A head was bounded in bytes alone, each header took about 125 bytes of objects, and nothing was counted before the key was checked.

## The fix

`HeadDecoder` refuses more than 100 headers or trailers, and weighs each connection while it decodes. When all weights pass a sixteenth of
the heap, `Connections` closes the heaviest.

## The test

`SmallHeapTest.aRequestMayHaveAHundredHeaders` and `theHeaviestHeadsGiveWayOnceTheyFillTheirShare`.

## The cost

A request with over 100 headers gets 413. The decoder extends a class that Vert.x does not publish as an interface, so an upgrade of Vert.x
must check it.
