# restore-loses-sweep-question

Status: fixed
Rank: 2

A Kafka source that waited for `sources resume` refused it after a restore, so truncated or deleted rows stayed served.

## Who found it

An independent tester, a model that wrote none of the code, on real processes.

## How it showed

The restored source showed the letter that says to resume, and `resume` said that nothing waited for a decision.

## The cause

The question is kept in the control group, and the backup holds only the letter.

## The fix

A sweep's thread asks again at its start if such a letter is there. That also mends the backups that exist.

## The test

`EventsTest.letterOfATruncationIsEnoughForResume`. A first try with a compacted topic passed without the fix, probably because the restart swept again.

## The cost

None.
