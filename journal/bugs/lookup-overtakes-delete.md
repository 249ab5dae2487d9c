# lookup-overtakes-delete

Status: fixed
Rank: 2

A lookup overtook a delete, so a new item under the id kept all the old item's values.

## Who found it

An independent tester, a model that wrote none of the code.

## How it showed

The lookup for version 5 answered 7. The delete at 6 was `superseded`, and the new item had the old transcript and views.

## The cause

A lookup's reply was a plain put, so the cell forgot how far its stream had come.

## The fix

A reply is a kind of its own, which names the announced version, and the cell remembers that until the stream has caught up. A delete between the two
ends the earlier item, as it would have in order, and keeps the fetched value and whatever came after it. It is a rule of the new edition, so logs of
0.3.0 replay as they did.

[import-overtakes-delete](import-overtakes-delete.md) later replaced this, for the owner's group, by one rule for lookups, imports and the audit.

## The test

`FetchesTest.deleteThatALookupOvertookStillEndsItsItem`, `deleteThatItsStreamHasPassedEndsNothing`

## What it cost

A few bytes in a cell while its lookup is ahead, and a sequence for each announcement that catches up.

## Wrong guesses and failed attempts

The first version noted the stream's progress only for changes that left the row alone. The random test found that the resend of an announcement then
took a second sequence.
