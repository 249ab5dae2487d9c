# altered-child-table-loses-changes

Status: open
Rank: 1

After `ALTER COLUMN TYPE` on a child table under load, its changes from around that moment are missing until the new snapshot has ended, and a deleted block then stays.

## Who found it, and how it showed

A model that wrote none of the code, before 0.5.0 was released, on three nodes under a mixed load. In four of four runs on a table of offers, transactions were torn and deleted children were served for 13 to 17 s, briefly with no `stale_sources`.
In two of two runs on a table of blocks, deleted blocks stayed, and the source paused, saying that they had gone without a `DELETE`. One run served a blocked video for 0.7 s.
The statements rewrote the table while random transactions changed several tables: `alter table offers alter price type bigint using price+0`, and `alter table blocks alter region type varchar(20) using region||''`.

## The cause

It is not known. A small version on one node did not show it.

## The fix

There is none yet.
