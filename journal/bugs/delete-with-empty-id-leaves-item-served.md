# delete-with-empty-id-leaves-item-served

Status: fixed
Rank: 2

If the id was a text or nullable column outside the table's key, a delete was never looked for by its key, and the item stayed served.

## Who found it, and how it showed

An independent tester, a model that wrote none of the code. It showed on real processes and a real broker, with events that a script wrote.

## The cause

The id was read, and refused as empty or missing, before the check for a made-up one.

## The fix

That check comes first, and counts null as made up. The search reads only the deletes' own partitions, so another topic's absence does not stop it.

## The test

`EventsTest.deleteWithAnEmptyOrNullIdFindsItsItemBeforeANewRowTakesTheId`.

## The cost

None.
