# takedown-past-first-slice-throttled

Status: fixed
Rank: 3

A takedown or delete that lay past the first 2 MiB of a throttled request was throttled too.

## Who found it

An independent tester, a model that wrote none of the code.

## How it showed

A request had 700 edits of 3 KB, a takedown and a delete. The last two were `throttled` in ten tries of ten.

## The cause

`ChangeBatch` ended a request at the first slice with a line to resend. Urgent lines passed only within a slice.

## The fix

After such a slice, `Slices` hands on the remaining takedowns and deletes, with the lines that they take along, also from the
refused slice. An item is left out if one of its lines was `unavailable`, since that line may have landed. A second refused slice
ends the request.

## The test

`SlicesTest`.

## The cost

A throttled request with urgent lines in later slices is answered one round trip later.
