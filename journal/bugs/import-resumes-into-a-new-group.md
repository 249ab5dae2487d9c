# import-resumes-into-a-new-group

Status: fixed
Rank: 2

An import that was run again after its group was made anew skipped the earlier run's rows, and said that all were applied.

## Found by

An independent tester, a model that wrote none of the code.

## How it showed

56,000 of 150,000 rows were missing, with exit 0.

## Cause

A job's name held nothing that tells one group of a name from the next.

## Fix

The name includes the configuration's version, so any change starts a new job from the first row.

## Test

`ImportTest.jobStartsOverUnderAnotherConfiguration`.

## Cost

After an unrelated change of the configuration, rows are sent again, and count as duplicates.
