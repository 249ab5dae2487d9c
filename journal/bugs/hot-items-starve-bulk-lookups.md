# hot-items-starve-bulk-lookups

Status: fixed
Rank: 3

Beside fifty hot items, a bulk job got none of 4,280 requests. No release had this.

## Who found it, and how it showed

An independent tester, a model that wrote none of the code, on real processes. It came with the line for bulk work.

## The cause

Bulk work stopped once three quarters of the places were held, also if hot items held them.

## The fix

Only its own requests count for that.

## The test

`EndpointTest.bulkWorkGetsAPlaceThoughHotItemsHoldMost`, which fails without the fix.

## The cost

None.
