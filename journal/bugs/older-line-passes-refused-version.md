# older-line-passes-refused-version

Status: fixed
Rank: 2

Without lives, an older line of a deleted item lifted the expiry or the ban that its newest line had left to the next item.

## Who found it, and how it showed

`AnyOrderTest`, in histories that name no lives. The older line was a row's delete, or a put that came while the new item owed a higher version.

## The cause

The tombstone remembered the version that it had answered `deleted`, but compared no removal with it, and no put below a debt.

## The fix

Both are compared with it, and a removal that is answered `deleted` is remembered too.

## The test

`AnyOrderTest`, without lives, which showed both before the fix.

## The cost

None.
