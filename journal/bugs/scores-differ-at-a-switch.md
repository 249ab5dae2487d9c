# scores-differ-at-a-switch

Status: fixed
Rank: 2

Near the switch to a second index, two nodes gave different scores at one cut, and neither reply said `provisional_scores`.

## Who found it, and how it showed

A model, in one run of `freshet faults --fault crash-in-rebuild --seed 41` on `b050b0a1`, on a busy machine. It was one of 343 compared rankings.
For `{"q":"titel wor","typos":true,"prefix":true}`, both nodes gave the same ten hits in the same order. All scored 0.7059 on one, and 0.7661 on the other.
That was at 111.3 s. The first node had been killed during the build, and the run saw the new index in force by 114.7 s.

## The cause

A switch did not move the cut, and gateways hear of it at different moments. So both indexes answered at one cut, each by its own table of word statistics.
Where nothing was written, that cut stayed for good. The mend of [next-index-table-scores-old-index](next-index-table-scores-old-index.md) had only kept one index from using the other's table.

The simulator missed it twice over: it compared scores only within one index, and it never stopped writing during a switch.
The fault run's record does not name the index that answered, so we infer from its time that this was its cause.

## The fix

At any cut, only one index gives unmarked answers.

- The new index's answers are provisional for as long as the old one is kept.
- Before the old one is dropped, the control leader moves every shard's cut on by an empty change.
- A search node that knows of the switch marks the old index's answers. It cannot have a view past that change without knowing, so a gateway that missed the switch is told.
- A query reads the cut again if the configuration changed during the read.

Two other ways fell on paper. One table for both indexes would give wrong rarities after a change of analyzer. Marking the new index until the old table's range had ended would mark an idle cluster for ever.

A change that needs no second index, such as a `weight` or a synonym, still takes effect without moving the cut. The guarantees now say so.

## The test

`freshet simulate --scenario quiet-switch --nodes 3`, which `SimulationTest` runs. Without the fix, three of three seeds failed. The simulator now compares scores across indexes in every scenario.
`ScoringTest` has a test for each of the last two rules.

## The cost

Searches say `provisional_scores` for about a second at each switch. While a shard has no leader, the old index is not dropped.
