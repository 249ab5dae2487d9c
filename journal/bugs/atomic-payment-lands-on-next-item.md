# atomic-payment-lands-on-next-item

Status: fixed
Rank: 2

An atomic write that announced a value and then used its id again gave the old item's value to the new one. No release had this.

## Who found it, and how it showed

A tester of the fixes, a model that wrote none of them, on real nodes. All of 20 new items were served with the old items' approvals.

## The cause

`Intake.stageAndPay` staged the values that it had found after the whole write, and so after the creation.

## The fix

It pays no announcement without a life if a later line of its item is a delete, or an owner's that names a life. The resolver pays what is still owed.

## The test

`LookupOrderTest.atomicAnnouncementIsNotPaidToTheNextItem`, which fails without the fix.

## The cost

A hot item may stay pending if each of its atomic writes has such an announcement before an owner's line with a life. Name the life in both.
