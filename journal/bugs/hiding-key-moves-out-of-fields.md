# hiding-key-moves-out-of-fields

Status: fixed
Rank: 2

An event whose `hide_when` key had moved out of `fields` lifted a takedown, with no letter.

## Who found it, and how it showed

An independent tester, a model that wrote none of the code. It was seen once, with no script.

## The cause

`KeyDrift` looked for unknown keys in one object only.

## The fix

It also looks for the field's own key in each object on the way to its place.

## The test

`EventsTest.hidingKeyThatHasMovedOutOfTheFieldsLiftsNoTakedown`.

## The cost

An unrelated key of that name must be listed in `paths.ignore`.
