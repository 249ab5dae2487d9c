# resent-letter-restarts-its-connector

Status: fixed
Rank: 3

If a shard's leader died while a dead letter was on its way there, the letter's connector failed, and began again at its checkpoint. Nothing was lost, but its changes came later.

## Who found it, and how it showed

The promise check, in the log of a `kill-shard-leader` run that had missed the 5 s for another source: `kafka broker: Index 1 out of bounds for length 1`. Release 0.4.0 has the same code.

## The cause

After an attempt of unknown fate, the sender looks through the next answer for refusals. It read the answer to letters as if it held the outcomes of changes. It had a list of the other kinds of batch, and letters were not on it.

## The fix

Only a batch that holds changes is looked through.

## The test

`ResentLettersTest` fails with the same message without the fix.
