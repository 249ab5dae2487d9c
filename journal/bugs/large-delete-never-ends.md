# large-delete-never-ends

Status: fixed
Rank: 1

A DELETE that took over a minute to stage was read again for ever, and nothing after it was served.

## Who found it

An independent tester, a model that wrote none of the code, on real processes.

## How it showed

The server cut the stream off in each round, and the slot never moved.

## The cause

The driver reports to the server only while it reads, and nothing read while the deletes of a commit were staged.

## The fix

`LogStream` reports from a thread of its own, twice a second.

## The test

`PostgresHardRowsTest.serverHearsFromAReaderThatWaitsForStaging`.

## The cost

None.
