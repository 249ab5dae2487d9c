# jsonl-renamed-key-lifts-takedown

Status: fixed
Rank: 2

A JSON line whose hiding key was renamed lifted its item's takedown, and the import ended well.

## Who found it, and how it showed

An independent tester, a model that wrote none of the code, on real processes.

## The cause

An import asked only whether some row has the key.

## The fix

`RenamedKeys` checks each line, for the fields that `/v1/config` now lists under `can_hide`. The rule for events would refuse every sparse export that has other columns, so a key is cleared by any line that has it beside the field.

## The test

`TypedRowsTest.lineWhoseHidingKeyMayBeRenamedIsBadUnlessAnyLineHasBoth`

## The cost

A file with such a line is read twice. A sound file in which two sparse keys never meet needs `--column`, and so may a pipe in which they meet late.
