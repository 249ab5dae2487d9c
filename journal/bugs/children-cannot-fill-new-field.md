# children-cannot-fill-new-field

Status: fixed
Rank: 3

A field that was added to children could not be filled at their present version.

## Who found it, and how it showed

A tester, a model that wrote none of the code, on release 0.5.0. The line was a `conflict`.

## The cause

A child did not record which fields its sender knew.

## The fix

A client's child does, and a tie that only adds other fields applies. PostgreSQL fills a new field by a snapshot. Debezium's children were not looked at.

## The test

`ChildRulesTest.fieldThatItsSenderDidNotKnowIsFilledAtTheChildsOwnVersion`.

## The cost

At most a byte for each child. After a restore, any field past the last that a child has may be filled.
