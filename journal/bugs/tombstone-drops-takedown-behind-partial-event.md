# tombstone-drops-takedown-behind-partial-event

Status: fixed
Rank: 2

A takedown did not bind the id's next item if it arrived after its item's delete, and after a newer event that left its field out.

## Who found it, and how it showed

A tester, a model that wrote none of the code, sent short histories through a real broker in every order. A late pardon was dropped in the same way.

## The cause

`LateStatements` looked only at changes that were answered `superseded`. A tombstone answers `deleted`.

## The fix

It looks at both. The answer stays `deleted`.

## The test

`PartialEventsTest.tombstoneTakesALateTakedownAndALatePardonAsItsItemWould`.

## The cost

None.
