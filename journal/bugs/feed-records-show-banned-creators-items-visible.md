# feed-records-show-banned-creators-items-visible

Status: fixed
Rank: 2

`/v1/feed/records` called a banned creator's items `visible` after the ban was acknowledged.

## Who found it

An independent tester, a model that wrote none of the code.

## How it showed

Records had the creator's old state for as long as the fan-out lasted.

## The cause

The feed read only the items' rows, which a parent's change reaches later.

## The fix

`NewerParents` reads the page's parents, and lays newer values over the rows by the rule that the fan-out uses.

## The test

`NewerParentsTest`.

## The cost

With linked groups, a page takes one more read for each 64 parents.
