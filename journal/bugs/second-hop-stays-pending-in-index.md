# second-hop-stays-pending-in-index

Status: fixed
Rank: 2

A second hop stayed pending in the index, so negated searches missed a visible item for good.

## Who found it, and how it showed

An independent tester, a model that wrote none of the code, in a random load. The group of the link was announced, and its value then had no link.

## The cause

Replicas follow a row by its changed cells. When the link's group was owed or paid, only the first hop counted as changed, though the second is served differently too.

## The fix

From level 4 both hops count as changed. At any change of an item, the index also clears each mark whose group is no longer pending, which mends those that 0.5.0 left. The audit still does not compare the marks.

## The test

`DependentsTest`.

## The cost

None was measured.
