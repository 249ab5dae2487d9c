# restore-check-races-audit

Status: fixed
Rank: 3

The fault tests' check of a restore could fail though the restored cluster was right.

## Who found it, and how it showed

`faults --fault cut-links-in-turn --seed 41`, on 807deeac. One item was read from staging as hidden, at version 88, and then served, at version 94.

## The cause

The test was wrong. The source really had version 94, which came after the last backup. The restored node's log shows that its audit wrote that very item just then.
The check demands that staging and a search agree, which holds only while nothing writes.

## The fix

The restored cluster's lookups have no audit. The check is unchanged, and an audit can no longer make up for a value that a restore lost.

Reading staging again after the search was weighed. A search may lag behind both reads, so the race would only have been rarer.

## The test

The fault runs themselves. No test forces the race.

## The cost

The fault runs no longer meet the audit of lookups in a restored cluster.
