# unasked-item-stays-hidden

Status: fixed
Rank: 2

A new item that was withheld until its lookup answered stayed hidden for good, because its hold had the stamp of the hold for other spellings.

## Who found it, and how it showed

`KafkaReloadTest.itemThatComesAfterALookupsReloadIsNotServedUnasked` failed in both variants. No release had this bug.

## The cause

`UnaskedItems` kept its stamp, 990, apart from the list in `Cell`, and the new hold took the same number. Resolvers skip that hold, so nobody asked the lookup again.

## The fix

The new hold has the stamp 991, and `Cell` lists both.

## The test

The one that found it.

## The cost

None.
