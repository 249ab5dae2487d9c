# failing-lookup-stalls-sender-of-takedowns

Status: fixed
Rank: 3

When a lookup began to fail, a sender with one request in flight got a takedown in 29 s late. No release had this.

## Who found it, and how it showed

An independent tester, a model that wrote none of the code, on real processes. It came with the wait of hot items.

## The cause

Each item that had been hot in the last minute found out for itself, in 2 s, that waiting was in vain.

## The fix

One item's failure ends the waits of all in its group whose values have not just come. An item also cools after a pause of 2 s for each node.

## The test

`LookupOrderTest.lookupThatBeginsToFailHoldsASenderUpOnceAndNotForEachHotItem`, which fails without the fix.

## The cost

For a minute after a failure, an item that turns hot is pending for one more lookup.
