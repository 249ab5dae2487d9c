# resume-means-two-things

Status: fixed
Rank: 2

`sources resume NAME` gave up a former server's slot or lifted takedowns, whichever was waiting at that moment.

## Who found it

An independent tester, a model, who read the code and did not run this.

## How it showed

If the former server came back just before the command that `status` had advised, a paused source took it as approval.

## The cause

One name stood for both.

## The fix

A former slot is given up by `sources resume NAME.former`, which is no source's name.

## The test

`PostgresUpkeepTest.slotOnAServerThatIsGoneForGoodCanBeGivenUp`.

## The cost

None.
