# dead-letter-test-looked-too-early

Status: fixed
Rank: 3

On a busy machine `DeadLetterTest.eventWithoutAVersionWithholdsOnlyWhatCameBeforeIt` could find item `a` pending after its version 2 had been sent.

## Who found it

One run of `bin/test`.

## The cause

The test was wrong, and the product was not. It sends `a` at version 1, a garbled event for `a`, `a` at version 2, and then a value and a garbled
event for `b`. It took "`b` is pending" as proof that everything before had landed. But a batch goes to staging in waves. The first wave has both
first values and both holds, and version 2 of `a` must wait for its hold, so it is in the second. The test looked between the two.

The other suspicion was a hold above the newer value, which would hide a live item. To decide, the write of version 2 was held back.
`b` was then pending, and `a` was pending at `[1,0,0,0,stamp]`, below version 2. Once the write was let through, `a` was served.

The second half had a like race: it counted acknowledged changes, and could discard the letters before the second reading had kept the last one again.

## The fix

The test waits until the connector has committed the last offset, which it does only when every event has had all its effects. Its assertions are the
same. Six other tests of the class inferred the same from another item or from a count of letters, and now wait for the offset too.

## The cost

None.
