# one-cut-two-answers

Status: fixed
Rank: 3

A new `weight` or synonym changed unmarked answers at one cut.

## Who found it, and how it showed

A model, from the manual. A script then showed it. Its other half is [searchs-now-follows-its-gateway](searchs-now-follows-its-gateway.md).

## The cause

Each node used a new configuration as it arrived, and the cut did not move.

## The fix

It goes as at a switch of indexes. Scores are provisional until the control leader has seen every live node take the configuration, has moved the cut on, and has noted that. A search node marks the answers for a gateway that has missed the change. This begins at `upgrade finish`.

A flag in the configuration was set aside: its second change would have raced with an operator's next one.

## The test

`ChangeOfWeightsTest`.

## The cost

Searches say `provisional_scores` for a moment after such a change, and for as long as a shard then has no leader.
