# broken-s3-listing-is-not-retried

Status: fixed
Rank: 3

One cut reply to a listing failed an import.

## Who found it, and how it showed

A tester, a model that wrote none of the code, found it in 0.5.0. The command ended with "Premature EOF".

## The cause

The SDK meets that failure in its XML parser, and does not retry it.

## The fix

Any failure that was caused by I/O or by broken XML is tried again.

## The test

`UnrulyServerTest`.

## The cost

None.
