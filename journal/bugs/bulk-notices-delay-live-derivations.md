# bulk-notices-delay-live-derivations

Status: fixed
Rank: 2

After a bulk job of announcements, live edits waited for all its derivations.

## Who found it, and how it showed

An independent tester, a model that wrote none of the code, on real processes. Edited items were hidden for up to 42 s. They now take 0.8 s.

## The cause

One flag meant both "is paced" and "loses a tie". A lookup's answer must win ties, so it was staged as a live write.

## The fix

A batch may be bulk and yet rank as the stream's. The answers to bulk debts and the announcements of a reload go so, and the derivations and links that follow are bulk. Parents have a list of bulk debts too.

## The test

`BulkDebtsTest.answerToAJobsDebtMakesBulkDebtsAndRanksAsTheStreams` and `LookupOrderTest.whatIsDerivedFromABulkJobsLookupsIsBulkWork`. Both fail without the fix.

## The cost

The log has a new flag and the store a new list, so the fix begins at `upgrade finish`. A job's answers wait, as its rows do, on a node that has no room for bulk rows.
