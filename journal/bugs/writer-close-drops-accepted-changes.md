# writer-close-drops-accepted-changes

Status: fixed
Rank: 1

`ChangeWriter.close()` returned normally after dropping changes that other threads had written while it flushed.

## Found by

An independent tester, a model that wrote none of the code.

## How it showed

With several threads writing and one closing, tens of thousands of accepted adds were never applied.

## Cause

`close` flushed first and refused writes afterwards, so whatever came between lay behind the flush's marks. Also,
`flush` reset one shared count of failures, so one thread could take away another's.

## Fix

One lock queues the last marks and refuses further writes. A refused write gives its room back, so blocked threads wake.
Each thread has its own count of failures beside the shared one.

## Test

`ChangeWriterTest.changeThatComesWhileTheWriterClosesIsRefused` and `anotherThreadsFlushDoesNotTakeAFailureAway`.

## Cost

A failure may be reported twice, to two threads.
