# cut-link-to-assembler

Status: fixed
Rank: 1

With separate assemblers, one cut link stopped a shard's changes from becoming searchable.

## Who found it

An independent tester, a model that wrote none of the code, on real processes.

## How it showed

59 of 200 deleted items were still served after 30 s. 

## The cause

A leader always notified the same assembler, as long as the control group called it alive, and never looked for an answer.

## The fix

An assembler answers at least every 200 ms. `AssemblerChoice` turns to the next one, also in place of the leader's own node, after a second of
silence, or after 2.5 s in which the cut stood still. Overload stops the cut too, so that wait doubles with each turn that does not help. After a
minute the first choice is tried again.

## The test

The simulator's scenario `one-part` cuts each link in turn among five nodes, and holds to the 5 s every write through any
of them. It found [query-has-no-detour](query-has-no-detour.md). `SimulationTest` runs three seeds.

## The cost

While a link stays cut, the return to the first choice delays the shard's changes by up to 2.5 s once a minute.
