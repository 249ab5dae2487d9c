# resent-approval-lifts-next-lifes-takedown

Status: fixed
Rank: 2

A copy of the old item's approval, which named no life, lifted the next item's takedown.

## Who found it, and how it showed

An independent tester, a model that wrote none of the code, showed it on a real node. Life 1 had an approval at version 9, and life 2 a takedown at version 1. The approval came again and was `applied`.

## The cause

A later life dropped the group's floor, so the copy looked new. Only the owner's group remembered such a line.

## The fix

`QuotedLives` notes the version that a later life goes back from, and refuses a put without a life up to that version. See [one order](../one-order.md) for the rule.
Announcements, replies and corrections are not refused, since a lookup or a fence vouches for their values.

## The test

`LivesTest.copyOfAnotherGroupsLineThatNamedNoLifeLeavesTheNextItemAlone` and `takedownOrAnnouncementNeedsNoLifeWhereVersionsHaveStartedAgain`.
`LivesModelTest.writeThatNamesNoLifeIsOfTheItemThatItFinds` expected such a put to apply, and failed on the fix. Its model now says exactly which puts are `invalid`.
The first version of the fix made a tombstone drop the later life's own late embargo, which `LivesTest.lateEmbargoOfALifeWhoseVersionsStartedAgainOutlastsItsItem` showed.

## The cost

A new put without a life is refused too, until its version passes the old item's. A cell whose versions have started again stores one more version.

A takedown is refused only at that very version, so that a new one hides at once. So a copy of one that the old item had lifted hides the new item. Lines of children are not checked.
