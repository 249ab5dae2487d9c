# announcement-swallows-ban

Status: fixed
Rank: 1

With `serve_stale`, a creator's ban that was followed at once by an announcement never reached its items.

## Who found it

An independent tester, a model that wrote none of the code, found it on release 0.3.0.

## How it showed

They were served with the value from before the ban, also with its token.

## The cause

An owed parent spread only its debt, and each item kept its own old value.

## The fix

An item mirrors its parent: the stored value, and the announced version with it. See [the design](../links-that-return.md).

## The test

`LinkRulesTest.aBanThatIsFollowedByAnAnnouncementSpreadsWithIt`.

## The cost

A new edition of the rules.
